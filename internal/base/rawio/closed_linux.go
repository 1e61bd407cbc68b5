package rawio

import "golang.org/x/sys/unix"

// isPeerClosed reports whether the peer has closed or reset the socket, even if unread data such as a TLS alert precedes
// the end of the stream.
func isPeerClosed(descriptor uintptr) bool { return pollEvents(descriptor, unix.POLLRDHUP) }
