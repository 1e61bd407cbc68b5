package health

import (
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// inputDelayLifetime is long, because a host stays contended for minutes, and a client of a large cluster calls each node rarely.
	inputDelayLifetime = 20 * time.Second
	// A server stalls if its input delay exceeds stallFactor times that of another by minStallExcess.
	stallFactor    = 2
	minStallExcess = 750 * time.Microsecond
)

// RecordInputDelay records the mean time by which the server says that it reads requests late.
func (e *Endpoint) RecordInputDelay(now time.Time, delay time.Duration) {
	if delay == 0 && e.inputDelay.Load() == 0 {
		return
	}
	e.inputDelay.Store(int64(delay))
	e.inputDelayAt.Store(clock.ToMonotonic(now))
}

// GetInputDelay returns the last argument of RecordInputDelay, or 0 if that has expired.
func (e *Endpoint) GetInputDelay(now time.Time) time.Duration {
	delay := time.Duration(e.inputDelay.Load())
	if delay == 0 || clock.ToMonotonic(now)-e.inputDelayAt.Load() > int64(inputDelayLifetime) {
		return 0
	}
	return delay
}

// StallsMoreThan reports whether the server reads its requests much later than other does. Such a server answers most
// requests in time, so its latency estimate does not show it, and yet it causes most of the slowest ones.
func (e *Endpoint) StallsMoreThan(other *Endpoint, now time.Time) bool {
	delay := e.GetInputDelay(now)
	return delay > minStallExcess && delay > minStallExcess+stallFactor*other.GetInputDelay(now)
}
