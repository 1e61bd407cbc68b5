package s3

import "golang.org/x/sys/unix"

// isPeerClosed reports whether the peer has closed or reset the socket, even if unread data such as a TLS alert precedes
// the end of the stream.
func isPeerClosed(descriptor uintptr) bool {
	events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	for {
		if count, err := unix.Poll(events, 0); err != unix.EINTR {
			return count > 0
		}
	}
}

// limitUnsentBytes keeps a stalled download from holding megabytes of the kernel's TCP memory, which all sockets share.
// It does not limit the bytes in flight.
func limitUnsentBytes(descriptor uintptr) {
	const maxUnsentBytes = 128 << 10
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // Only memory depends on it.
}
