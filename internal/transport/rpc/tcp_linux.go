package rpc

import (
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// delayAcknowledgements lets the first acknowledgements of a new connection travel with the handshake's messages.
// Linux otherwise sends each in a packet of its own.
func delayAcknowledgements(raw syscall.RawConn) {
	_ = raw.Control(func(descriptor uintptr) { // A failure only costs those packets.
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
	})
}

// readKernelRoundTrip returns the shortest round trip of a connection, which a stall of either process does not inflate, or 0.
func readKernelRoundTrip(raw syscall.RawConn) (roundTrip time.Duration) {
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Min_rtt != math.MaxUint32 {
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return roundTrip
}

// countUnacknowledgedBytes returns the output that the kernel holds, whether it has sent it or not.
func countUnacknowledgedBytes(raw syscall.RawConn) (byteCount int) {
	_ = raw.Control(func(descriptor uintptr) { // A failure counts as none.
		byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
	})
	return byteCount
}
