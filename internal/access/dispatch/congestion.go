package dispatch

import (
	"errors"
	"slices"
	"time"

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
	attempt := congestion.Attempt{IsHedge: len(o.outstanding) > 0, IsDial: !chosen.isConnected, WaitDuration: now.Sub(o.startedAt)}
	if timeout := o.call.deadline.Sub(o.startedAt); attempt.WaitDuration >= min(maxLiveNodeWait, timeout/2) {
		attempt.IsUrgent = attempt.WaitDuration >= min(o.dispatcher.options.Congestion.EstimateLateness(now), timeout*2/3)
	}
	if attempt.IsHedge {
		attempt.WaitDuration, attempt.Awaited = now.Sub(o.lastAttemptAt), o.outstanding[len(o.outstanding)-1].congestion
	}
	attempt.IsOptional = attempt.IsHedge || attempt.IsDial && o.attemptCount == 0 && slices.ContainsFunc(o.dispatcher.connections.listServers(), o.isUsable)
	return attempt
}

func (o *operation) isUsable(target *server) bool {
	return o.isConnected(target) && !target.isUnreachable(o.startedAt)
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
		case !o.isCongestionControlled() || chosen.server.congestion.Allows(o.describeAttempt(chosen, now), now):
			return chosen, false
		}
		o.tried, isWithheld = append(o.tried, chosen.server), true
	}
	return candidate{}, true
}

func (o *operation) computeRecheckInterval(now time.Time) time.Duration {
	return min(max(now.Sub(o.startedAt)/recheckDivisor, minRecheckInterval), maxRecheckInterval)
}

// isMerelyLate reports whether queues explain that the outstanding attempts are unanswered.
func (o *operation) isMerelyLate(now time.Time) bool {
	controller, attempt := o.dispatcher.options.Congestion, o.describeAttempt(candidate{isConnected: true}, now)
	return o.isCongestionControlled() && attempt.IsHedge && !attempt.IsUrgent &&
		(attempt.WaitDuration < controller.EstimateLateness(now) || controller.IsStalled(now))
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
	record := congestionRecord{node: chosen.server.congestion, attempt: o.describeAttempt(chosen, now),
		isSample: chosen.isConnected && o.call.class == classRead && len(o.cacheNodes) == 0}
	record.node.RecordAttempt(record.attempt, now)
	return record
}

func (r congestionRecord) recordEnd(result *attemptResult, isLocal bool, sentAt time.Time) {
	switch {
	case r.node == nil || errors.Is(result.transportErr, rpc.ErrTimeout):
	case result.status == nil || isLocal:
		r.node.CancelAttempt(r.attempt)
	case r.isSample && (result.status.Code == wire.CodeOK || result.status.Code == wire.CodeNotFound):
		r.node.RecordSample(sentAt, sentAt.Add(result.latency))
	default:
		r.node.RecordAnswer()
	}
}
