package admission

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/flow/overload"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// throttleGrace is how long requests may still arrive from a caller that obeys a throttle.
	throttleGrace = 150 * time.Millisecond
	// violationLateCount later requests show that the caller ignores it.
	violationLateCount = 3
	// A congested network may delay a throttle for maxThrottleTransit. Only later requests cause a long pause or a reset.
	maxThrottleTransit = 3 * time.Second
	// violationMemory is how long a caller that has ignored a throttle is treated as ignoring the next.
	violationMemory = 30 * time.Second
	// peerThrottle is short, because a forwarder serves many clients and limits its own requests in flight.
	peerThrottle = 10 * time.Millisecond
	// retryThrottle is how long a connection sends no retries after one was refused. It is half the time to recover.
	retryThrottle = time.Second
	// refusalDelay is about how long a refusal waits if it would provoke another retry.
	refusalDelay = 1200 * time.Millisecond
	// Each delayed refusal costs a timer and a packet, so beyond maxDelayedRefusals per throttle retries get no answer.
	maxDelayedRefusals = 4
)

// connectionThrottle is the state of a connection that has sent a request under overload. All its throttles end together.
type connectionThrottle struct {
	connection      rpc.Resumer
	credit          overload.Credit
	beganAt, endsAt time.Time // Of the last throttle. beganAt is when its scope last grew.
	flowKeys        []uint64
	coversAllFlows  bool
	retriesEndAt    time.Time
	isEarly         bool // It began with an admitted request, so the requests that were in flight may be admitted too.
	delayedCount    int
	lateCount       int
	violatedAt      time.Time
	pausedUntil     time.Time
}

// coversRequest reports whether a request of the flow with key was sent before the throttle ended. That includes the backlog
// of a connection that was paused.
func (t *connectionThrottle) coversRequest(key uint64, sentAt time.Time) bool {
	return sentAt.Before(t.endsAt) && (t.coversAllFlows || slices.Contains(t.flowKeys, key))
}

func (t *connectionThrottle) isViolated(now time.Time) bool {
	return now.Sub(t.violatedAt) < violationMemory
}

func (t *connectionThrottle) recordLateRequest(now time.Time) {
	if t.lateCount++; t.lateCount >= violationLateCount {
		t.violatedAt = now
	}
}

func (t *connectionThrottle) reserveDelayedRefusal() bool {
	t.delayedCount++
	return t.delayedCount <= maxDelayedRefusals
}

// extendScope adds the flow with key to the throttle, or all flows.
func (t *connectionThrottle) extendScope(key uint64, isFlowOnly bool, now time.Time) {
	if t.beganAt = now; isFlowOnly && len(t.flowKeys) < overload.MaxHotFlowCount {
		t.flowKeys = append(t.flowKeys, key)
	} else {
		t.coversAllFlows = true
	}
}

func estimateEarliestSendTime(preview *rpc.Preview) time.Time {
	return preview.ReceivedAt.Add(-preview.Backlog - max(preview.TransitDelay, preview.ReadyWait))
}

