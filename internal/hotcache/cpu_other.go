//go:build !unix

package hotcache

import "time"

// GetProcessCPUTime returns 0 on this platform, so only queueing delay adds cache nodes.
func GetProcessCPUTime() time.Duration { return 0 }
