// Package handshake decides when a connection may be dialed or accepted, and how long its handshake may take. It does no I/O.
package handshake

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MinTimeout allows two retransmissions on a slow link, and the delay of an AcceptBudget.
	MinTimeout = 5 * time.Second
	// MaxTimeout bounds the wait for a machine that has failed during the handshake. A sample expires after as long.
	MaxTimeout = 30 * time.Second
	// timeoutFactor is the ratio of the timeout to the median duration. The servers that all nodes dial are that much slower.
	timeoutFactor = 8
	// sampleCount keeps the six connections to and from one paused node from raising the median.
	sampleCount = 15
)

// Timeout follows the duration of the last handshakes. A handshake that is abandoned and repeated costs a starved process
// twice, and so slows down all others. Each now is a reading of one monotonic clock. The zero value is ready for concurrent use.
type Timeout struct {
	mutex       sync.Mutex
	samples     [sampleCount]struct{ duration, endedAt time.Duration }
	nextIndex   int
	isExtended  atomic.Bool
	raisedUntil atomic.Int64 // When the last sample that could raise the timeout expires.
}

// RecordHandshake adds a handshake that has succeeded at now.
func (t *Timeout) RecordHandshake(startedAt, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples[t.nextIndex].duration, t.samples[t.nextIndex].endedAt = now-startedAt, now
	t.nextIndex = (t.nextIndex + 1) % sampleCount
	if timeoutFactor*(now-startedAt) > MinTimeout {
		t.raisedUntil.Store(int64(now + MaxTimeout))
	}
}

// SetExtended makes MaxTimeout apply whatever the samples, as when all nodes have just started. t may be nil.
func (t *Timeout) SetExtended(isExtended bool) {
	if t != nil {
		t.isExtended.Store(isExtended)
	}
}

// ScaleTimeout returns base, multiplied by the ratio of the present timeout of a handshake to MinTimeout.
func (t *Timeout) ScaleTimeout(base, now time.Duration) time.Duration {
	if t.isExtended.Load() {
		return base * (MaxTimeout / MinTimeout)
	} else if int64(now) >= t.raisedUntil.Load() {
		return base
	}
	var durations [sampleCount]time.Duration
	t.mutex.Lock()
	for index, sample := range t.samples {
		if now-sample.endedAt < MaxTimeout {
			durations[index] = sample.duration
		}
	}
	t.mutex.Unlock()
	slices.Sort(durations[:])
	timeout := min(max(timeoutFactor*durations[sampleCount/2], MinTimeout), MaxTimeout)
	return time.Duration(float64(base) * (float64(timeout) / float64(MinTimeout)))
}