// filterRequest decides on a request and updates its connection's throttle. The caller holds the mutex.
func (c *Controller) filterRequest(preview *rpc.Preview, request *arrival) rpc.Verdict {
	if preview.IsPeer {
		return c.filterPeerRequest(preview, request)
	}
	now, sentAt := preview.ReceivedAt, preview.ReceivedAt.Add(-max(preview.Backlog, preview.ReadyWait))
	throttle, hasState := preview.GateState.(*connectionThrottle)
	if !hasState {
		throttle = &connectionThrottle{connection: preview.Connection}
		throttle.credit.Owner = throttle
		preview.GateState = throttle
	}
	if request.class == ClassNew && throttle.coversRequest(request.Flow, sentAt) {
		if throttle.isEarly && sentAt.Before(throttle.beganAt) && !throttle.isViolated(now) && !c.decideRequest(request).IsRefused {
			return rpc.Verdict{}
		}
		if estimateEarliestSendTime(preview).Sub(throttle.beganAt) > throttleGrace+2*c.round.GetMeanDuration() {
			throttle.recordLateRequest(now)
		}
		c.statistics[ClassNew].RefusedCount++
		return c.enforceThrottle(throttle, preview, true)
	}
	outcome := c.decideRequest(request)
	switch {
	case !outcome.IsRefused && (outcome.Scope == overload.ScopeNone || request.class != ClassNew || preview.Method != wire.MethodGet):
		return rpc.Verdict{}
	case outcome.Scope == overload.ScopeNone || request.class != ClassNew:
		return c.refuseRequest(throttle, preview)
	}
	if !now.Before(throttle.endsAt) {
		if throttle.lateCount == 0 {
			throttle.violatedAt = time.Time{} // The caller obeyed the last throttle.
		}
		throttle.flowKeys, throttle.coversAllFlows, throttle.lateCount = throttle.flowKeys[:0], false, 0
		throttle.delayedCount = 0
	}
	c.queues[ClassNew].policy.SuspendCredit(&throttle.credit, request.Flow, now)
	throttle.endsAt = throttle.credit.GetReturnTime()
	throttle.extendScope(request.Flow, outcome.Scope == overload.ScopeFlow, now)
	verdict := c.enforceThrottle(throttle, preview, false)
	if verdict.IsAdmitted, throttle.isEarly = !outcome.IsRefused, !outcome.IsRefused; throttle.isEarly {
		throttle.beganAt = now.Add(throttleGrace) // The caller learns of it only with an answer.
	}
	return verdict
}

func (c *Controller) filterPeerRequest(preview *rpc.Preview, request *arrival) (verdict rpc.Verdict) {
	if !c.decideRequest(request).IsRefused {
		return verdict
	}
	if verdict.Refusal = c.refusals.chooseRefusal(0).header; request.class == ClassContinuation && !request.IsRetry {
		verdict.Throttle, verdict.ScopeSize = peerThrottle, measureScope(preview)
	}
	return verdict
}

// refuseRequest refuses one request of a client. A retry also throttles the connection's other retries, and the refusal
// of one that arrives nevertheless is delayed.
func (c *Controller) refuseRequest(throttle *connectionThrottle, preview *rpc.Preview) rpc.Verdict {
	now, verdict := preview.ReceivedAt, rpc.Verdict{Refusal: c.refusals.chooseRefusal(0).header}
	switch {
	case !preview.IsRetry:
	case now.Before(throttle.retriesEndAt):
		verdict.Delay, verdict.IsSilent = clock.AddJitter(refusalDelay), throttle.isViolated(now) || !throttle.reserveDelayedRefusal()
	default:
		verdict.Throttle, verdict.IsRetryOnly = retryThrottle, true
		throttle.retriesEndAt, throttle.delayedCount = now.Add(verdict.Throttle), 0
	}
	return verdict
}

// enforceThrottle refuses a request that throttle covers. A caller that ignores throttles gets no answer, since each
// provokes a retry, and its connection is left unread: until the throttle ends if that covers all flows, and otherwise
// between the reads that its other flows need.
func (c *Controller) enforceThrottle(throttle *connectionThrottle, preview *rpc.Preview, isRepeated bool) rpc.Verdict {
	now := preview.ReceivedAt
	remaining := max(throttle.endsAt.Sub(now), 0)
	verdict := rpc.Verdict{Refusal: c.refusals.chooseRefusal(min(remaining, maxRetryAfter)).header, Throttle: remaining}
	if !throttle.coversAllFlows {
		verdict.ScopeSize = measureScope(preview)
	}
	if !throttle.isViolated(now) {
		if preview.IsRetry && isRepeated {
			verdict.Delay, verdict.IsSilent = min(remaining, clock.AddJitter(refusalDelay)), !throttle.reserveDelayedRefusal()
		}
		return verdict
	}
	verdict.IsSilent = isRepeated
	if throttle.coversAllFlows {
		provenAt := throttle.beganAt.Add(maxThrottleTransit)
		if verdict.Pause, verdict.MayClose = remaining, estimateEarliestSendTime(preview).After(provenAt); !verdict.MayClose {
			verdict.Pause = min(remaining, provenAt.Sub(now))
		}
	} else if remaining > 0 && !now.Before(throttle.pausedUntil) {
		verdict.Pause = min(remaining, c.reads.reserveDelay(now, c.queues[ClassNew].policy.EstimateDuration(startsPerRead), maxPause))
		throttle.pausedUntil = now.Add(verdict.Pause)
	}
	return verdict
}
