package rawio

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// IsReadable reports whether a read of the socket would not block.
func IsReadable(socket syscall.RawConn) bool { return isReady(socket, unix.POLLIN) }

// IsWritable reports whether a write to the socket would not block. That is false while it is connecting.
func IsWritable(socket syscall.RawConn) bool { return isReady(socket, unix.POLLOUT) }

func isReady(socket syscall.RawConn, events int16) (hasEvent bool) {
	_ = socket.Control(func(descriptor uintptr) { hasEvent = pollEvents(descriptor, events) }) // A closed socket is not ready.
	return hasEvent
}

// pollEvents reports whether one of events, or a hangup, is pending. It does not block. A failed connection has a hangup, and
// POLLERR alone may be a timestamp in the error queue.
func pollEvents(descriptor uintptr, events int16) bool {
	for {
		polled := []unix.PollFd{{Fd: int32(descriptor), Events: events}}
		if _, err := unix.Poll(polled, 0); err != unix.EINTR {
			return polled[0].Revents&^unix.POLLERR != 0
		}
	}
}
