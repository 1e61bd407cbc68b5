package dispatch

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	baseBackoff = 4 * time.Millisecond
	maxBackoff  = 500 * time.Millisecond
	// unbudgetedInterval paces the retries of a client without budget, unless the cause is overload, which fails.
	unbudgetedInterval = 500 * time.Millisecond
	// slowHandshakeDelay spaces further handshakes, so that clients that start together do not each dial every node.
	slowHandshakeDelay = 50 * time.Millisecond
	// silenceBeforeRefresh is how long all sources must be silent before the client refreshes its config.
	silenceBeforeRefresh = 250 * time.Millisecond
	maxFreshAge          = 200 * time.Millisecond
	// limitedRoundCount ends an operation that further rounds are unlikely to help.
	limitedRoundCount  = 2
	maxLookupsPerRound = 8
)

// retryState decides when the next attempt starts. An operation proceeds in rounds, each of which tries every
// candidate at most once. Following a redirect or skipping a node that did no work is free, and so is one hedge or
// failover. Every other attempt needs budget.
type retryState struct {
	tried             []*server // In this round.
	roundCount        int
	firstAttemptAt    time.Time
	lastAttemptAt     time.Time
	lastServer        *server // Of the last attempt.
	nextAttemptAt     time.Time
	needsBudget       bool
	isFreeRetryUsed   bool
	isHedgeScheduled  bool // The next attempt is the free hedge.
	wasWithheld       bool // Congestion control has delayed an attempt.
	hasSourceAnswered bool
	isSuperseded      bool
	isHandshakeDenied bool      // The last CodeDenied may come from another cluster that has taken an address over.
	refusedBy         candidate // Its last answer was CodeOverloaded.
	wasRefused        bool      // A node has answered with CodeOverloaded.
	slot              windowSlot
	windowWait        time.Duration
	retryAfter        time.Duration // The longest that a node asked for in this round.
	lastFailure       *wire.Status  // The most informative failure so far.
	mayHaveExecuted   bool          // An attempt that has ended may have stored the write.
	refusalDuration   time.Duration // Of the last attempt that has failed, also at a closed port.
}

// maxLateRetryWindow bounds the time before its deadline in which a refused put is not repeated.
const maxLateRetryWindow = 20 * time.Millisecond

// isTooLateToRetry reports whether another attempt would probably be unanswered at the deadline, and so turn the
// refusal of a put into an unknown outcome.
func (o *operation) isTooLateToRetry(now time.Time) bool {
	return o.call.method == wire.MethodPut && !o.mayHaveExecuted && len(o.outstanding) == 0 &&
		o.call.deadline.Sub(now) < min(2*o.refusalDuration, maxLateRetryWindow)
}

func (o *operation) isExcluded(target *server) bool {
	return slices.Contains(o.tried, target) || slices.Contains(o.outstanding, target)
}

func (o *operation) isConnected(target *server) bool {
	return o.dispatcher.options.Transport.IsConnected(target.address)
}

// isRetry reports whether an overloaded node should refuse the next attempt before any other. That includes the first
// attempt of a request that has waited for a lookup, so that the requests that the node serves are fast.
//
// A node may refuse such attempts for as long as it is saturated, so no client may depend on them alone. The wait for the
// window therefore does not count: every request of a deep pipeline has waited. See journal/designs/bulk-clients.md.
func (o *operation) isRetry(now time.Time) bool {
	if o.wasWithheld && o.attemptCount == 0 {
		return false // A refusal would waste the handshake for which it has waited.
	}
	if o.hasLongTimeout() {
		return len(o.outstanding) > 0 && !o.wasRefused // After a refusal, the outstanding attempt may be a dropped hedge.
	}
	return len(o.outstanding) > 0 || o.hasFailedWith(wire.CodeOverloaded) ||
		!o.call.createdAt.IsZero() && now.Sub(o.call.createdAt)-o.windowWait > maxFreshAge
}

// hasLongTimeout reports whether the caller values throughput over latency, as a bulk transfer does.
func (o *operation) hasLongTimeout() bool {
	return !o.call.createdAt.IsZero() && o.call.deadline.Sub(o.call.createdAt) >= wire.LongTimeout
}

func (o *operation) scheduleAttempt(at time.Time, needsBudget bool) {
	o.nextAttemptAt, o.isHedgeScheduled = at, false
	o.needsBudget = needsBudget && !o.dispatcher.options.IsBackoffDisabled
}

func (o *operation) hasFailedWith(code wire.Code) bool {
	return o.lastFailure != nil && o.lastFailure.Code == code
}

