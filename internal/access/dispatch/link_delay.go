package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Until they are paced, inline bodies share the ordinary connections with requests that are too small to be paced, such as
// those for tokens. These wait behind the bodies, and lose their connections when the pacing starts. This file keeps
// such a delay from failing them.

// maxRenewalCount bounds the new timeouts of a request that has been sent, since its nodes may be silent instead.
const maxRenewalCount = 2

// minLinkQueueDelay is the excess over the round trip from which a ping shows a queue on the link.
const minLinkQueueDelay = 100 * time.Millisecond

// saturatedLoad is the load hint of a source whose queue is long, or that refuses requests.
const saturatedLoad = 254

// hasLinkDelayedRequests reports whether bodies have held up a client's ordinary connections within the last timeout.
// An overloaded node, which leaves connections unread, causes the same symptoms.
func (d *Dispatcher) hasLinkDelayedRequests(now time.Time) bool {
	upload := d.links[wire.MethodPut]
	return upload != nil && !upload.observer.WasRecentlyThrottled() &&
		(!upload.backloggedUntil.isBefore(now) || upload.observer.HasSlowResponseWithin(d.options.Timeout))
}

// recordPacedInlineBody records that a paced get or put has crossed the link slowly. Others like it, which are not yet paced,
// have shared the link with it.
func (o *operation) recordPacedInlineBody() {
	if use := o.link; use != nil && use.pacedLimit > 0 && (o.call.method == wire.MethodGet || use.isInlinePut) &&
		time.Since(use.startedAt) > pacedTransitTime {
		o.dispatcher.links[wire.MethodPut].backloggedUntil.store(time.Now().Add(o.dispatcher.options.Timeout))
		if o.partition != nil {
			o.partition.slowBodyAt.store(time.Now())
		}
	}
}

// probeLinkQueue finds out whether the link or target has delayed a put that has succeeded. The sockets show no queue
// within a proxy, but a ping waits in it too, and a node without load answers that at once however slow its writes are.
func (d *Dispatcher) probeLinkQueue(target *server, sentAt time.Time) {
	transport := d.options.Transport
	if target.getLoad(sentAt) > 0 || !transport.IsConnected(target.address) || d.isProbingLink.Swap(true) {
		return
	}
	transport.Send(target.address, rpc.Request{Method: wire.MethodPing, Timeout: d.options.Timeout}, func(response rpc.Response, err error) {
		if now := time.Now(); err == nil && !response.IsLocal && now.Sub(sentAt) > rpc.GetRoundTrip(transport)+minLinkQueueDelay {
			d.links[wire.MethodPut].backloggedUntil.store(now.Add(d.options.Timeout))
			d.linkSaturatedUntil.store(now.Add(d.options.Timeout))
		}
		d.isProbingLink.Store(false)
	})
}

// isBodyBehindBacklog reports whether the operation has an unpaced body on a link with a backlog, to which a hedge would add.
func (o *operation) isBodyBehindBacklog(now time.Time) bool {
	isUnpacedBody := o.nodeTransit != nil && o.nodeTransit.isSaturated || o.link != nil && o.link.isInlinePut && o.link.pacedLimit == 0
	return isUnpacedBody && !o.dispatcher.linkSaturatedUntil.isBefore(now)
}

// MayRenewTimeout reports whether a request that has timed out without an answer, after renewalCount renewals, gets another.
func (d *Dispatcher) MayRenewTimeout(renewalCount int) bool {
	return renewalCount < maxRenewalCount && d.hasLinkDelayedRequests(time.Now())
}

// renewDeadline gives the operation a new timeout if its link explains the expiry, and no node has answered with a failure.
func (o *operation) renewDeadline(ctx context.Context) {
	if ctx.Err() == nil && !o.hasNodeFailedRequest && (o.dispatcher.MayRenewTimeout(o.renewalCount) || o.isTokenBehindBodies(time.Now())) {
		o.renewalCount++
		o.call.deadline = o.dispatcher.computeDeadline(ctx)
	}
}

// isTokenBehindBodies reports whether the operation requests a token while paced bodies of its partition keep succeeding.
// Its sources are then not silent, so maxRenewalCount does not apply.
func (o *operation) isTokenBehindBodies(now time.Time) bool {
	return o.call.method == wire.MethodToken && o.partition != nil && now.Sub(o.call.createdAt) < maxPacedDuration &&
		!o.partition.slowBodyAt.isBefore(now.Add(-o.dispatcher.options.Timeout))
}

// renewWindowDeadline reports whether the operation, whose wait for a slot has timed out, has a new timeout.
func (o *operation) renewWindowDeadline(ctx context.Context) bool {
	switch now := time.Now(); {
	case o.partition.window.isSilent():
		o.renewDeadline(ctx)
	case o.isWindowLimitedByLink(now):
		o.call.deadline = o.dispatcher.computeDeadline(ctx)
	}
	// A forwarded request stops waiting before its deadline.
	return o.call.config == nil && ctx.Err() == nil && time.Now().Before(o.call.deadline)
}

// isWindowLimitedByLink reports whether the client's own link, and not the sources, has kept the operation waiting for a slot.
func (o *operation) isWindowLimitedByLink(now time.Time) bool {
	upload := o.dispatcher.links[wire.MethodPut]
	if upload == nil || now.Sub(o.call.createdAt) > maxPacedDuration ||
		slices.ContainsFunc(o.route.servers, func(source *server) bool { return source.getLoad(now) >= saturatedLoad }) {
		return false
	}
	return o.dispatcher.hasLinkDelayedRequests(now) || upload.isPacing() || upload.smallPuts.isPacing() || upload.opposite.isPacing()
}

func (l *linkState) isPacing() bool { return l.chunkLimit.Load() > 0 && l.inFlightCount.Load() > 0 }
