package dispatch

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// Concurrent chunks and their hedges share the client's link, so on a slow one all of them miss their timeout. A chunk that
// is late on a busy link therefore makes the link slow. Chunks then travel one at a time, and neither their timeout nor
// their hedge delay runs while they are in transit. See journal/slow-links.md.

const (
	// A chunk whose transit falls between two samples has reached 10 MiB/s, and so ends the slow state.
	linkSampleInterval = 100 * time.Millisecond
	// A link becomes slow if it completes less than slowLinkRate bytes a second while a chunk waits for lateChunkDelay.
	lateChunkDelay = 1500 * time.Millisecond
	slowLinkRate   = 4 << 20
	// maxTransitTime is how long a server waits for the rest of a request, which allows links down to 35 KB/s.
	maxTransitTime = 30 * time.Second
	// maxPacedDuration bounds all attempts of a chunk on a slow link.
	maxPacedDuration = 3 * maxTransitTime
	pacedHedgeDelay  = time.Second
)

// linkState describes one direction of a client's link.
type linkState struct {
	observer       rpc.BulkObserver
	isUpload       bool
	isSlow         atomic.Bool
	completedBytes atomic.Int64
	slot           chan struct{} // Holds an element while a chunk is paced.
}

// createLinks returns the links by the method of their chunks. A node has none, because its chunks belong to many clients.
func createLinks(options *Options) map[rpc.Method]*linkState {
	observer, isObserver := options.Transport.(rpc.BulkObserver)
	if !isObserver || options.LocalAddress != "" {
		return nil
	}
	return map[rpc.Method]*linkState{
		wire.MethodPutChunk: {observer: observer, isUpload: true, slot: make(chan struct{}, 1)},
		wire.MethodGetChunk: {observer: observer, slot: make(chan struct{}, 1)},
	}
}

// linkUse is one operation's observation of its link.
type linkUse struct {
	*linkState
	isPaced              bool // The operation holds the slot.
	startedAt, sampledAt time.Time
	startBytes           int64
	busyDuration         time.Duration
}

// beginLinkUse returns nil unless c transfers a chunk of a client.
func (d *Dispatcher) beginLinkUse(c *call, now time.Time) *linkUse {
	if !c.isBulk || d.links[c.method] == nil {
		return nil
	}
	link := d.links[c.method]
	return &linkUse{linkState: link, startedAt: now, sampledAt: now, startBytes: link.completedBytes.Load()}
}

// isBelowSlowRate reports whether the link has been slower than slowLinkRate since startedAt.
func (u *linkUse) isBelowSlowRate(now time.Time) bool {
	return float64(u.completedBytes.Load()-u.startBytes) < slowLinkRate*now.Sub(u.startedAt).Seconds()
}

// observeLink adapts the operation's deadline and hedge to its link, and returns the time. It waits for the slot of a slow link.
func (o *operation) observeLink(ctx context.Context, now time.Time) time.Time {
	use, isExpired := o.link, !now.Before(o.call.deadline)
	if elapsed := now.Sub(use.sampledAt); ctx.Err() == nil && (elapsed >= linkSampleInterval || isExpired) {
		use.sampledAt = now
		isBusy := use.observer.IsTransferring(use.isUpload)
		if isBusy {
			use.busyDuration += elapsed
		}
		switch {
		case !isBusy:
		case !use.isPaced:
			age := now.Sub(use.startedAt)
			if (isExpired || age >= lateChunkDelay) && use.busyDuration > age/2 && use.isBelowSlowRate(now) && !use.isSlow.Swap(true) {
				use.observer.DropBulkConnections()
			}
		case len(o.outstanding) > 0 && now.Sub(use.startedAt) < maxPacedDuration:
			o.call.deadline, o.nextAttemptAt = o.dispatcher.computeDeadline(ctx), now.Add(pacedHedgeDelay)
		}
	}
	if use.isPaced || !use.isSlow.Load() {
		return now
	}
	return o.waitForLink(ctx)
}

// waitForLink restarts the operation once it is its turn, and returns that time.
func (o *operation) waitForLink(ctx context.Context) time.Time {
	use := o.link
	for len(o.outstanding) > 0 && ctx.Err() == nil { // These attempts were dropped, which is no failure of their nodes.
		if result := o.waitForResult(ctx, maxTransitTime); result != nil {
			o.removeOutstanding(result)
		}
	}
	select {
	case use.slot <- struct{}{}:
	case <-ctx.Done():
		return time.Now()
	}
	now := time.Now()
	o.link = o.dispatcher.beginLinkUse(o.call, now)
	if o.link.isPaced = use.isSlow.Load(); o.link.isPaced {
		o.call.extraHedgeDelay = pacedHedgeDelay
	} else {
		<-use.slot
	}
	o.call.createdAt, o.call.deadline, o.retryState = now, o.dispatcher.computeDeadline(ctx), retryState{firstAttemptAt: now}
	o.scheduleAttempt(now, false)
	return now
}

// getTransitAllowance returns what an attempt's timeout exceeds the operation's by. u may be nil.
func (u *linkUse) getTransitAllowance() time.Duration {
	if u != nil && u.isPaced {
		return maxTransitTime
	}
	return 0
}

// endUse frees the slot. A link is no longer slow once a chunk's transit was short, however long its server took, or once
// a chunk has failed, as all do in an outage. u may be nil.
func (u *linkUse) endUse(ctx context.Context, byteCount int, isFailed bool) {
	if u == nil {
		return
	}
	if !isFailed {
		u.completedBytes.Add(int64(byteCount))
	}
	if u.isPaced {
		if isFailed && ctx.Err() == nil || byteCount == object.ChunkSize && u.busyDuration == 0 {
			u.isSlow.Store(false)
		}
		<-u.slot
	}
}