// startNextAttempt sends an attempt or schedules one. It returns a failure if the operation should end.
func (o *operation) startNextAttempt(ctx context.Context, now time.Time) *wire.Status {
	if o.attemptCount == 0 {
		o.firstAttemptAt = now
	} else if failure := o.adoptNewestRoute(now); failure != nil {
		return failure
	}
	if o.isTooLateToRetry(now) {
		o.scheduleAttempt(o.call.deadline, false)
		return nil
	}
	if o.findCarrier() != nil { // The failure of another attempt is no reason to send the chunk twice.
		o.nextAttemptAt = now.Add(pacedHedgeDelay)
		return nil
	}
	chosen, isWithheld := o.selectAllowedCandidate(now)
	if isWithheld {
		o.withholdAttempt(ctx, now)
		return nil
	}
	if chosen.server == nil || len(o.outstanding) == maxOutstandingCount || o.route == nil && len(o.tried) == maxLookupsPerRound {
		return o.endRound(ctx, now)
	}
	if !chosen.isConnected && !o.mayDial(now) {
		o.pingAwaitedNodes(now)
		o.nextAttemptAt = now.Add(silenceBeforeRefresh)
		return nil
	}
	if startAt := o.computeStartTime(chosen, now); startAt.After(now) {
		o.nextAttemptAt = startAt
		return nil
	}
	if o.needsBudget && !o.dispatcher.budget.WithdrawRetry(now) {
		isOverloaded := o.hasFailedWith(wire.CodeOverloaded)
		if isOverloaded && len(o.outstanding) == 0 {
			return o.lastFailure
		}
		interval := unbudgetedInterval
		if o.roundCount == 0 && !isOverloaded && chosen.server.hedgeForbiddenUntil.isBefore(now) {
			// Buckets without a quorum may have spent the budget, which must not stall the first round of a healthy one.
			interval = forbiddenHedgeDelay
		}
		o.scheduleAttempt(now.Add(clock.AddJitter(interval)), isOverloaded)
		return nil
	}
	if !chosen.isConnected {
		o.dialed = append(o.dialed, chosen.server)
		o.dispatcher.dialBudget.RecordDial(now, slices.ContainsFunc(o.outstanding, o.isConnected))
	}
	o.isFreeRetryUsed = o.isFreeRetryUsed || o.isHedgeScheduled
	o.sendAttempt(chosen, now)
	o.tried, o.lastAttemptAt, o.lastServer = append(o.tried, chosen.server), now, chosen.server
	o.scheduleHedge(chosen, now)
	return nil
}

// selectNextCandidate keeps a quiet client with a node that has refused it for overload. The handshakes of all refused
// clients would cost more than the overload itself.
func (o *operation) selectNextCandidate(now time.Time) candidate {
	chosen, refuser := o.selectCandidate(now), o.refusedBy.server
	switch {
	case chosen.isConnected || refuser == nil || len(o.cacheNodes) > 0 && !o.refusedBy.isForwarded || !o.isQuietClient() || !o.isConnected(refuser):
		return chosen
	case o.isExcluded(refuser):
		return candidate{}
	}
	return candidate{server: refuser, isForwarded: o.refusedBy.isForwarded, isConnected: true}
}

// endRound runs when every candidate has been tried. It returns a failure if the operation should end.
func (o *operation) endRound(ctx context.Context, now time.Time) *wire.Status {
	o.roundCount++
	if len(o.outstanding) == 0 && o.lastFailure != nil && o.isRetryFutile() {
		return o.lastFailure
	}
	if o.call.method == wire.MethodPut && o.hasFailedWith(wire.CodeMissingChunk) && o.isRetryFutile() {
		o.scheduleAttempt(o.call.deadline, false) // With a hedge always outstanding, the refusal would end as an unknown outcome.
		return nil
	}
	if o.isRefreshDue(now) && o.mayRefreshAfterRound(now) {
		o.startRefresh(ctx)
	}
	if len(o.outstanding) == 0 && !o.hasFailedWith(wire.CodeOverloaded) {
		o.leaveWindow(cmp.Or(o.lastFailure, &wire.Status{Code: wire.CodeUnavailable})) // The bucket is unavailable, not congested.
	}
	delay := o.retryAfter + clock.ComputeBackoff(o.roundCount, baseBackoff, maxBackoff)
	switch {
	case !o.dispatcher.options.IsBackoffDisabled:
	case len(o.tried) == 0 && len(o.outstanding) > 0 && o.hasFailedWith(wire.CodeOverloaded):
		delay = o.call.deadline.Sub(now)
	case len(o.tried) == 0 && len(o.outstanding) > 0:
		delay = silenceBeforeRefresh // Every candidate has an attempt outstanding, whose end starts the next at once.
	case o.hasFailedWith(wire.CodeOverloaded) && len(o.tried) > 0:
		delay = 0
	default:
		delay = time.Millisecond // A transport may fail without any delay, which would otherwise spin.
	}
	if len(o.outstanding) == 0 && o.hasFailedWith(wire.CodeOverloaded) && now.Add(delay).After(o.call.deadline) {
		return o.lastFailure
	}
	o.tried, o.retryAfter, o.hasSourceAnswered = o.tried[:0], 0, o.hasSourceAnswered && o.hasFailedWith(wire.CodeOverloaded)
	o.scheduleAttempt(now.Add(delay), true)
	return nil
}

