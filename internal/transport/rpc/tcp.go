package rpc

import (
	"cmp"
	"context"
	"net"
	"syscall"
	"time"
)

// ListenTCP returns a listener for a protocol in which the caller speaks first. Its connections send no keep-alive
// probes, which cost two packets each, so the server needs an idle timeout.
func ListenTCP(address string) (net.Listener, error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false) // Such a listener takes no socket filter.
	listener, err := config.Listen(context.Background(), "tcp", address)
	if tcpListener, isTCP := listener.(*net.TCPListener); isTCP {
		if raw, err := tcpListener.SyscallConn(); err == nil {
			delayAcknowledgements(raw) // listen(2) would reset it. Accepted sockets inherit it.
		}
	}
	return listener, err
}

// priorityTrafficClass is the DSCP CS2, for network operations, in the upper six bits.
const priorityTrafficClass = 16 << 2

// DialTCP is the default of PoolOptions.Dial.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return dialWithClass(ctx, address, 0)
}

// DialPriorityTCP is the PoolOptions.Dial of peers and operators. An overloaded server drops no such dial.
func DialPriorityTCP(ctx context.Context, address string) (net.Conn, error) {
	return dialWithClass(ctx, address, priorityTrafficClass)
}

// dialWithClass marks only the TCP handshake with trafficClass, because a network may limit the bandwidth of that class.
func dialWithClass(ctx context.Context, address string, trafficClass int) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1} // Heartbeats and the idle timeout replace TCP keep-alive.
	dialer.Control = func(_, _ string, raw syscall.RawConn) error {
		if delayAcknowledgements(raw); trafficClass != 0 {
			setTrafficClass(raw, trafficClass)
		}
		recordDialSocket(ctx, raw)
		return nil
	}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP && trafficClass != 0 {
		if raw, err := tcpConn.SyscallConn(); err == nil {
			setTrafficClass(raw, 0)
		}
	}
	return conn, err
}

func setTrafficClass(raw syscall.RawConn, trafficClass int) {
	_ = raw.Control(func(descriptor uintptr) { // The option of the other IP version may fail.
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IP, syscall.IP_TOS, trafficClass)
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_IPV6, syscall.IPV6_TCLASS, trafficClass)
	})
}

// resetOnClose makes closing the socket cost one packet instead of four. raw may be nil.
func resetOnClose(raw syscall.RawConn) {
	if raw != nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptLinger(int(descriptor), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
		})
	}
}

// measureRoundTrip returns the network's round trip for a new connection, whose dial took dialDuration.
func measureRoundTrip(conn net.Conn, dialDuration time.Duration) time.Duration {
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP {
		if raw, err := tcpConn.SyscallConn(); err == nil {
			return cmp.Or(readKernelRoundTrip(raw), dialDuration)
		}
	}
	return dialDuration
}
