package dispatch

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A node does not pace its chunks, which belong to many clients. If a chunk and its hedges time out while chunks are in
// transit, no source is faster, so the link is saturated. Timeouts then follow the transit, and hedges are withheld,
// except for probes. A hedge that is much faster than the attempt before it ends that state.

// saturationLifetime is how long the link counts as saturated after the last timeout that it has caused.
const saturationLifetime = 30 * time.Second

// hedgeProbeInterval is the least time between two hedges of a node whose link is saturated. The interval grows with the
// age of the hedged chunk, so that probes do not fill a very slow link.
const hedgeProbeInterval = 2 * time.Second

// nodeChunkTransit is a node's observation of its link during the transfer of one chunk.
type nodeChunkTransit struct {
	observer        rpc.TransferObserver
	sampledAt       time.Time
	busyDuration    time.Duration // Within the current timeout.
	maxDuration     time.Duration // Of the whole transfer.
	isSaturated     bool
	isHedgeWithheld bool
}

// beginNodeChunkTransit returns nil unless c is a node's own transfer of a chunk. A client repeats a forwarded one itself.
func (d *Dispatcher) beginNodeChunkTransit(c *call, now time.Time) *nodeChunkTransit {
	if d.links != nil || c.isForwarded || c.method != wire.MethodGetChunk && c.method != wire.MethodPutChunk {
		return nil
	}
	observer, isObserver := d.options.Transport.(rpc.TransferObserver)
	if !isObserver {
		return nil
	}
	transit := &nodeChunkTransit{observer: observer, sampledAt: now, maxDuration: maxTransitTime, isSaturated: !d.linkSaturatedUntil.isBefore(now)}
	if c.method == wire.MethodGetChunk { // Its response may wait behind those of all attempts from before the saturation.
		transit.maxDuration = maxPacedDuration
	}
	return transit
}

// getAllowance returns what an attempt's timeout exceeds the operation's by. t may be nil.
func (t *nodeChunkTransit) getAllowance() time.Duration {
	if t != nil && t.isSaturated {
		return t.maxDuration
	}
	return 0
}

// observeNodeLink adapts the deadline and the hedge of a node's chunk to its link.
func (o *operation) observeNodeLink(ctx context.Context, now time.Time) {
	transit, isExpired := o.nodeTransit, !now.Before(o.call.deadline)
	elapsed := now.Sub(transit.sampledAt)
	if elapsed < linkSampleInterval && !isExpired || ctx.Err() != nil {
		return
	}
	transit.sampledAt = now
	isTransferring := func(target *server) bool { // A request or acknowledgement also waits behind chunks of the other direction.
		return transit.observer.IsTransferringWith(target.address, true) || transit.observer.IsTransferringWith(target.address, false)
	}
	isInTransit := slices.ContainsFunc(o.outstanding, isTransferring)
	if age := now.Sub(o.call.createdAt); age >= transit.maxDuration || age >= maxTransitTime && !isInTransit && transit.busyDuration == 0 {
		return
	}
	isBusy := o.route != nil && slices.ContainsFunc(o.route.servers, isTransferring)
	if isBusy {
		transit.busyDuration += elapsed
	}
	if transit.isSaturated && isInTransit {
		o.scheduleSaturatedHedge(now)
	}
	isMostlyBusy := isBusy && transit.busyDuration > o.dispatcher.options.Timeout/2
	// On a link that is known to be saturated, the sources' replication of the chunk may take most of the time.
	isKnownSaturated := transit.isSaturated || !o.dispatcher.linkSaturatedUntil.isBefore(now)
	if isDelayedByLink := isMostlyBusy || isKnownSaturated && transit.busyDuration > 0; !isExpired || !isDelayedByLink {
		return
	}
	if !transit.isSaturated || !o.dispatcher.linkSaturatedUntil.isBefore(now) { // An older chunk does not undo recordHedgeSuccess.
		o.dispatcher.linkSaturatedUntil.store(now.Add(saturationLifetime))
	}
	o.call.deadline, transit.busyDuration, transit.isSaturated = o.dispatcher.computeDeadline(ctx), 0, true
}

// scheduleSaturatedHedge postpones the hedge of a chunk in transit, unless the saturation has ended or a probe is due.
func (o *operation) scheduleSaturatedHedge(now time.Time) {
	d, transit := o.dispatcher, o.nodeTransit
	wasWithheld := transit.isHedgeWithheld
	transit.isHedgeWithheld = false
	isUnused := func(target *server) bool { return !slices.Contains(o.outstanding, target) }
	switch {
	case d.linkSaturatedUntil.isBefore(now):
		if wasWithheld {
			o.nextAttemptAt = now
		}
	case now.Sub(o.lastAttemptAt) >= pacedTransitTime && d.nextHedgeProbeAt.isBefore(now) && o.route != nil && slices.ContainsFunc(o.route.servers, isUnused):
		d.nextHedgeProbeAt.store(now.Add(max(hedgeProbeInterval, now.Sub(o.call.createdAt)/2)))
		o.nextAttemptAt = now
	default:
		o.nextAttemptAt, transit.isHedgeWithheld = now.Add(pacedHedgeDelay), true
	}
}

// recordHedgeSuccess is called when the last attempt has overtaken another. It allows the next probe at once, and ends the
// saturation if that attempt's source is much faster.
func (o *operation) recordHedgeSuccess(now time.Time) {
	const minSpeedup = 4
	if o.nodeTransit == nil {
		return
	}
	o.dispatcher.nextHedgeProbeAt.store(now)
	if o.nodeTransit.isSaturated && now.Sub(o.lastAttemptAt) < min(now.Sub(o.call.createdAt)/minSpeedup, pacedTransitTime) {
		o.dispatcher.linkSaturatedUntil.store(o.call.createdAt)
	}
}
