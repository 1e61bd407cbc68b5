// Package clock supplies wall-clock time and cancellable delays.
//
// Wall-clock time schedules windows and seeds timestamps; no safety rule depends on it. Durations and timeouts use the
// monotonic clock of package time, which testing/synctest replaces in simulations.
package clock

import (
	"context"
	"math/rand/v2"
	"time"
)

// Clock returns the wall-clock time, which may be skewed or jump. Production code passes time.Now.
type Clock func() time.Time

// Sleep blocks for duration. It returns ctx.Err() if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ComputeBackoff returns a random delay of up to base * 2^attempt, capped at limit (full jitter).
func ComputeBackoff(attempt int, base, limit time.Duration) time.Duration {
	return rand.N(min(base<<min(attempt, 20), limit) + 1)
}

// AddJitter returns a random duration between 0.75 and 1.25 times interval.
func AddJitter(interval time.Duration) time.Duration {
	return interval*3/4 + rand.N(interval/2+1)
}
