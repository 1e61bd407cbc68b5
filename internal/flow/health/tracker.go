// Package health estimates how long each server takes to answer, from the requests that are sent to it anyway. It does no
// I/O and reads no clock. Its results choose among servers and time hedges, and no safety rule depends on them.
package health

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MinTimeout is the shortest hedge delay. The timers of a busy process are about that late.
	MinTimeout = 2 * time.Millisecond
	// maxQueueingDelay bounds the hedge delay beyond two round trips of the network. A peer that takes longer is worth a hedge
	// even if it always does, and one late answer on a quiet link must not delay the next hedge.
	maxQueueingDelay = 25 * time.Millisecond
	// unreachableSilence is how long requests must be overdue before the server counts as unreachable. It exceeds the
	// usual stall of a busy or contended machine, which ends before clients could act on it.
	unreachableSilence = 100 * time.Millisecond
	// reportedSilence is the same for a report to the whole cluster, which takes seconds to withdraw.
	reportedSilence = 250 * time.Millisecond
	// probeInterval is how long a record holds without a request. It then needs a probe.
	probeInterval = time.Second
	// failureLatency is the estimate for a server whose last request failed. It sorts that server after all others.
	failureLatency = time.Second
	// Each answer lowers the pacing allowance by one pacingAllowanceDecay-th, so that it covers the longest recent delay.
	pacingAllowanceDecay = 32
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

// Endpoint is the health record of one server.
type Endpoint struct {
	// BacklogBytes is the size of the bodies that the server has not answered. The sender maintains it.
	BacklogBytes atomic.Int64
	estimates    [kindCount]Estimate
	records      [kindCount]latencyRecord
	isSlow       atomic.Bool

	mutex            sync.Mutex
	pacingAllowance  time.Duration // A decaying maximum of the answered requests' pacing delays.
	outstandingCount int
	silentSince      time.Time // When the server last answered, or could first have answered an outstanding request.
	hasFailed        bool      // A request has failed since the last answer.
	lastActivity     time.Time
	lastAnswer       time.Time
}

// Request describes one request to an Endpoint.
type Request struct {
	Kind   RequestKind
	SentAt time.Time
	// MaxDeferral is how long the sender may hold the request. Unless it is 0, the request's latency changes no estimate.
	MaxDeferral time.Duration
}

// BeginRequest records that request is sent. Neither its deferral nor the usual duration of a write counts as silence.
func (e *Endpoint) BeginRequest(request Request) {
	silentSince := request.SentAt.Add(request.MaxDeferral)
	if request.Kind == KindWrite {
		silentSince = silentSince.Add(e.estimates[KindWrite].GetLatency())
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.outstandingCount++; e.outstandingCount == 1 || e.silentSince.After(silentSince) {
		e.silentSince = silentSince
	}
	e.lastActivity = request.SentAt
}

// EndRequest records that the server has answered request at now, or that request has failed without an answer, and returns
// its latency. That excludes pacingDelay, for which both sides have deliberately held it, because a busy link would otherwise
// look slower than an idle one.
func (e *Endpoint) EndRequest(request Request, now time.Time, pacingDelay time.Duration, isAnswered bool) time.Duration {
	latency := max(now.Sub(request.SentAt)-pacingDelay, 0)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.outstandingCount--
	if isAnswered && request.MaxDeferral == 0 {
		estimate := &e.estimates[request.Kind]
		estimate.AddSample(now, min(latency, estimate.GetLatency()+unreachableSilence)) // A longer one is an outage.
		e.pacingAllowance = max(pacingDelay, e.pacingAllowance-e.pacingAllowance/pacingAllowanceDecay)
	}
	e.recordOutcome(now, isAnswered)
	return latency
}

// CancelRequest replaces EndRequest for a request that was refused before it left this process.
func (e *Endpoint) CancelRequest() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.outstandingCount--
}

// RecordOutcome replaces BeginRequest and EndRequest for a request whose duration says nothing about the server.
func (e *Endpoint) RecordOutcome(now time.Time, isAnswered bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.recordOutcome(now, isAnswered)
}

func (e *Endpoint) recordOutcome(now time.Time, isAnswered bool) {
	if e.lastActivity, e.hasFailed = now, !isAnswered; isAnswered {
		e.silentSince, e.lastAnswer = now, now
	}
}

func (e *Endpoint) isExpired(now time.Time) bool {
	return e.outstandingCount == 0 && now.Sub(e.lastActivity) > probeInterval
}

func (e *Endpoint) measureSilence(now time.Time) time.Duration {
	if e.outstandingCount == 0 {
		return 0
	}
	return now.Sub(e.silentSince) - e.pacingAllowance
}

// ClaimProbe reports whether the caller should ping the server, because its last request has failed and that record has
// expired. The claim renews the record, so no other request needs to find out whether the server is back.
func (e *Endpoint) ClaimProbe(now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isDue := e.hasFailed && e.isExpired(now)
	if isDue {
		e.lastActivity = now
	}
	return isDue
}

// EstimateLatency returns the expected duration of a query sent at now. The estimate for a server that has gone
// silent rises with the silence, without waiting for a timeout. It is 0 once the record has expired, so that one request probes the server.
func (e *Endpoint) EstimateLatency(now time.Time) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	switch {
	case e.isExpired(now):
		return 0
	case e.hasFailed:
		return failureLatency
	}
	return max(e.estimates[KindQuery].GetLatency(), e.measureSilence(now))
}

// GetHedgeDelay returns how long a query may stay unanswered before another server should be asked too. roundTrip is that
// of the network, or 0 if it is unknown.
func (e *Endpoint) GetHedgeDelay(roundTrip time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.computeTimeout(roundTrip) + e.pacingAllowance
}

func (e *Endpoint) computeTimeout(roundTrip time.Duration) time.Duration {
	return min(max(e.estimates[KindQuery].GetTimeout(), 2*roundTrip, MinTimeout), 2*roundTrip+maxQueueingDelay)
}

// ShouldAvoid reports whether the server is slow or overdue, and much slower than an alternative with the latency reference. A server
// that is merely busy is not avoided: it would lose to any idle one, whose estimate is 0.
func (e *Endpoint) ShouldAvoid(now time.Time, reference, roundTrip time.Duration) bool {
	latency := e.EstimateLatency(now)
	return isLatencyHigh(latency, reference) && (e.isSlow.Load() || latency > e.computeTimeout(roundTrip))
}

// IsResponsive reports whether the server has answered very recently. A server that is sent nothing is neither
// responsive nor unreachable.
func (e *Endpoint) IsResponsive(now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return !e.hasFailed && now.Sub(e.lastAnswer) < unreachableSilence
}

// IsUnreachable reports whether the last request failed or the outstanding ones have met silence.
func (e *Endpoint) IsUnreachable(now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isOverdue(now, unreachableSilence)
}

// IsSilent is IsUnreachable with a longer limit, within which the server has answered nothing.
func (e *Endpoint) IsSilent(now time.Time) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.isOverdue(now, reportedSilence) && now.Sub(e.lastAnswer) > reportedSilence
}

func (e *Endpoint) isOverdue(now time.Time, limit time.Duration) bool {
	return e.hasFailed && !e.isExpired(now) || e.measureSilence(now) > e.estimates[KindQuery].GetLatency()+limit
}
