package health

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// A sample moves the smoothed latency by an eighth of its distance and the deviation by a quarter, and the timeout allows for four
	// deviations. These are the factors of TCP's retransmission timer (RFC 6298).
	latencyWeight, deviationWeight = 1.0 / 8, 1.0 / 4
	deviationCount                 = 4
	// A sample that follows the last one by memoryDuration weighs as much as all earlier ones, because a phone sends about one request a second.
	memoryDuration = 5 * time.Second
	// A latency below the timeout divided by obsoleteRatio shows that the estimate dates from a slow period, and halves it.
	obsoleteRatio = 8
)

// Estimate is the smoothed latency of similar requests, and its mean deviation. The zero value has no sample. It is safe
// for concurrent use, and may lose a concurrent sample.
type Estimate struct{ latency, deviation, sampledAt atomic.Int64 }

// AddSample records a request that was answered at now, after latency.
func (e *Estimate) AddSample(now time.Time, latency time.Duration) {
	smoothed, deviation, sample := float64(e.latency.Load()), float64(e.deviation.Load()), float64(max(latency, 1))
	sampledAt := clock.ToMonotonic(now)
	age := float64(max(sampledAt-e.sampledAt.Swap(sampledAt), 0))
	if smoothed == 0 {
		smoothed, deviation = sample, sample/2
	} else {
		if float64(e.GetTimeout()) > obsoleteRatio*sample {
			smoothed, deviation = max(smoothed/2, min(smoothed, sample)), deviation/2
		} else {
			deviation += deviationWeight * (max(sample-smoothed, smoothed-sample) - deviation)
		}
		smoothed += max(latencyWeight, age/(age+float64(memoryDuration))) * (sample - smoothed)
	}
	e.latency.Store(int64(smoothed))
	e.deviation.Store(int64(deviation))
}

// GetLatency returns the smoothed latency, or 0 without a sample.
func (e *Estimate) GetLatency() time.Duration { return time.Duration(e.latency.Load()) }

// GetTimeout is the hedge rule: it returns how long a request may stay unanswered before another server is asked too, or 0 without a
// sample. A steady latency has no deviation, so the timeout is at least twice the latency.
func (e *Estimate) GetTimeout() time.Duration {
	latency := e.GetLatency()
	return latency + max(latency, deviationCount*time.Duration(e.deviation.Load()))
}
