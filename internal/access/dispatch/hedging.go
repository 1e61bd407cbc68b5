package dispatch

import (
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A request is hedged after the timeout of health.Estimate, over the answers of all nodes to requests of its class. A
// slow node therefore does not delay the hedges that avoid it. A health.HedgeBudget for each class bounds their share.

// requestClass groups requests of similar duration.
type requestClass uint8

const (
	classRead requestClass = iota
	classPut
	classLookup
	classList
	classGetChunk
	classPutChunk
	requestClassCount
)

// minHedgeDelays exceed health.MinTimeout by the work of a request, so that its node can hedge to a peer first.
var minHedgeDelays = [requestClassCount]time.Duration{
	classRead:     3 * time.Millisecond,
	classPut:      8 * time.Millisecond,
	classLookup:   3 * time.Millisecond,
	classList:     5 * time.Millisecond,
	classGetChunk: 20 * time.Millisecond,
	classPutChunk: 100 * time.Millisecond,
}

const (
	// minProposalHedgeDelay applies to a put that R7 orders. An early hedge would be a second proposer, and preempt the first.
	minProposalHedgeDelay = 38 * time.Millisecond
	// The estimate for a small request leaves room for minAttemptCount attempts within the timeout.
	minAttemptCount = 4
	// A quiet client has few samples. It allows for quietHopCount round trips between nodes, each as long as its own or maxHopDuration.
	quietHopCount  = 6
	maxHopDuration = 2500 * time.Microsecond
	// pingLeadTime shortens the delay of a quiet client, whose hedge normally waits for a ping too.
	pingLeadTime = time.Millisecond
	// connectAllowance is added to the hedge delay of an attempt that needs a handshake.
	connectAllowance = time.Millisecond
	// hedgeDelayGrowth multiplies the delay before each further hedge.
	hedgeDelayGrowth = 4
	// forbiddenHedgeDelay is how much longer a request waits for a node that reports a queue.
	forbiddenHedgeDelay = 45 * time.Millisecond
	// congestedHedgeDelay replaces it while the bucket's window limits the requests, which a hedge would bypass.
	congestedHedgeDelay = 200 * time.Millisecond
	// preemptingHedgeDelay replaces it for a write while another source is reported silent. The hedge waits for the same two
	// sources, and preempts the first ballot. A mere hint does not suffice, since it may come from a node that loses packets.
	preemptingHedgeDelay = 250 * time.Millisecond
	// refusedHedgeDelay applies after a refusal for overload. It exceeds the time for which the next refusal is delayed.
	refusedHedgeDelay = 2 * time.Second
	// A hedge timer that fires more than maxTimerLateness late shows that this process was stalled.
	maxTimerLateness = 1500 * time.Microsecond
	maxPostponement  = 50 * time.Millisecond
)

// getEstimate returns the estimate that the operation's latency feeds.
func (o *operation) getEstimate() *health.Estimate {
	if len(o.cacheNodes) > 0 {
		return &o.dispatcher.hotEstimates[o.call.class]
	}
	return &o.dispatcher.estimates[o.call.class]
}

// recordLatency takes a sample from an answer that no hedge has overtaken. A handshake has its own allowance, and a
// refusal says something only if it is late. One late answer raises the delay by a bounded factor.
func (o *operation) recordLatency(result *attemptResult, now time.Time) {
	if result.status == nil || !result.isConnected {
		return
	}
	estimate, latency := o.getEstimate(), result.latency-o.call.extraHedgeDelay
	if code := result.status.Code; code == wire.CodeOK || code == wire.CodeNotFound || code == wire.CodeOverloaded && latency > estimate.GetLatency() {
		estimate.AddSample(now, min(latency, hedgeDelayGrowth*o.getHedgeDelay()))
	}
}

// selectHedgeBudget returns the budget that the answer of chosen counts for, or nil if the attempt has a further allowance.
func (o *operation) selectHedgeBudget(chosen candidate) *health.HedgeBudget {
	if o.call.class >= classGetChunk || o.call.isBulk || !chosen.isConnected || len(o.cacheNodes) > 0 {
		return nil
	}
	return &o.dispatcher.hedgeBudgets[o.call.class]
}

func (o *operation) getHedgeDelay() time.Duration {
	d, class := o.dispatcher, o.call.class
	delay := max(d.estimates[class].GetTimeout(), o.getEstimate().GetTimeout())
	if class >= classGetChunk {
		return max(delay, minHedgeDelays[class])
	}
	delay = max(min(max(delay, d.estimates[classRead].GetTimeout()), d.options.Timeout/minAttemptCount), minHedgeDelays[class])
	if roundTrip := d.getRoundTrip(); o.isQuietClient() && roundTrip > 0 {
		hopCount := time.Duration(quietHopCount)
		if len(o.cacheNodes) > 0 || class == classPut {
			hopCount *= 2
		}
		delay = max(delay-pingLeadTime, minHedgeDelays[class]-pingLeadTime+roundTrip*3/2+hopCount*min(roundTrip, maxHopDuration))
	}
	return max(delay, o.call.minHedgeDelay, d.hedgeBudgets[classRead].GetMinDelay(), d.hedgeBudgets[class].GetMinDelay())
}

func (o *operation) scheduleHedge(sent candidate, now time.Time) {
	delay := o.getHedgeDelay() + o.call.extraHedgeDelay
	if o.isLocalChunkWrite(sent.server) {
		delay = max(delay, localChunkHedgeDelay)
	}
	if o.isBodyBehindBacklog(now) {
		delay += pacedHedgeDelay
	}
	if !sent.isConnected {
		delay += connectAllowance
	}
	switch {
	case o.wasRefused:
		o.scheduleAttempt(now.Add(clock.AddJitter(refusedHedgeDelay)), true)
	case o.partition != nil && o.partition.window.isCongested.Load():
		o.scheduleAttempt(now.Add(delay+clock.AddJitter(congestedHedgeDelay)), true)
	case o.call.mayStore() && o.isNeededForQuorum(sent, (*server).isReportedSilent, now) && !o.dispatcher.options.IsBackoffDisabled:
		o.scheduleAttempt(now.Add(delay+clock.AddJitter(preemptingHedgeDelay)), true)
	case (!sent.server.hedgeForbiddenUntil.isBefore(now) || o.isNeededForQuorum(sent, (*server).isHintedUnreachable, now)) && !o.dispatcher.options.IsBackoffDisabled && !o.isHot():
		o.scheduleAttempt(now.Add(delay+clock.AddJitter(forbiddenHedgeDelay)), true)
	case o.isFreeRetryUsed:
		if !sent.isConnected {
			delay = max(delay, slowHandshakeDelay)
		}
		for range len(o.outstanding) - 1 {
			delay = max(delay, min(delay*hedgeDelayGrowth, silenceBeforeRefresh))
		}
		o.scheduleAttempt(now.Add(clock.AddJitter(delay)), true)
	default:
		o.scheduleAttempt(now.Add(delay), false)
		o.isHedgeScheduled = true
	}
}

// isNeededForQuorum reports whether sent is a source without which the reachable ones have no quorum. The node that
// gets a hedge must then wait for it too, and adds to its load.
func (o *operation) isNeededForQuorum(sent candidate, isUnreachable func(*server, time.Time) bool, now time.Time) bool {
	if sent.isForwarded || !sent.isConnected || o.route == nil || o.call.isBulk {
		return false
	}
	var reachable, others routing.Set
	for index, source := range o.route.servers {
		if !isUnreachable(source, now) {
			if reachable |= routing.NewSet(index); source != sent.server {
				others |= routing.NewSet(index)
			}
		}
	}
	return reachable != o.route.config.GetAllSources() && o.route.config.HasQuorum(reachable) && !o.route.config.HasQuorum(others)
}

// postponeLateHedge delays, once, a hedge that became due while this process was stalled. The answer is probably
// unread in its socket, and the hedges of all such requests would prolong the stall.
func (o *operation) postponeLateHedge(now time.Time) (isPostponed bool) {
	lateness := now.Sub(o.nextAttemptAt)
	if lateness <= maxTimerLateness || len(o.outstanding) == 0 || o.isHedgePostponed {
		return false
	}
	o.isHedgePostponed, o.nextAttemptAt = true, now.Add(min(lateness, maxPostponement))
	return true
}
