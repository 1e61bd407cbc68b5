package rpc

import (
	"slices"
	"time"
)

// busyWritePeriod is how recently a connection must have been written to for a frame to wait for others.
const busyWritePeriod = 30 * time.Millisecond

// Coalescing lets the requests and responses of some methods on busy peer connections wait for other frames, whose
// packet they then share. It trades latency for packets, so it suits a node that packets saturate.
type Coalescing struct {
	Delay   time.Duration // The longest wait. 0 turns coalescing off.
	Methods []Method
}

// SetCoalescing replaces the loop's Coalescing, which is off at first.
func (l *EventLoop) SetCoalescing(coalescing Coalescing) {
	switch {
	case l == nil:
	case coalescing.Delay > 0:
		l.coalescing.Store(&coalescing)
	default:
		l.coalescing.Store(nil)
	}
}

// computeCoalescingDelay returns how long the loop's Coalescing lets f wait. The caller holds the mutex.
func (s *sender) computeCoalescingDelay(f *frame, now timestamp) time.Duration {
	coalescing := s.loop.coalescing.Load()
	if coalescing == nil {
		return 0
	}
	isBusy := now-s.enqueuedAt < busyWritePeriod
	if s.enqueuedAt = now; !isBusy || !f.isDeferrable && !slices.Contains(coalescing.Methods, f.method) {
		return 0
	}
	return coalescing.Delay
}
