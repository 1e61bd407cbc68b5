package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A node that is slow but alive hedges towards the sources by itself, so a hedge through another one only adds load. A
// hedge that needs a handshake adds the most. This file holds such hedges back until the awaited node is silent.

const (
	// pingAllowance plus two round trips is how long a node may take to answer a ping.
	pingAllowance = 1500 * time.Microsecond
	// A hedge that dials waits for dialRoundTripCount further round trips, up to maxDialSilence. Otherwise each short
	// stall of a node makes its clients dial.
	dialRoundTripCount = 3
	maxDialSilence     = 6 * time.Millisecond
	// longSilence is added for a second hedge, and for a quiet client's second dial within hedgeDialInterval.
	longSilence       = 200 * time.Millisecond
	hedgeDialInterval = 10 * time.Second
	// handshakeSilence replaces it during a handshake. Clients that start together would otherwise all dial twice.
	handshakeSilence = 120 * time.Millisecond
	// maxLiveNodeWait is how long a request waits at a node that is alive. It covers a server's queue of handshakes.
	maxLiveNodeWait = 1200 * time.Millisecond
	// pingBackoffFactor spaces the pings of one request. A quiet client's are also quietPingInterval apart, since each
	// costs a saturated node nearly as much as a read.
	pingBackoffFactor = 3
	quietPingInterval = 30 * time.Millisecond
	// disconnectDelay is how long a quiet client keeps a silent connection after another node has answered instead.
	disconnectDelay = 150 * time.Millisecond
)

// computeStartTime returns the earliest time for an attempt at chosen. It may send a ping.
func (o *operation) computeStartTime(chosen candidate, now time.Time) time.Time {
	d, isDial := o.dispatcher, !chosen.isConnected && o.isQuietClient()
	switch {
	case isDial && d.dialBudget.IsBusy(now):
		return now.Add(slowHandshakeDelay)
	case len(o.outstanding) == 0 || !isDial && !o.awaitsForwarder && !o.isHot():
		return now
	}
	silence := pingAllowance + 2*d.getRoundTrip()
	if isDial {
		silence += min(dialRoundTripCount*d.getRoundTrip(), maxDialSilence)
	}
	if len(o.outstanding) > 1 || isDial && !d.nextHedgeDialAt.isBefore(now) {
		silence += longSilence * time.Duration(len(o.outstanding))
	}
	startAt := o.computeSilenceTime(silence, now)
	maxWait := maxLiveNodeWait
	if chosen.isConnected && !o.isHot() {
		maxWait = max(forbiddenHedgeDelay, hedgeDelayGrowth*o.getHedgeDelay()) // The forwarder's own link may be slow.
	}
	if latest := o.lastAttemptAt.Add(min(maxWait, o.computeStallDelay(now))); startAt.After(latest) {
		startAt = latest
	}
	if isDial && !startAt.After(now) {
		d.nextHedgeDialAt.store(now.Add(hedgeDialInterval))
	} else if dialAge := hedgeDialInterval - d.nextHedgeDialAt.load().Sub(now); isDial && dialAge < longSilence {
		return now.Add(min(startAt.Sub(now), max(dialAge, 0)+pingAllowance)) // Another operation's dial may complete soon.
	}
	return startAt
}

// computeStallDelay returns how long after its last attempt the operation is stalled. The awaited nodes may then be alive
// but partitioned from the quorum, so their liveness holds back neither a hedge nor a dial. All attempts of a call share
// one such wait, because a zone has too many nodes for one each. A sign of overload rules out a stall.
func (o *operation) computeStallDelay(now time.Time) time.Duration {
	if o.call.createdAt.IsZero() || len(o.outstanding) == 0 || o.dispatcher.dialBudget.IsOverloaded(now) || o.hasQueuedHandshake() {
		return math.MaxInt64
	}
	startedAt := o.call.createdAt.Add(o.windowWait)
	stalledAt := startedAt.Add(min(maxLiveNodeWait, o.call.deadline.Sub(startedAt)/2))
	if !slices.Contains(o.outstanding, o.lastServer) {
		return max(stalledAt.Sub(o.lastAttemptAt), 0)
	}
	return max(stalledAt.Sub(o.lastAttemptAt), longSilence)
}

