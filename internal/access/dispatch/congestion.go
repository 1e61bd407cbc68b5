package dispatch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/flow/congestion"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A queue in the network delays all answers, and no node may see it. Each hedge, ping, lookup and dial would lengthen it, so
// they need the permission of a congestion.Controller. See journal/designs/client-congestion-control.md.

const (
	// An operation whose attempt is withheld asks again after 1/recheckDivisor of its age, within these bounds.
	recheckDivisor     = 4
	minRecheckInterval = 2 * time.Millisecond
	maxRecheckInterval = 200 * time.Millisecond
	// maxWithheldCount bounds the candidates that one decision examines.
	maxWithheldCount = 4
)

// isCongestionControlled is false for a node, whose peers refuse what they cannot serve, and for a transfer; see slow_link.go.
func (o *operation) isCongestionControlled() bool {
	return o.dispatcher.options.LocalAddress == "" && !o.dispatcher.options.IsBackoffDisabled && !o.call.isBulk
}

func (o *operation) describeAttempt(chosen candidate, now time.Time) congestion.Attempt {
	if len(o.outstanding) == 0 {
		return congestion.Attempt{IsDial: !chosen.isConnected}
	}
	return congestion.Attempt{IsHedge: true, IsDial: !chosen.isConnected, IsUrgent: o.isUrgent(now),
		WaitDuration: now.Sub(o.lastAttemptAt), Awaited: o.outstanding[len(o.outstanding)-1].congestion}
}

// isUrgent reports whether the operation must start to search for a node outside a silent zone. A long queue postpones that
// search, but leaves it a third of the timeout.
func (o *operation) isUrgent(now time.Time) bool {
	age, timeout := now.Sub(o.startedAt), o.call.deadline.Sub(o.startedAt)
	return age >= min(maxLiveNodeWait, timeout/2) && age >= min(o.dispatcher.options.Congestion.EstimateLateness(now), timeout*2/3)
}

// selectAllowedCandidate returns the best candidate that congestion control allows, or isWithheld if it allows none of them.
func (o *operation) selectAllowedCandidate(now time.Time) (chosen candidate, isWithheld bool) {
	triedCount := len(o.tried)
	defer func() { o.tried = o.tried[:triedCount] }()
	for range maxWithheldCount {
		chosen = o.selectNextCandidate(now)
		switch {
		case chosen.server == nil:
			return chosen, isWithheld
		case isWithheld && chosen.cost >= costUnreachable:
			return candidate{}, true
		case !o.isCongestionControlled():
			return chosen, false
		}
		switch chosen.server.congestion.CheckAttempt(o.describeAttempt(chosen, now), now) {
		case congestion.Send:
			return chosen, false
		case congestion.Wait:
			return candidate{}, true
		case congestion.Divert:
			o.tried, isWithheld = append(o.tried, chosen.server), true
		}
	}
	return candidate{}, true
}

// withholdAttempt schedules the next decision. The candidates may all be silent because the config is stale, so it looks for a newer one.
func (o *operation) withholdAttempt(ctx context.Context, now time.Time) {
	interval := min(max(now.Sub(o.startedAt)/recheckDivisor, minRecheckInterval), maxRecheckInterval)
	o.wasWithheld, o.nextAttemptAt = true, now.Add(clock.AddJitter(interval))
	if len(o.outstanding) > 0 && o.isRefreshDue(now) && o.reserveLookup(now) {
		o.startRefresh(ctx)
	}
}

func (o *operation) reserveLookup(now time.Time) bool {
	return !o.isRefreshing && o.outstanding[len(o.outstanding)-1].congestion.ReserveLookup(now, now.Sub(o.lastAttemptAt))
}

// mayRefreshAfterRound reports whether congestion control allows a lookup once every candidate has been tried.
func (o *operation) mayRefreshAfterRound(now time.Time) bool {
	return !o.isCongestionControlled() || len(o.outstanding) == 0 || o.isUrgent(now) || o.reserveLookup(now)
}

// isServedAtOnce reports whether an idle cluster answers the call without waiting for a disk write or for a cache node's round.
func (o *operation) isServedAtOnce() bool {
	token, isToken := o.call.message.(*wire.TokenRequest)
	return o.call.class == classRead && len(o.cacheNodes) == 0 && (!isToken || token.Condition.Kind == wire.Unconditional)
}

// congestionRecord reports the end of one attempt to its node's congestion state. The zero value reports nothing.
type congestionRecord struct {
	node     *congestion.Node
	attempt  congestion.Attempt
	isSample bool
}

// beginCongestionRecord precedes the attempt at chosen.
func (o *operation) beginCongestionRecord(chosen candidate, now time.Time) congestionRecord {
	if !o.isCongestionControlled() {
		return congestionRecord{}
	}
	record := congestionRecord{node: chosen.server.congestion, attempt: o.describeAttempt(chosen, now), isSample: o.isServedAtOnce()}
	record.node.RecordAttempt(record.attempt, now)
	return record
}

func (r congestionRecord) recordEnd(result *attemptResult, isLocal bool, sentAt time.Time, roundTrip time.Duration) {
	switch {
	case r.node == nil || errors.Is(result.transportErr, rpc.ErrTimeout):
	case result.status == nil || isLocal:
		r.node.CancelAttempt(r.attempt)
	case r.isSample && (result.status.Code == wire.CodeOK || result.status.Code == wire.CodeNotFound):
		r.node.RecordSample(congestion.Sample{SentAt: sentAt, IsDial: r.attempt.IsDial, RoundTrip: roundTrip, Load: getMaxLoad(result.status.Hints)}, sentAt.Add(result.latency))
	default:
		r.node.RecordAnswer()
	}
}

// getMaxLoad accepts nil.
func getMaxLoad(hints *wire.Hints) uint8 {
	if hints == nil || len(hints.Loads) == 0 {
		return 0
	}
	return slices.Max(hints.Loads)
}
