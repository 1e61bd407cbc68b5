package dispatch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Concurrent chunks and their hedges share the client's link, so on a slow one all of them miss their timeout. A chunk that
// is late on a busy link therefore makes the link slow. Only as many chunks as it completes in pacedTransitTime then travel
// at a time, and neither their timeout nor their hedge delay runs while they are in transit. See journal/designs/slow-links.md.

const (
	// A chunk whose transit falls between two samples has reached 2.5 MiB/s or more, and so ends the slow state.
	linkSampleInterval = 100 * time.Millisecond
	// A link becomes slow if a chunk waits for lateChunkDelay, and the link completes under two chunks, or under half of
	// those in flight, per pacedTransitTime.
	lateChunkDelay   = 1500 * time.Millisecond
	pacedTransitTime = 500 * time.Millisecond
	// linkSlotCount is divided among the paced chunks.
	linkSlotCount = 1 << 20
	// maxTransitTime is how long a server waits for the rest of a request, which allows links down to 35 KB/s.
	maxTransitTime = 30 * time.Second
	// maxPacedDuration bounds all attempts of a chunk on a slow link.
	maxPacedDuration = 3 * maxTransitTime
	pacedHedgeDelay  = time.Second
	// An inline put counts as a chunk from minPacedBodySize. A smaller one and its hedges cross the slowest link in 1.5 s.
	// Smaller puts are paced once their bodies in flight total that size.
	minPacedBodySize = 16 << 10
)

// linkState describes one direction of a client's link.
type linkState struct {
	observer                      rpc.BulkObserver
	isUpload                      bool
	opposite                      *linkState
	smallPuts                     *smallPutLink // Set for the upload direction.
	chunkLimit                    atomic.Int64  // 0 unless the link is slow.
	inFlightCount, completedCount atomic.Int64
	slots                         *semaphore.Weighted
	bulkDropCount                 *atomic.Int64 // Calls of DropBulkConnections, for either direction.

	backloggedUntil *atomicTime // One timeout after inline puts last held up an ordinary connection.

	dropMutex sync.Mutex
	droppedAt time.Time // When slow responses were last dropped, which affects every read then in flight.
}

// smallPutLink paces the puts below minPacedBodySize apart from chunks, so that they neither wait for a chunk's slot nor
// count as a completed chunk.
type smallPutLink struct {
	linkState
	byteCount atomic.Int64 // Of the bodies of those that have not ended.
}

// recordSmallPut adds direction, 1 or -1, times the body of c to the bytes in flight, and reports whether they need pacing.
func (d *Dispatcher) recordSmallPut(c *call, direction int) (needsPacing bool) {
	return c.method == wire.MethodPut && d.links != nil && len(c.body) > 0 && len(c.body) < minPacedBodySize &&
		d.links[c.method].smallPuts.byteCount.Add(int64(direction*len(c.body))) >= minPacedBodySize
}

// createLinks returns the links by the method of their chunks. A node has none, because its chunks belong to many clients.
func createLinks(options *Options) map[rpc.Method]*linkState {
	observer, isObserver := options.Transport.(rpc.BulkObserver)
	if !isObserver || options.LocalAddress != "" {
		return nil
	}
	download := &linkState{observer: observer, bulkDropCount: new(atomic.Int64), slots: semaphore.NewWeighted(linkSlotCount)}
	upload := &linkState{observer: observer, isUpload: true, bulkDropCount: download.bulkDropCount, backloggedUntil: new(atomicTime),
		slots: semaphore.NewWeighted(linkSlotCount)}
	download.opposite, upload.opposite = upload, download
	upload.smallPuts = &smallPutLink{linkState: linkState{observer: observer, isUpload: true, opposite: download, backloggedUntil: upload.backloggedUntil,
		bulkDropCount: download.bulkDropCount, slots: semaphore.NewWeighted(linkSlotCount)}}
	return map[rpc.Method]*linkState{
		wire.MethodPutChunk: upload, wire.MethodPut: upload,
		wire.MethodGetChunk: download, wire.MethodList: download, wire.MethodGet: download,
	}
}

// linkUse is one operation's observation of its link.
type linkUse struct {
	*linkState
	pacedLimit           int64 // The chunkLimit for which the operation holds its share of the slots, or 0.
	startedAt, sampledAt time.Time
	backlogSeenAt        time.Time // When a small put first found a lasting backlog.
	isBacklogConfirmed   bool      // A response or heartbeat has arrived since then, as none does in an outage.
	startCount           int64
	isInlinePut          bool
	busyDuration         time.Duration
	knownDropCount       int64
	carrier              *server // Of the attempt that keeps the link; see duplicate_transfers.go.
	isReconnecting       bool    // The link has carried nothing in this direction since a drop.
}

