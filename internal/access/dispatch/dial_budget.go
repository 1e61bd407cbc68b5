package dispatch

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ignoredPingAge is how long a ping must be unanswered before its connection no longer keeps the client from dialing.
const ignoredPingAge = 500 * time.Millisecond

// chargeDialBudget follows a failed attempt.
func (d *Dispatcher) chargeDialBudget(code wire.Code, result *attemptResult, now time.Time) {
	err := result.transportErr
	if errors.Is(err, rpc.ErrBusy) || errors.Is(err, rpc.ErrNotSent) && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded)) {
		d.dialBudget.RecordRejection(now)
	}
	if code == wire.CodeOverloaded || errors.Is(err, rpc.ErrBusy) {
		d.dialBudget.RecordOverload(now)
	}
}

// mayDial reports whether the operation may send an attempt that needs a handshake.
func (o *operation) mayDial(now time.Time) bool {
	switch budget := &o.dispatcher.dialBudget; {
	case !o.isQuietClient() || o.call.isBulk:
		return true
	case budget.IsSpacing(now):
		return false
	case budget.HasHedge(now) || o.lastFailure != nil && !o.wasRefused && len(o.outstanding) == 0:
		return true
	case o.roundCount == 0 && now.Sub(o.lastAttemptAt) > o.computeStallDelay(now):
		return true
	}
	mayBeOverloaded := o.dispatcher.dialBudget.IsOverloaded(now)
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
		if !o.dispatcher.dialBudget.IsOverloaded(now) && o.isConnected(awaited) && awaited.aliveUntil.isBefore(now) && !awaited.isPingPending() {
			o.sendPing(awaited, now)
		}
	}
}