func (o *operation) hasQueuedHandshake() bool {
	observer, canObserve := o.dispatcher.options.Transport.(rpc.HandshakeObserver)
	return canObserve && slices.ContainsFunc(o.outstanding, func(awaited *server) bool { return observer.IsHandshakeQueued(awaited.address) })
}

// isHot reports whether the operation goes to cache nodes, or belongs to the rounds of one.
func (o *operation) isHot() bool {
	return len(o.cacheNodes) > 0 || o.call.method == wire.MethodGetHotBatch || o.partition.findRoundSchedule(o.lastAttemptAt) != nil
}

// computeSilenceTime returns when every awaited node will have been silent for the duration silence, unless it answers.
func (o *operation) computeSilenceTime(silence time.Duration, now time.Time) time.Time {
	if o.hasQueuedHandshake() {
		return now.Add(slowHandshakeDelay)
	}
	pingInterval := o.getHedgeDelay()
	if o.isQuietClient() {
		pingInterval = max(pingInterval, quietPingInterval)
	}
	for _, awaited := range o.outstanding {
		answeredAt := awaited.getAnswerTime()
		checkAt := answeredAt.Add(max(pingInterval, pingBackoffFactor*answeredAt.Sub(o.firstAttemptAt)))
		if answeredAt.After(o.firstAttemptAt) && checkAt.After(now) {
			return checkAt
		}
	}
	awaited := o.outstanding[len(o.outstanding)-1]
	if !o.isConnected(awaited) {
		return o.lastAttemptAt.Add(o.getHedgeDelay() + max(silence, handshakeSilence))
	}
	pingedAt := awaited.pingedAt.load()
	if !pingedAt.After(awaited.getAnswerTime()) || now.Sub(pingedAt) > maxLiveNodeWait {
		pingedAt, o.isHedgePostponed = now, false
		o.sendPing(awaited, now)
	}
	return now.Add(silence - now.Sub(pingedAt))
}

func (o *operation) sendPing(target *server, now time.Time) {
	target.pingedAt.store(now)
	attempt := Attempt{Address: target.address, Bucket: o.call.bucketName, IsHedge: true, StartedAt: now}
	o.dispatcher.sendSingleAttempt(attempt, rpc.Request{Method: wire.MethodPing, Timeout: maxLiveNodeWait}, nil, func(err error) {
		if wire.GetCode(err) != wire.CodeUnavailable {
			target.aliveUntil.store(time.Now().Add(aliveLifetime))
		}
	})
}

// refundDials follows an answer. The limits on dials protect an overloaded cluster, which a prompt answer rules out. Otherwise
// the false alarms of a contended network would leave the client no dial for a node that is silent.
func (o *operation) refundDials(now time.Time) {
	if d := o.dispatcher; len(o.dialed) > 0 && now.Sub(o.firstAttemptAt) < longSilence && !d.dialBudget.IsOverloaded(now) {
		d.nextHedgeDialAt.update(false, now)
		d.dialBudget.RefundHedges()
	}
}

// recordOvertaken avoids a node that a hedge has overtaken. A quiet client also disconnects if the node stays silent.
// A node skips the requests of closed connections, so thousands of obsolete ones do not overload it when it resumes.
func (o *operation) recordOvertaken(overtaken *server, now time.Time) {
	overtaken.avoidedUntil.store(now.Add(avoidanceDuration))
	if disconnector, isSupported := o.dispatcher.options.Transport.(rpc.Disconnector); isSupported && o.isQuietClient() && !o.call.isBulk {
		sentAt := o.firstAttemptAt
		time.AfterFunc(disconnectDelay, func() {
			if overtaken.getAnswerTime().Before(sentAt) {
				disconnector.Disconnect(overtaken.address)
			}
		})
	}
}

func (s *server) getAnswerTime() time.Time { return s.aliveUntil.load().Add(-aliveLifetime) }

// getRoundTrip returns 0 if the transport has not measured it.
func (d *Dispatcher) getRoundTrip() time.Duration { return rpc.GetRoundTrip(d.options.Transport) }
