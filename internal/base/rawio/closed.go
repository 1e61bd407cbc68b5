package rawio

import "syscall"

// IsClosed reports whether either side has closed the socket, the peer even if only for writing.
func IsClosed(socket syscall.RawConn) (isClosed bool) {
	err := socket.Control(func(descriptor uintptr) { isClosed = isPeerClosed(descriptor) })
	return isClosed || err != nil
}