func (o *operation) isRefreshDue(now time.Time) bool {
	mayConfigBeStale := len(o.outstanding) == 0 || now.Sub(o.firstAttemptAt) > silenceBeforeRefresh && !o.isAwaitingLiveNode(now)
	return o.route != nil && mayConfigBeStale && !o.hasFailedWith(wire.CodeOverloaded)
}

// isAwaitingLiveNode reports whether the request only waits at a node that answers others. That node redirects it or
// fails it if the config is stale, so a lookup would only add to its load.
func (o *operation) isAwaitingLiveNode(now time.Time) bool {
	return o.lastFailure == nil && slices.ContainsFunc(o.outstanding, func(waiting *server) bool { return !waiting.aliveUntil.isBefore(now) })
}

func (o *operation) isRetryFutile() bool {
	switch code := o.lastFailure.Code; {
	case code == wire.CodeDenied && o.isHandshakeDenied && o.route != nil:
		return o.roundCount >= limitedRoundCount && !o.isRefreshing // The first round has started a refresh of the config.
	case code == wire.CodeDenied || code == wire.CodeDiskFull || code == wire.CodeOverloaded && o.call.config != nil:
		return true
	case code == wire.CodeMissingChunk || o.call.isForwarded:
		return o.roundCount >= limitedRoundCount
	case code == wire.CodeOutcomeUnknown && o.call.isConditional:
		// Once a later write has replaced the token's base, no node can resolve the outcome (R7).
		return o.roundCount > limitedRoundCount
	}
	return false
}

// adoptNewestRoute starts a new round if the cache has a newer config. It returns a failure if the bucket was deleted.
func (o *operation) adoptNewestRoute(now time.Time) *wire.Status {
	if o.route == nil {
		return nil
	}
	bucket := o.partition.bucket
	if bucket.isDeleted.Load() {
		return wire.NewError(wire.CodeNoSuchBucket, "bucket %q was deleted", o.route.config.Name)
	}
	// A pinned client learns nothing from its cache until the sources of its own config have failed it.
	if newest := bucket.findRoute(o.routingKey); newest != nil && (o.dispatcher.options.PinConfig == nil || o.roundCount > 0) {
		o.adoptRoute(newest, now)
	}
	return nil
}

// adoptRoute accepts a route that covers the operation's key. The versions of all such routes form one sequence.
func (o *operation) adoptRoute(newer *route, now time.Time) {
	current := o.route.config
	if newer.partition.bucket != o.partition.bucket || newer.config.Version <= current.Version && current.Interval.Contains(o.routingKey) {
		return
	}
	if newer.partition != o.partition {
		o.leaveWindow(&wire.Status{Code: wire.CodeRedirect})
		o.partition, o.cacheNodes = newer.partition, nil
	}
	o.route, o.tried, o.hasSourceAnswered = newer, o.tried[:0], false
	if !slices.ContainsFunc(newer.servers, o.isExcluded) {
		o.scheduleAttempt(now, false)
	}
}

