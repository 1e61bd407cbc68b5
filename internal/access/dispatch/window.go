package dispatch

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A request that a saturated node refuses costs it as many packets as one that it serves, so the excess must stay with
// the sender. This file limits the reads and token requests that a dispatcher has in flight to one bucket. Like TCP's
// congestion window, it is independent of the retry policy. See journal/designs/admission-policy.md.

const (
	// defaultQueueingAllowance is far above a server's own target delay, because a small window also prevents batching.
	defaultQueueingAllowance = 200 * time.Millisecond
	// The lowest latency is forgotten at 1/divisor seconds per second: slowly while the sources report load, and
	// otherwise fast, because the path has then become longer.
	loadedDriftDivisor = 1000
	idleDriftDivisor   = 16
	// The limit applies once at least minCongestedCount operations are in flight, and none has met the target for
	// congestionDelay plus the target.
	congestionDelay   = 80 * time.Millisecond
	minCongestedCount = 4
	// The limit also grows by additiveIncrease per round trip. A dispatcher whose base latency is lower than that of the
	// others would otherwise yield its whole share to them.
	additiveIncrease = 2
	// forcedStartInterval is the longest time without a start, so that operations that hang do not block the bucket.
	forcedStartInterval = 500 * time.Millisecond
	// Waiting operations start in order of arrival, but newest first while one has waited for burstDuration.
	burstDuration = 700 * time.Millisecond
	// An operation with a long timeout may queue for 1/longQueueingDivisor of it, in the window and again at a node.
	longQueueingDivisor = 3
	// maxForwardedWait is how long a forwarded request waits once the sources have answered late for burstDuration. Its client
	// would otherwise dial them.
	maxForwardedWait = 5 * time.Millisecond
)

// windowLimit decides how many operations may be in flight. The zero value has no limit.
type windowLimit struct {
	inFlightCount int
	limit         float64 // 0 unless the bucket is congested.
	baseLatency   time.Duration
	allowance     time.Duration
	sampledAt     time.Time
	timelyAt      time.Time // When an operation last met the target, or few were in flight.
	congestedAt   time.Time
	refusedAt     time.Time
	startedAt     time.Time
	limitedAt     time.Time // When an operation last had to wait.
	// Operations that were in flight at the last forced start no longer count once a later one has met the target.
	lastNumber, forcedNumber, overtakingNumber uint64
	olderCount                                 int
}

func (w *windowLimit) getTargetLatency() time.Duration { return 2*w.baseLatency + w.allowance }

// tryStart counts a new operation as in flight, if the limit allows it.
func (w *windowLimit) tryStart(now time.Time) bool {
	if now.Sub(w.limitedAt) > burstDuration && w.inFlightCount == 0 {
		w.limit = 0 // The limit of an earlier congestion must not fail the next burst.
	}
	switch {
	case w.limit > 0:
	case w.inFlightCount < minCongestedCount:
		w.timelyAt = now
	case now.Sub(w.timelyAt) > congestionDelay+w.getTargetLatency():
		w.limit, w.congestedAt = float64(w.inFlightCount/2), now
	}
	if !w.hasRoom() {
		if w.limitedAt = now; now.Sub(w.startedAt) < forcedStartInterval {
			return false
		}
		w.forcedNumber, w.olderCount = w.lastNumber+1, w.inFlightCount
	}
	w.inFlightCount, w.lastNumber, w.startedAt = w.inFlightCount+1, w.lastNumber+1, now
	return true
}

// recordEnd removes an operation from those in flight. A timely answer to a forced start shows that the older operations
// wait for something other than a queue, and ends the limit.
func (w *windowLimit) recordEnd(number uint64, isTimely bool) {
	switch {
	case number < w.overtakingNumber:
		return
	case number < w.forcedNumber:
		w.olderCount--
	case isTimely:
		if number == w.forcedNumber {
			w.limit = 0
		}
		w.inFlightCount, w.olderCount, w.overtakingNumber = w.inFlightCount-w.olderCount, 0, w.forcedNumber
	}
	w.inFlightCount--
}

