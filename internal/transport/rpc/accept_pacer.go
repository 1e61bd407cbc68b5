package rpc

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/rawio"
	"github.com/reelhouse/reelstore/internal/flow/handshake"
)

const (
	maxDiscardedCount = 4096
	// With fewer than minLimitedConnections, the dials of the clients are no flood.
	minLimitedConnections = 1500
)

// acceptPacer limits new connections while the server refuses requests or its network is congested. Clients dial when
// answers are late, and even a refused handshake costs about eight packets. So the kernel drops the first packet of most
// dials, but of none that DialPriorityTCP has marked.
type acceptPacer struct {
	listener      net.Listener
	server        *Server
	acceptedCount atomic.Int64
	isLimiting    atomic.Bool // filterDials is running.
}

func newAcceptPacer(listener net.Listener, server *Server) *acceptPacer {
	return &acceptPacer{listener: listener, server: server}
}

func (s *Server) shouldLimitAccepts() bool {
	return s.options.ShouldLimitAccepts != nil && s.options.ShouldLimitAccepts() && s.connections.getCount() >= minLimitedConnections
}

func (s *Server) getCongestion() float64 {
	if s.options.GetCongestion == nil {
		return 0
	}
	return s.options.GetCongestion()
}

func (s *Server) shouldFilterDials() bool { return s.shouldLimitAccepts() || s.getCongestion() > 1 }

// waitForTurn precedes each accept.
func (p *acceptPacer) waitForTurn(ctx context.Context) {
	runtime.Gosched() // Otherwise thousands of runnable handshakes delay the established connections by seconds.
	p.acceptedCount.Add(1)
	if p.server.shouldFilterDials() && !p.isLimiting.Swap(true) {
		go p.filterDials(ctx)
	}
	if !p.server.hasDialFilter.Load() && p.server.options.EventLoop.hasClientBacklog() {
		_ = clock.Sleep(ctx, p.server.budget.ReserveAccept(time.Now())) // Accept then reports that the server is closed.
	}
}

// acceptLiveConnection skips the connections that their callers have closed. If each took a turn, they could use up all
// turns of a saturated server, and every later dial would also time out in the accept queue.
func (p *acceptPacer) acceptLiveConnection() (net.Conn, error) {
	for {
		conn, err := p.listener.Accept()
		if err != nil || !isClosedByCaller(conn) {
			return conn, err
		}
		p.server.failedCount.Add(1)
		_ = conn.Close()
	}
}

func isClosedByCaller(conn net.Conn) bool {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return false
	}
	raw, err := tcpConn.SyscallConn()
	return err == nil && rawio.IsClosed(raw)
}

// filterDials applies the budget's share of the dials until the overload or the congestion has ended. It returns at
// once if the listener takes no filter; the limit on handshakes still applies then.
func (p *acceptPacer) filterDials(ctx context.Context) {
	s := p.server
	defer p.isLimiting.Store(false)
	defer s.hasDialFilter.Store(false)
	defer func() { _ = setDialShare(p.listener, 1) }() // It fails only if there is no filter.
	for share := handshake.InitialCongestedDialShare; share < 1 || s.shouldFilterDials(); {
		isOnset := !s.hasDialFilter.Load() && s.shouldLimitAccepts()
		if isOnset {
			share = min(share, handshake.InitialDialShare)
		}
		if setDialShare(p.listener, share) != nil {
			return
		}
		if isOnset {
			discardBacklog(p.listener)
			s.hasDialFilter.Store(true)
		}
		p.acceptedCount.Store(0)
		if clock.Sleep(ctx, handshake.FilterInterval) != nil {
			return
		}
		if congestion := s.getCongestion(); congestion > 1 || !s.hasDialFilter.Load() {
			share = s.budget.AdjustCongestedDialShare(share, p.acceptedCount.Load(), congestion)
		} else {
			share = s.budget.AdjustDialShare(share, p.acceptedCount.Load(), s.options.ShouldLimitAccepts())
		}
	}
}

// discardBacklog closes the connections that were dialed at the onset of the overload. Peers among them dial again at once.
func discardBacklog(listener net.Listener) {
	_ = controlListener(listener, func(descriptor int) error {
		rawio.DiscardConnections(uintptr(descriptor), maxDiscardedCount)
		return nil
	})
}

func controlListener(listener net.Listener, control func(descriptor int) error) error {
	tcpListener, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return errors.ErrUnsupported
	}
	raw, err := tcpListener.SyscallConn()
	if err != nil {
		return err
	}
	accessErr := raw.Control(func(descriptor uintptr) { err = control(int(descriptor)) })
	return errors.Join(accessErr, err)
}

// hasClientBacklog reports whether more established connections have input than one pass reads.
func (l *EventLoop) hasClientBacklog() bool {
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queues[phaseClientInput].getLength() > maxClientReadsPerPass
}
