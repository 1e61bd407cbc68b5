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

// setWriteTimestamps decides whether each later write puts a timestamp into the error queue once it is acknowledged.
func setWriteTimestamps(raw syscall.RawConn, isEnabled bool) {
	flags := unix.SOF_TIMESTAMPING_OPT_TSONLY
	if isEnabled {
		flags |= unix.SOF_TIMESTAMPING_TX_ACK
	}
	_ = raw.Control(func(descriptor uintptr) { // A failure only costs packets.
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPING, flags)
	})
}

// discardWriteTimestamps empties the error queue. If that held a timestamp, it also sends any pending acknowledgement.
func discardWriteTimestamps(raw syscall.RawConn) {
	const acknowledgeOnce = 2 // For an even value of TCP_QUICKACK, later acknowledgements are delayed again.
	_ = raw.Control(func(descriptor uintptr) {
		for wasHeld := false; ; wasHeld = true {
			if _, _, err := unix.Recvfrom(int(descriptor), nil, unix.MSG_ERRQUEUE|unix.MSG_DONTWAIT); err != nil {
				if wasHeld {
					_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, acknowledgeOnce)
				}
				return
			}
		}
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
