package rpc

import (
	"sync/atomic"
	"time"
)

// Pacing trades latency for packets on a node that packets keep busy. Time is divided into slots of the write interval,
// and a peer connection writes at most once in each. All connections share the slots, so one timer wake-up serves them.
// See journal/designs/peer-exchange.md.

const (
	// MaxWriteInterval bounds the time for which pacing holds a frame that is not deferrable.
	MaxWriteInterval = 20 * time.Millisecond
	// MaxDeferral bounds it for a deferrable request. It lets the commit notice of a write join its third copy.
	MaxDeferral = 30 * time.Millisecond
	// The interval is at most maxPacedRoundTrips round trips between nodes, so that a fast network stays fast.
	maxPacedRoundTrips = 10
	// The interval is at most the time in which the node sends maxPacedFrames. Beyond that, packets are a small part of its work.
	maxPacedFrames = 64
	// A deferrable request waits for up to deferralFactor intervals.
	deferralFactor = 6
	// Without pacing, it waits only on a connection whose writes are on average less than maxSharedWriteGap apart.
	maxSharedWriteGap = 10 * time.Millisecond
)

// pacingCurve gives the write interval at some CPU utilizations. It is linear between them.
var pacingCurve = [...]struct {
	utilization float64
	interval    time.Duration
}{{0.2, 0}, {0.3, 2 * time.Millisecond}, {0.45, 4500 * time.Microsecond}, {0.85, 8 * time.Millisecond}, {1, MaxWriteInterval}}

// pacer holds the write interval of an EventLoop. The zero value never delays.
type pacer struct {
	interval   atomic.Int64 // In nanoseconds.
	frameCount atomic.Uint64

	// Only AdjustPacing and FixWriteInterval use these.
	isFixed    bool
	adjustedAt timestamp
}

// computeWriteInterval takes the utilization from 0 to 1, and the frames per second that the node sends to anyone.
func computeWriteInterval(utilization, frameRate float64, roundTrip time.Duration) time.Duration {
	var interval float64
	for index, upper := range pacingCurve[1:] {
		lower := pacingCurve[index]
		share := min(max((utilization-lower.utilization)/(upper.utilization-lower.utilization), 0), 1)
		interval += share * float64(upper.interval-lower.interval)
	}
	interval = min(interval, float64(maxPacedRoundTrips*roundTrip), maxPacedFrames*float64(time.Second)/max(frameRate, 1))
	if interval < float64(minPollInterval) {
		return 0
	}
	return time.Duration(interval)
}

// AdjustPacing sets the write interval for a CPU utilization from 0 to 1. One goroutine calls it a few times a second.
func (l *EventLoop) AdjustPacing(utilization float64) {
	if l == nil || l.pacer.isFixed {
		return
	}
	now := getTimestamp()
	frameRate := float64(l.pacer.frameCount.Swap(0)) / max(now-l.pacer.adjustedAt, time.Millisecond).Seconds()
	l.pacer.adjustedAt = now
	l.pacer.interval.Store(int64(computeWriteInterval(utilization, frameRate, time.Duration(l.poller.moderator.roundTrip.Load()))))
}

// FixWriteInterval sets an interval from 0 to MaxWriteInterval, which AdjustPacing then keeps. It precedes all calls of that.
func (l *EventLoop) FixWriteInterval(interval time.Duration) {
	if l != nil {
		l.pacer.isFixed = true
		l.pacer.interval.Store(int64(interval))
	}
}

// GetWriteInterval returns the length of a slot, or 0 while the loop does not pace.
func (l *EventLoop) GetWriteInterval() time.Duration {
	if l == nil {
		return 0
	}
	return time.Duration(l.pacer.interval.Load())
}

// computeWriteDelay returns how long f may wait for a later write. The caller holds the mutex.
func (s *sender) computeWriteDelay(f *frame, interval time.Duration, now timestamp) (delay time.Duration) {
	switch {
	case interval == 0 && f.isDeferrable && max(s.meanWriteGap, (now-s.writtenAt)/2) < maxSharedWriteGap:
		delay = 2 * maxSharedWriteGap
	case interval == 0:
	case f.isDeferrable:
		delay = min(deferralFactor*interval, MaxDeferral)
	case now/interval == s.writtenAt/interval:
		delay = interval - now%interval
	}
	return max(delay, s.computeCoalescingDelay(f, now))
}

// deferWrite reports whether the last queued frame waits for a later write, which it then schedules. The caller holds the mutex.
func (s *sender) deferWrite() bool {
	if s.loop == nil || s.phase == phaseClientOutput || s.unwrittenBytes > maxInlineBytes {
		return false
	}
	f, interval := &s.queue[len(s.queue)-1], s.loop.GetWriteInterval()
	if interval == 0 && !f.isDeferrable && s.loop.coalescing.Load() == nil {
		return false
	}
	now := getTimestamp()
	delay := s.computeWriteDelay(f, interval, now)
	if delay == 0 {
		return false
	}
	if f.deferredAt = now; s.flushAt != 0 && s.flushAt <= now+delay {
		return true
	}
	if s.flushAt = now + delay; s.flushTimer == nil {
		s.flushTimer = time.AfterFunc(delay, s.flushDeferred)
	} else {
		s.flushTimer.Reset(delay)
	}
	return true
}

// recordWrite ends the deferral of the queued frames. The caller holds the mutex.
func (s *sender) recordWrite(frameCount int, now timestamp) {
	s.meanWriteGap += (min(now-s.writtenAt, 8*maxSharedWriteGap) - s.meanWriteGap) / 8
	if s.writtenAt = now; s.flushAt != 0 {
		s.flushAt = 0
		s.flushTimer.Stop()
	}
	if s.loop != nil {
		s.loop.pacer.frameCount.Add(uint64(frameCount))
	}
}

// flushDeferred leaves the write to a pass that is running, which may add further frames.
func (s *sender) flushDeferred() {
	s.mutex.Lock()
	if s.isWriting || len(s.queue) == 0 {
		s.mutex.Unlock()
		return
	}
	s.startWriteAndUnlock(true)
}

// getPacingDelay returns how long pacing has held a frame that is written at now.
func (f *frame) getPacingDelay(now timestamp) time.Duration {
	switch {
	case f.deferredAt == 0:
		return 0
	case f.isDeferrable:
		return min(now-f.deferredAt, MaxDeferral)
	}
	return min(now-f.deferredAt, MaxWriteInterval)
}
