package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/wire"
)

// Until they are paced, inline bodies share the ordinary connections with requests that are too small to be paced, such as
// those for tokens. These wait behind the bodies, and lose their connections when the pacing starts. This file keeps
// such a delay from failing them.

// maxRenewalCount bounds the new timeouts of a request that has been sent, since its nodes may be silent instead.
const maxRenewalCount = 2

// saturatedLoad is the load hint of a source whose queue is long, or that refuses requests.
const saturatedLoad = 254

// hasLinkDelayedRequests reports whether bodies have held up a client's ordinary connections within the last timeout.
func (d *Dispatcher) hasLinkDelayedRequests(now time.Time) bool {
	upload := d.links[wire.MethodPut]
	return upload != nil && (!upload.backloggedUntil.isBefore(now) || upload.observer.HasSlowResponseWithin(d.options.Timeout))
}

// recordPacedInlineBody records that a paced get or put has crossed the link slowly. Others like it, which are not yet paced,
// have shared the link with it.
func (o *operation) recordPacedInlineBody() {
	if use := o.link; use != nil && use.pacedLimit > 0 && (o.call.method == wire.MethodGet || use.isInlinePut) &&
		time.Since(use.startedAt) > pacedTransitTime {
		o.dispatcher.links[wire.MethodPut].backloggedUntil.store(time.Now().Add(o.dispatcher.options.Timeout))
	}
}

// MayRenewTimeout reports whether a request that has timed out without an answer, after renewalCount renewals, gets another.
func (d *Dispatcher) MayRenewTimeout(renewalCount int) bool {
	return renewalCount < maxRenewalCount && d.hasLinkDelayedRequests(time.Now())
}

// renewDeadline gives the operation a new timeout if its link explains the expiry, and no node has answered with a failure.
func (o *operation) renewDeadline(ctx context.Context) {
	if ctx.Err() == nil && !o.hasNodeFailedRequest && o.dispatcher.MayRenewTimeout(o.renewalCount) {
		o.renewalCount++
		o.call.deadline = o.dispatcher.computeDeadline(ctx)
	}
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
