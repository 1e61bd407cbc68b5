//go:build !linux

package httpconn

import "time"

// GetTimeSinceInput is implemented only on Linux.
func (*Connection) GetTimeSinceInput() time.Duration { return 0 }