// beginLinkUse returns nil unless c is a bulk transfer or an inline put of a client that may need pacing.
func (d *Dispatcher) beginLinkUse(c *call, now time.Time) *linkUse {
	if !c.isBulk && !c.isAmongSmallPuts && len(c.body) < minPacedBodySize || d.links[c.method] == nil {
		return nil
	}
	link := d.links[c.method]
	if c.isAmongSmallPuts {
		link = &link.smallPuts.linkState
	}
	link.inFlightCount.Add(1)
	return &linkUse{linkState: link, startedAt: now, sampledAt: now, startCount: link.completedCount.Load(),
		isInlinePut: c.method == wire.MethodPut, knownDropCount: link.bulkDropCount.Load()}
}

// lowerChunkLimit lowers the limit to what the link has completed since startedAt, unless the link keeps up with its chunks.
func (u *linkUse) lowerChunkLimit(now time.Time) {
	completedCount := u.completedCount.Load() - u.startCount
	limit := min(max(completedCount*int64(pacedTransitTime)/int64(now.Sub(u.startedAt)), 1), linkSlotCount)
	if (limit == 1 || u.inFlightCount.Load() > 2*limit) && (u.pacedLimit == 0 || 2*limit < u.pacedLimit) && u.chunkLimit.CompareAndSwap(u.pacedLimit, limit) {
		u.bulkDropCount.Add(1)
		u.observer.DropBulkConnections()
	}
}

// observeLink adapts the operation's deadline and hedge to its link, and returns the time. It waits for its turn on a slow link.
func (o *operation) observeLink(ctx context.Context, now time.Time) time.Time {
	use := o.link
	if dropCount := use.bulkDropCount.Load(); dropCount != use.knownDropCount && o.call.isBulk { // The pacing of the other direction drops this attempt too.
		use.knownDropCount, use.startCount, use.startedAt, use.busyDuration = dropCount, use.completedCount.Load(), use.sampledAt, 0
		o.call.deadline, use.isReconnecting = o.dispatcher.computeDeadline(ctx), true
	}
	isExpired := !now.Before(o.call.deadline)
	if elapsed := now.Sub(use.sampledAt); ctx.Err() == nil && (elapsed >= linkSampleInterval || isExpired) {
		use.sampledAt = now
		sharesBulkLink := o.call.isBulk || !o.call.isAmongSmallPuts
		if !use.backlogSeenAt.IsZero() && !use.isBacklogConfirmed && use.observer.HasInputWithin(now.Sub(use.backlogSeenAt)) {
			use.isBacklogConfirmed = true
			use.backloggedUntil.store(now.Add(o.dispatcher.options.Timeout))
		}
		if age := now.Sub(use.startedAt); sharesBulkLink && use.observer.IsTransferring(use.isUpload) || !o.call.isBulk && use.observer.IsSendingRequests() {
			use.isReconnecting, use.busyDuration = false, use.busyDuration+elapsed
			isMostlyBusy := use.busyDuration > max(age/2, elapsed) // One sample may also meet a backlog on a fast link.
			if !sharesBulkLink && isMostlyBusy && use.backlogSeenAt.IsZero() {
				use.backlogSeenAt = now
			}
			if !o.call.isBulk && (sharesBulkLink || isMostlyBusy && use.isBacklogConfirmed) && use.observer.IsSendingRequests() {
				use.backloggedUntil.store(now.Add(o.dispatcher.options.Timeout))
			}
			if (isExpired || age >= lateChunkDelay) && use.busyDuration > age/2 && (sharesBulkLink || use.isBacklogConfirmed) {
				use.lowerChunkLimit(now)
			}
			if use.pacedLimit > 0 && len(o.outstanding) > 0 && age < maxPacedDuration {
				o.call.deadline, o.nextAttemptAt = o.dispatcher.computeDeadline(ctx), now.Add(pacedHedgeDelay)
				o.dropDuplicateTransfers()
			}
		} else if use.isReconnecting { // The time of the new handshakes does not show that the link is idle.
			use.startedAt = now
		}
		if now.Sub(use.startedAt) < maxPacedDuration && o.isBehindOppositeTransfer() {
			o.call.deadline = o.dispatcher.computeDeadline(ctx)
		}
	}
	if limit := use.chunkLimit.Load(); limit == 0 || limit >= use.pacedLimit && use.pacedLimit > 0 {
		return now
	}
	return o.waitForLink(ctx)
}

// isBehindOppositeTransfer reports whether an attempt shares its connection with a chunk in transit in the other direction,
// which is slow. The request of a download, or the acknowledgement of an upload, then waits for that chunk.
func (o *operation) isBehindOppositeTransfer() bool {
	opposite := o.link.opposite
	return o.call.isBulk && opposite.chunkLimit.Load() > 0 && slices.ContainsFunc(o.outstanding, func(target *server) bool {
		return opposite.observer.IsTransferringWith(target.address, opposite.isUpload)
	})
}

