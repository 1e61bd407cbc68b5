package dispatch

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A virtual machine whose host takes much of its time stalls often and saturates early. Unlike its load, that lasts for minutes,
// so even a client that uses the node every few seconds can avoid it. See journal/designs/busy-hosts.md.

const (
	stealHintLifetime = 30 * time.Second
	// costPerStealPercent applies above wire.MinStealPercent.
	costPerStealPercent = 700 * time.Microsecond
	// maxStealCost is below costAvoided, and below the cost of a node that queues.
	maxStealCost = 14 * time.Millisecond
)

// stealHint is a node's last wire.Hints.StealPercent.
type stealHint struct {
	percent    atomic.Uint32
	validUntil atomicTime
}

func (h *stealHint) storePercent(percent uint8, now time.Time) {
	if percent != 0 {
		h.percent.Store(uint32(percent))
	}
	h.validUntil.update(percent != 0, now.Add(stealHintLifetime))
}

func (h *stealHint) computeCost(now time.Time) time.Duration {
	if h.validUntil.isBefore(now) {
		return 0
	}
	return min(max(time.Duration(h.percent.Load())-wire.MinStealPercent, 0)*costPerStealPercent, maxStealCost)
}

// compareSteal returns how much more next costs than the best candidate because of their hosts. Steal is worth neither a
// handshake nor a further hop or round, so it only decides between candidates that are alike in those.
func (s *selection) compareSteal(next candidate) time.Duration {
	best, preferred, localAddress := s.best, s.operation.call.preferred, s.operation.dispatcher.options.LocalAddress
	if next.isConnected != best.isConnected || next.isForwarded != best.isForwarded || next.server == preferred || best.server == preferred ||
		next.server.address == localAddress || best.server.address == localAddress {
		return 0
	}
	return next.server.steal.computeCost(s.now) - best.server.steal.computeCost(s.now)
}
