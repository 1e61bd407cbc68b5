package driver

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// canChooseLoopbackSource is true because all of 127.0.0.0/8 is local on Linux.
const canChooseLoopbackSource = true

// deferPortChoice lets connect choose the port, so that it need only be unique for its destination.
func deferPortChoice(_, _ string, socket syscall.RawConn) (err error) {
	if controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
	}); controlErr != nil {
		return controlErr
	}
	return err
}
