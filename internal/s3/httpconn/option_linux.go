package httpconn

import (
	"math"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func setUnsentLimit(descriptor uintptr, byteCount int) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount) // Only memory depends on it.
}

func usesBBR(descriptor uintptr) bool {
	name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION) // "" on failure.
	return strings.HasPrefix(name, "bbr")
}

// countQueuedConnections returns the length of a listening socket's accept queue.
func countQueuedConnections(descriptor uintptr) int {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Unacked)
}

// measureStall returns the time since TCP last sent data, or since the last acknowledgement if that is longer.
func measureStall(descriptor uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return math.MaxInt64
	}
	return time.Duration(max(info.Last_data_sent, info.Last_ack_recv)) * time.Millisecond
}

// countUnacknowledgedBytes returns the output that is unsent or in flight; see SIOCOUTQ in tcp_ioctl of the kernel.
func countUnacknowledgedBytes(descriptor uintptr) int {
	count, _ := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) // It fails only on a listening socket.
	return count
}
