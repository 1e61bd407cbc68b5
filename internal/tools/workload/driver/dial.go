package driver

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// dialServer opens a TCP connection. To a loopback address it connects from a random one of 250 others: from a single
// address, the kernel's search for a free port took a third of the generator's CPU time at 100,000 connections.
func dialServer(ctx context.Context, address string) (net.Conn, error) {
	if target, err := netip.ParseAddrPort(address); err == nil && canChooseLoopbackSource && target.Addr().Is4() && target.Addr().IsLoopback() {
		dialer := net.Dialer{KeepAlive: -1, LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 77, byte(1+rand.N(250)))}, Control: deferPortChoice}
		return dialer.DialContext(ctx, "tcp", address)
	}
	return rpc.DialTCP(ctx, address)
}
