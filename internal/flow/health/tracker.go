// Package health estimates how long each server takes to answer, from the requests that are sent to it anyway.
package health

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// failureLatency is the estimate for a server whose last request failed.
	failureLatency = time.Second
	// probeInterval is how long an estimate holds without a new request. After it the server looks fast again, so that
	// one hedged request probes it.
	probeInterval = time.Second
	// silenceThreshold is how long requests must stay unanswered before the server counts as unreachable.
	silenceThreshold = 100 * time.Millisecond
	// Each answer lowers the pacing allowance by one pacingAllowanceDecay-th.
	pacingAllowanceDecay = 32
	// A server is suspected after suspicionFactor times its average latency, within these limits. A large deviation extends
	// that up to maxSuspicionTimeout.
	suspicionFactor                                = 4
	minSuspicionTimeout, maxSteadySuspicionTimeout = 2 * time.Millisecond, 20 * time.Millisecond
	maxSuspicionTimeout                            = 30 * time.Millisecond
)

// Tracker holds one Endpoint per server name. The zero value is ready for use.
type Tracker struct {
	endpoints sync.Map
}

// GetEndpoint returns the Endpoint of name.
func (t *Tracker) GetEndpoint(name string) *Endpoint {
	endpoint, isFound := t.endpoints.Load(name)
	if !isFound {
		endpoint, _ = t.endpoints.LoadOrStore(name, new(Endpoint))
	}
	return endpoint.(*Endpoint) //nolint:forcetypeassert // The map holds one type.
}

// Endpoint is the recent record of one server.
type Endpoint struct {
	// BacklogBytes is the size of the bodies that the server has not answered. The sender maintains it.
	BacklogBytes atomic.Int64
	records      [kindCount]latencyRecord
	isSlow       atomic.Bool

	mutex            sync.Mutex
	averageLatency   time.Duration
	latencyDeviation time.Duration // The mean deviation from averageLatency.
	pacingAllowance  time.Duration // A decaying maximum of the answered requests' pacing delays.
	outstandingCount int
	silentSince      time.Time // When the server last answered, or was sent a request with none outstanding.
	failingSince     time.Time // Start of the first request that failed since the last answer, or zero.
	lastActivity     time.Time
	lastAnswer       time.Time
}

// BeginRequest records that a request is sent, and returns the value to pass to EndRequest.
func (e *Endpoint) BeginRequest() time.Time { return e.BeginDeferredRequest(0) }

// BeginDeferredRequest is BeginRequest for a request that may be held for maxDelay, which does not count as silence.
func (e *Endpoint) BeginDeferredRequest(maxDelay time.Duration) time.Time {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.outstandingCount++; e.outstandingCount == 1 || e.silentSince.After(now.Add(maxDelay)) {
		e.silentSince = now.Add(maxDelay)
	}
	e.lastActivity = now
	return now
}

// EndRequest records that the server answered the request begun at start, or that the request failed without an answer.
// It returns the request's duration.
func (e *Endpoint) EndRequest(start time.Time, isAnswered bool) time.Duration {
	return e.EndPacedRequest(start, 0, isAnswered)
}

// EndPacedRequest is EndRequest for a request that both sides have deliberately delayed, by pacingDelay in all. That delay is
// part of no latency, because a busy link would otherwise look slower than an idle one.
func (e *Endpoint) EndPacedRequest(start time.Time, pacingDelay time.Duration, isAnswered bool) time.Duration {
	now := time.Now()
	latency := max(now.Sub(start)-pacingDelay, 0)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.outstandingCount--
	if isAnswered {
		excess := min(latency, silenceThreshold) - e.averageLatency
		e.averageLatency += excess / 8
		e.latencyDeviation += (excess.Abs() - e.latencyDeviation) / 4
		e.pacingAllowance = max(pacingDelay, e.pacingAllowance-e.pacingAllowance/pacingAllowanceDecay)
	}
	e.recordOutcome(start, now, isAnswered)
	return latency
}

// EndDeferredRequest is EndRequest after BeginDeferredRequest. It changes no average.
func (e *Endpoint) EndDeferredRequest(start time.Time, pacingDelay time.Duration, isAnswered bool) time.Duration {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.outstandingCount--
	e.recordOutcome(start, now, isAnswered)
	return max(now.Sub(start)-pacingDelay, 0)
}

// CancelRequest replaces EndRequest for a request that was refused before it left this process.
func (e *Endpoint) CancelRequest() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.outstandingCount--
}

// RecordOutcome replaces BeginRequest and EndRequest for a request whose duration says nothing about the server.
func (e *Endpoint) RecordOutcome(isAnswered bool) {
	now := time.Now()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.recordOutcome(now, now, isAnswered)
}

func (e *Endpoint) recordOutcome(start, now time.Time, isAnswered bool) {
	e.lastActivity = now
	if isAnswered {
		e.silentSince, e.lastAnswer, e.failingSince = now, now, time.Time{}
	} else if e.failingSince.IsZero() {
		e.failingSince = start
	}
}

// EstimateLatency returns the expected duration of a request sent at now. The estimate for a server that has gone
// silent rises with the silence, without waiting for a timeout.
func (e *Endpoint) EstimateLatency(now time.Time) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case e.outstandingCount == 0 && now.Sub(e.lastActivity) > probeInterval:
		return 0
	case !e.failingSince.IsZero():
		return failureLatency
	case e.outstandingCount > 0:
		return max(e.averageLatency, now.Sub(e.silentSince)-e.pacingAllowance)
	}
	return e.averageLatency
}

// GetSuspicionTimeout returns how long a request may stay unanswered before another server should be asked too.
func (e *Endpoint) GetSuspicionTimeout() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.computeUnpacedSuspicionTimeout() + e.pacingAllowance
}

func (e *Endpoint) computeUnpacedSuspicionTimeout() time.Duration {
	timeout := max(min(suspicionFactor*e.averageLatency, maxSteadySuspicionTimeout), e.averageLatency+suspicionFactor*e.latencyDeviation)
	return min(max(timeout, minSuspicionTimeout), maxSuspicionTimeout)
}

// ShouldAvoid reports whether the server is suspected, and much slower than an alternative with the latency reference. A server
// that is merely busy is not avoided: it would lose to any idle one, whose estimate is 0.
func (e *Endpoint) ShouldAvoid(now time.Time, reference time.Duration) bool {
	latency := e.EstimateLatency(now)
	if !IsLatencyHigh(latency, reference) {
		return false
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isSlow.Load() || latency > e.computeUnpacedSuspicionTimeout()
}

// IsResponsive reports whether the server has answered very recently. A server that is sent nothing is neither
// responsive nor unreachable.
func (e *Endpoint) IsResponsive(now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.failingSince.IsZero() && now.Sub(e.lastAnswer) < silenceThreshold
}

// IsUnreachable reports whether the last request failed or the outstanding ones have met silence.
func (e *Endpoint) IsUnreachable(now time.Time) bool {
	return e.EstimateLatency(now) > silenceThreshold
}