// handleFailure schedules the attempt that follows a failed one. It returns a failure if the operation should end.
func (o *operation) handleFailure(result *attemptResult, status *wire.Status, now time.Time) *wire.Status {
	isAnswered := result.status != nil
	o.refusalDuration = now.Sub(o.lastAttemptAt)
	o.dispatcher.recordRefusal(result, now)
	o.dispatcher.chargeDialBudget(status.Code, result, now)
	// A read continues in the same way whether its hedge is refused before or after its other attempt fails.
	isHedge := len(o.outstanding) > 0 || result.isHedge && o.call.class == classRead && o.hasFailedWith(wire.CodeUnavailable)
	if status.Code == wire.CodeOverloaded && result.isRetry && isHedge && !o.dispatcher.options.IsBackoffDisabled && !o.isSuperseded {
		// Busy nodes refuse all hedges, which says nothing about the attempt that is outstanding.
		o.scheduleAttempt(now.Add(clock.AddJitter(forbiddenHedgeDelay)), true)
		return nil
	}
	isNotSent := errors.Is(result.transportErr, rpc.ErrNotSent) || errors.Is(result.transportErr, rpc.ErrUnauthenticated)
	if !isAnswered && !isNotSent || status.Code == wire.CodeOutcomeUnknown || status.Code == wire.CodeInternal {
		o.mayHaveExecuted = true
	}
	isMisrouted := status.Code == wire.CodeRedirect || status.Code == wire.CodeUnknownBucket
	if o.lastFailure == nil || isAnswered && !isMisrouted || status.Code == wire.CodeDenied && !o.hasSourceAnswered {
		o.lastFailure, o.isHandshakeDenied = status, !isAnswered && status.Code == wire.CodeDenied
	}
	o.hasSourceAnswered = o.hasSourceAnswered || isAnswered && !result.isForwarded && !isMisrouted

	o.isSuperseded = o.isSuperseded || status.Code == wire.CodeSuperseded
	if status.Code == wire.CodeOverloaded {
		if o.wasRefused, o.refusedBy = true, result.candidate; o.call.config == nil {
			o.leaveWindow(status) // The node's throttles pace the retries.
		}
	} else if result.server == o.refusedBy.server {
		o.refusedBy = candidate{}
	}

	switch code := status.Code; {
	case o.isSuperseded && code != wire.CodeConflict:
		// No new attempt can succeed, but an outstanding one may report that it did.
		if len(o.outstanding) == 0 {
			return wire.NewError(wire.CodeSuperseded, "the base of the conditional write of key %q was overwritten", o.call.key)
		}
		o.scheduleAttempt(o.call.deadline, false)
	case (code == wire.CodeInvalid || code == wire.CodeWrongCluster) && o.call.method == wire.MethodPut && len(o.outstanding) > 0,
		(code == wire.CodePreconditionFailed || code == wire.CodeNotFound) && o.call.method == wire.MethodChangeVersion && len(o.outstanding) > 0:
		o.scheduleAttempt(o.call.deadline, false) // The outcome is unknown until the hedge has been refused too.
	case code == wire.CodeNotFound || code == wire.CodePreconditionFailed || code == wire.CodeConflict ||
		code == wire.CodeNoSuchBucket || code == wire.CodeInvalid || code == wire.CodeWrongCluster || code == wire.CodeQuotaExceeded ||
		code == wire.CodeOverloaded && o.call.isForwarded:
		return status
	case isNotSent || isMisrouted || code == wire.CodeMissingChunk || code == wire.CodeDenied || code == wire.CodeDiskFull:
		o.scheduleAttempt(now, false)
	case o.dispatcher.options.IsBackoffDisabled:
		o.scheduleAttempt(now, false)
	case code == wire.CodeOverloaded:
		// Retry-after binds the node that sent it, and so delays the next round, not the next candidate.
		o.retryAfter = max(o.retryAfter, time.Duration(status.RetryAfterMicros)*time.Microsecond)
		o.scheduleAttempt(now.Add(clock.ComputeBackoff(o.roundCount, baseBackoff, maxBackoff)), true)
	default:
		o.scheduleAttempt(now, o.isFreeRetryUsed)
		o.isFreeRetryUsed = true
	}
	if status.Config != nil && o.route != nil {
		if owner := status.Config.FindOwner(o.routingKey); owner != nil {
			o.adoptRoute(o.dispatcher.getRoute(owner), now)
		}
	}
	return nil
}

func (o *operation) describeTimeout(ctx context.Context) *wire.Status {
	if o.lastFailure != nil {
		return o.lastFailure
	}
	if o.wasWithheld && o.attemptCount == 0 {
		return wire.NewError(wire.CodeOverloaded, "no connection was opened for bucket %q, because the nodes answer late", o.call.bucketName)
	}
	addresses := make([]string, len(o.outstanding))
	for index, silent := range o.outstanding {
		addresses[index] = silent.address
	}
	return wire.NewError(wire.CodeUnavailable, "no answer from nodes %v: %v", addresses, cmp.Or(ctx.Err(), context.DeadlineExceeded))
}

// classifyFailure returns the error for the caller, which tells an unknown outcome from a refusal.
func (o *operation) classifyFailure(failure *wire.Status) *wire.Status {
	switch code := failure.Code; {
	case code == wire.CodeConflict || code == wire.CodeOutcomeUnknown && o.call.method == wire.MethodPut:
		// A conflict is certain whatever other attempts do, because another value was chosen for the token's base (R7).
		return failure
	case o.call.method == wire.MethodPut && (o.mayHaveExecuted || len(o.outstanding) > 0):
		return wire.NewError(wire.CodeOutcomeUnknown, "an attempt to write key %q may have been stored; last error: %v", o.call.key, failure)
	case code == wire.CodeRedirect || code == wire.CodeUnknownBucket || code == wire.CodeOutcomeUnknown:
		return wire.NewError(wire.CodeUnavailable, "no node serves bucket %q; last error: %v", o.call.bucketName, failure)
	}
	return failure
}
