//go:build !linux

package cpuusage

import "time"

// ReadThreadTime returns the CPU time of the process, which is an upper bound of that of the calling thread.
func ReadThreadTime() (threadID int, used time.Duration) { return 0, readProcessTime() }