// isUnanswered reports whether no operation has been answered since the congestion began.
func (w *windowLimit) isUnanswered() bool { return w.sampledAt.Before(w.congestedAt) }

func (w *windowLimit) hasRoom() bool { return w.limit == 0 || w.inFlightCount < int(w.limit) }

// recordAnswer moves the limit towards the one at which the latency equals the target.
func (w *windowLimit) recordAnswer(now time.Time, latency time.Duration, areSourcesLoaded bool) {
	drift := now.Sub(w.sampledAt) / idleDriftDivisor
	if areSourcesLoaded {
		drift = now.Sub(w.sampledAt) / loadedDriftDivisor
	}
	if w.limit > 0 && w.isUnanswered() {
		// The sources may have been unavailable and not slow. A forced start tells which, and other operations wait for its result.
		w.congestedAt, w.startedAt = now, time.Time{}
	}
	w.baseLatency, w.sampledAt = min(latency, w.baseLatency+drift), now
	headroom := 1 - float64(latency)/float64(w.getTargetLatency())
	if headroom > 0 {
		w.timelyAt = now
	}
	switch {
	case w.limit == 0:
	case headroom > 0 && now.Sub(w.limitedAt) > burstDuration:
		w.limit = 0
	case headroom < 0 || w.limit < float64(2*w.inFlightCount+minCongestedCount):
		w.limit = max(w.limit+max(headroom, -0.5)+additiveIncrease/w.limit, 1)
	}
}

func (w *windowLimit) recordRefusal(now time.Time) {
	if w.limit == 0 {
		w.limit, w.congestedAt = float64(w.inFlightCount), now
	}
	w.limit, w.limitedAt, w.refusedAt = max(w.limit-1, 1), now, now
}

// bucketWindow makes operations wait for a windowLimit.
type bucketWindow struct {
	mutex sync.Mutex
	windowLimit
	waiters     *list.List // Of windowWaiter, oldest first. nil until an operation has waited.
	isCongested atomic.Bool
}

// windowSlot is the permission for one operation to be in flight. The zero value is none.
type windowSlot struct {
	number    uint64
	startedAt time.Time
}

type windowWaiter struct {
	granted   chan windowSlot
	arrivedAt time.Time
}

func getWaiter(element *list.Element) windowWaiter {
	return element.Value.(windowWaiter) //nolint:forcetypeassert // The list holds one type.
}

// acquireSlot returns a slot, which the caller must release, or none if it has waited too long.
func (w *bucketWindow) acquireSlot(ctx context.Context, now, deadline time.Time, allowance time.Duration, isForwarded bool) windowSlot {
	w.mutex.Lock()
	if w.allowance = allowance; w.tryStart(now) {
		defer w.mutex.Unlock()
		return windowSlot{w.lastNumber, now}
	}
	if w.isCongested.Store(true); w.waiters == nil {
		w.waiters = list.New()
	}
	granted, timeout := make(chan windowSlot, 1), deadline.Sub(now)
	if isForwarded && w.isUnanswered() {
		timeout = min(timeout, burstDuration) // It outlasts the next forced start.
	} else if isForwarded {
		timeout = min(timeout, max(maxForwardedWait, burstDuration-now.Sub(w.congestedAt)))
	}
	waiter := w.waiters.PushBack(windowWaiter{granted, now})
	w.mutex.Unlock()

	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case slot := <-granted:
		return slot
	case <-timer.C:
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(granted) > 0 {
		return <-granted
	}
	w.waiters.Remove(waiter)
	return windowSlot{}
}

