package httpconn

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetTimeSinceInput returns the time since the kernel last received data on the connection, whether or not the process ran.
func (c *Connection) GetTimeSinceInput() (elapsed time.Duration) {
	_ = c.socket.raw.Control(func(descriptor uintptr) { // IsClosedByClient reports a closed socket.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			elapsed = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return elapsed
}
