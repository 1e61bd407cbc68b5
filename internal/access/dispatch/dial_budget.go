package dispatch

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Under overload every answer is late or a refusal, and the handshakes of all quiet clients would cost more than the
// overload itself. This file bounds them. See journal/admission-policy.md.

const (
	// dialInterval is the time in which a client that has a connection earns one hedge that dials. It saves up to two.
	dialInterval = 10 * time.Second
	// For dialInterval after a node has ignored or refused a connection, dials are about rejectedDialSpacing apart.
	rejectedDialSpacing = 2500 * time.Millisecond
	// After a ping has been unanswered for ignoredPingAge, the connection no longer keeps the client from dialing.
	ignoredPingAge = 500 * time.Millisecond
)

// dialBudget may lose a concurrent update.
type dialBudget struct{ fullAt, rejectedUntil, nextSpacedAt, overloadedUntil atomicTime }

func (b *dialBudget) isAvailable(now time.Time) bool { return b.fullAt.isBefore(now.Add(dialInterval)) }

func (b *dialBudget) recordDial(now time.Time, isHedge bool) {
	if !b.rejectedUntil.isBefore(now) {
		b.nextSpacedAt.store(now.Add(clock.AddJitter(rejectedDialSpacing)))
	}
	if isHedge {
		deficit := min(max(b.fullAt.load().Sub(now), 0), dialInterval)
		b.fullAt.store(now.Add(deficit + dialInterval - 1))
	}
}

func (b *dialBudget) recordFailure(code wire.Code, result *attemptResult, now time.Time) {
	err := result.transportErr
	isRejected := errors.Is(err, rpc.ErrBusy) || errors.Is(err, rpc.ErrNotSent) && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded))
	if isRejected {
		b.rejectedUntil.store(now.Add(dialInterval))
	}
	if code == wire.CodeOverloaded || errors.Is(err, rpc.ErrBusy) {
		b.fullAt.store(now.Add(2 * dialInterval))
		b.overloadedUntil.store(now.Add(dialInterval))
	}
}

// mayDial reports whether the operation may send an attempt that needs a handshake.
func (o *operation) mayDial(now time.Time) bool {
	switch budget := &o.dispatcher.dialBudget; {
	case !o.isQuietClient() || o.call.isBulk:
		return true
	case !budget.nextSpacedAt.isBefore(now):
		return false
	case budget.isAvailable(now) || o.lastFailure != nil && !o.wasRefused && len(o.outstanding) == 0:
		return true
	case o.roundCount == 0 && now.Sub(o.lastAttemptAt) > o.computeStallDelay(now):
		return true
	}
	mayBeOverloaded := !o.dispatcher.dialBudget.overloadedUntil.isBefore(now)
	return !slices.ContainsFunc(o.dispatcher.connections.listServers(), func(listed *server) bool {
		return o.isConnected(listed) && (mayBeOverloaded || !listed.isPingPending() || now.Sub(listed.pingedAt.load()) < ignoredPingAge)
	})
}

func (s *server) isPingPending() bool {
	return s.pingedAt.nanoseconds.Load() != 0 && s.pingedAt.load().After(s.getAnswerTime())
}

// pingAwaitedNodes lets mayDial tell a silent node from a slow one.
func (o *operation) pingAwaitedNodes(now time.Time) {
	for _, awaited := range o.outstanding {
		if o.dispatcher.dialBudget.overloadedUntil.isBefore(now) && o.isConnected(awaited) && awaited.aliveUntil.isBefore(now) && !awaited.isPingPending() {
			o.sendPing(awaited, now)
		}
	}
}