// releaseSlot ends an operation with code.
func (w *bucketWindow) releaseSlot(slot windowSlot, now time.Time, latency time.Duration, code wire.Code, areSourcesLoaded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isAnswered := code == wire.CodeOK || code == wire.CodeNotFound || code == wire.CodePreconditionFailed
	w.recordEnd(slot.number, isAnswered && latency < w.getTargetLatency())
	if w.hasWaiters() {
		w.limitedAt = now
	}
	if isAnswered {
		w.recordAnswer(now, latency, areSourcesLoaded)
	} else if code == wire.CodeOverloaded {
		w.recordRefusal(now)
	}
	for w.hasWaiters() && w.tryStart(now) {
		next := w.waiters.Front()
		if now.Sub(getWaiter(next).arrivedAt) > max(burstDuration, w.allowance) {
			next = w.waiters.Back()
		}
		w.waiters.Remove(next)
		getWaiter(next).granted <- windowSlot{w.lastNumber, now}
	}
	if isCongested := w.limit > 0; isCongested != w.isCongested.Load() {
		w.isCongested.Store(isCongested)
	}
}

func (w *bucketWindow) hasWaiters() bool { return w.waiters != nil && w.waiters.Len() > 0 }

// isSilent reports whether a lack of answers began the congestion, and none has come since, as without a quorum.
func (w *bucketWindow) isSilent() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isUnanswered() && w.refusedAt.Before(w.congestedAt)
}

func (o *operation) areSourcesLoaded(now time.Time) bool {
	return slices.ContainsFunc(o.route.servers, func(source *server) bool { return source.getLoad(now) > 0 })
}

// enterWindow waits until the operation may send its first attempt, and returns that time.
func (o *operation) enterWindow(ctx context.Context, now time.Time) (time.Time, *wire.Status) {
	if o.call.class != classRead || o.partition == nil || o.call.method == wire.MethodGetHotBatch { // Hot batches have their own limit.
		return now, nil
	}
	allowance := o.dispatcher.options.QueueingAllowance
	if o.hasLongTimeout() {
		// Nodes let such requests queue for long. A window that yielded to that delay would shrink to one slot.
		allowance = max(allowance, o.call.deadline.Sub(now)/longQueueingDivisor)
	}
	o.slot = o.partition.window.acquireSlot(ctx, now, o.call.deadline, allowance, o.call.config != nil)
	for o.slot.number == 0 && o.renewWindowDeadline(ctx) {
		o.slot = o.partition.window.acquireSlot(ctx, time.Now(), o.call.deadline, allowance, false)
	}
	if o.slot.number == 0 && o.partition.window.isSilent() {
		return now, wire.NewError(wire.CodeUnavailable, "the sources of bucket %q answer none of the requests in flight", o.call.bucketName)
	}
	if o.slot.number == 0 {
		return now, wire.NewError(wire.CodeOverloaded, "the sources of bucket %q do not keep up with the requests in flight", o.call.bucketName)
	}
	if o.windowWait = o.slot.startedAt.Sub(now); o.windowWait > burstDuration && o.isWindowLimitedByLink(o.slot.startedAt) {
		o.call.deadline = o.dispatcher.computeDeadline(ctx)
	}
	return o.slot.startedAt, nil
}

// leaveWindow frees the operation's slot, if it holds one. failure is nil after a success.
func (o *operation) leaveWindow(failure *wire.Status) {
	if o.slot.number == 0 {
		return
	}
	now, code := time.Now(), wire.CodeOK
	switch {
	case o.wasRefused && o.call.config != nil:
		code = wire.CodeOverloaded
	case o.wasRefused:
		code = wire.CodeUnavailable // Only a forwarder's window follows refusals, because its throttles are short.
	case failure != nil:
		code = failure.Code
	}
	latency := now.Sub(o.slot.startedAt)
	if len(o.cacheNodes) > 0 {
		latency /= cacheLatencyDivisor
	}
	o.partition.window.releaseSlot(o.slot, now, latency, code, o.areSourcesLoaded(now))
	o.slot = windowSlot{}
}
