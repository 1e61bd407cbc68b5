//go:build !linux

package rawio

import "golang.org/x/sys/unix"

// isPeerClosed reports whether the peer has closed or reset the socket. Unread data, such as a TLS alert, hides that.
func isPeerClosed(descriptor uintptr) bool {
	count, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return err == nil && count == 0 || err == unix.ECONNRESET //nolint:errorlint // A system call's error is not wrapped.
}