// waitForLink restarts the operation once it is its turn, and returns that time.
func (o *operation) waitForLink(ctx context.Context) time.Time {
	link, mayHaveExecuted := o.link.linkState, o.mayHaveExecuted || len(o.outstanding) > 0
	if !o.call.isBulk && len(o.outstanding) > 0 {
		link.backloggedUntil.store(time.Now().Add(o.dispatcher.options.Timeout))
		link.observer.DropSlowRequests()
	}
	o.call.isBulk = true
	for len(o.outstanding) > 0 && ctx.Err() == nil { // These attempts were dropped, which is no failure of their nodes.
		if result := o.waitForResult(ctx, maxTransitTime); result != nil {
			if o.link.isInlinePut && result.status != nil && result.status.Code == wire.CodeOK {
				o.results <- result // A repeated put could no longer learn its outcome once the key has changed again.
				o.call.deadline = o.dispatcher.computeDeadline(ctx)
				return time.Now()
			}
			o.removeOutstanding(result)
		}
	}
	o.link.leaveLink()
	limit := link.acquireSlots(ctx)
	now := time.Now()
	o.link = o.dispatcher.beginLinkUse(o.call, now)
	if o.link.pacedLimit = limit; limit > 0 {
		o.call.extraHedgeDelay = pacedHedgeDelay
	}
	o.call.createdAt, o.call.deadline, o.retryState = now, o.dispatcher.computeDeadline(ctx), retryState{firstAttemptAt: now, mayHaveExecuted: mayHaveExecuted}
	o.scheduleAttempt(now, false)
	return now
}

// acquireSlots returns the chunkLimit for which it has acquired a share, or 0 once the link is no longer slow or ctx has ended.
func (l *linkState) acquireSlots(ctx context.Context) (limit int64) {
	for limit = l.chunkLimit.Load(); limit > 0 && l.slots.Acquire(ctx, linkSlotCount/limit) == nil; limit = l.chunkLimit.Load() {
		if l.chunkLimit.Load() == limit {
			return limit
		}
		l.slots.Release(linkSlotCount / limit)
	}
	return 0
}

func (u *linkUse) leaveLink() {
	if u.inFlightCount.Add(-1); u.pacedLimit > 0 {
		u.slots.Release(linkSlotCount / u.pacedLimit)
	}
}

// dropSlowResponses reports whether a slow link explains the timeout of a client's read that is not bulk.
func (o *operation) dropSlowResponses() (isLinkSlow bool) {
	link := o.dispatcher.links[o.call.method]
	if get, isGet := o.call.message.(*wire.GetRequest); link == nil || link.isUpload || o.call.isBulk || isGet && get.IsHeadOnly {
		return false
	}
	link.dropMutex.Lock()
	defer link.dropMutex.Unlock()
	if link.observer.DropSlowResponses() {
		link.droppedAt = time.Now()
	}
	return !link.droppedAt.Before(o.call.createdAt)
}

// restartAsBulk repeats such a read as a paced transfer, and returns the time.
func (o *operation) restartAsBulk(ctx context.Context, now time.Time) time.Time {
	o.leaveWindow(&wire.Status{Code: wire.CodeUnavailable}) // waitForLink forgets the slot.
	o.call.isBulk = true
	o.link = o.dispatcher.beginLinkUse(o.call, now)
	o.link.chunkLimit.CompareAndSwap(0, 1)
	return o.waitForLink(ctx)
}

// getTransitAllowance returns what an attempt's timeout exceeds the operation's by. u may be nil.
func (u *linkUse) getTransitAllowance() time.Duration {
	if u != nil && u.pacedLimit > 0 {
		return maxTransitTime
	}
	return 0
}

// endUse frees the slots. A link is no longer slow once a chunk's transit was short, however long its server took, or once
// a chunk has failed, as all do in an outage. A short transit of an inline put proves less, and doubles the limit. u may be nil.
func (u *linkUse) endUse(ctx context.Context, byteCount int, isFailed bool) {
	if u == nil {
		return
	}
	if !isFailed {
		u.completedCount.Add(1)
	}
	if u.pacedLimit > 0 && (isFailed && ctx.Err() == nil || byteCount > object.MaxInlineSize && u.busyDuration == 0) {
		u.chunkLimit.Store(0)
	} else if u.pacedLimit > 0 && u.isInlinePut && !isFailed && u.busyDuration == 0 {
		u.chunkLimit.CompareAndSwap(u.pacedLimit, min(2*u.pacedLimit, linkSlotCount)%linkSlotCount)
	}
	u.leaveLink()
}
