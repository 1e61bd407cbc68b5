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

// deferWrite reports whether the queued frame f waits for a later write. The caller holds the mutex.
func (s *sender) deferWrite(f *frame, queuedBytes int64) bool {
	if s.loop == nil || s.phase == phaseClientOutput {
		return false
	}
	coalescing := s.loop.coalescing.Load()
	if coalescing == nil {
		return false
	}
	now := getTimestamp()
	isBusy := now-s.enqueuedAt < busyWritePeriod
	if s.enqueuedAt = now; !isBusy || queuedBytes > maxInlineBytes || !f.isDeferrable && !slices.Contains(coalescing.Methods, f.method) {
		return false
	}
	switch {
	case len(s.queue) > 1: // The first frame has set the timer.
	case s.flushTimer == nil:
		s.flushTimer = time.AfterFunc(coalescing.Delay, s.flushDeferred)
	default:
		s.flushTimer.Reset(coalescing.Delay)
	}
	return true
}

func (s *sender) flushDeferred() {
	s.mutex.Lock()
	if s.isWriting || len(s.queue) == 0 {
		s.mutex.Unlock()
		return
	}
	s.isWriting = true
	s.writeInlineAndUnlock()
}
