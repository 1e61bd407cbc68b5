package admission

import (
	"hash/maphash"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxExternalRequests bounds the admitted external requests that are not yet released.
	maxExternalRequests = 1 << 14
	// externalTimeout lets external requests queue long. Their caller bounds their number, and a refusal costs nearly as
	// much as an answer (journal/designs/s3-gateway.md).
	externalTimeout = wire.LongTimeout
	// Per processor, refusals of external requests are externalRefusalSpacing apart.
	externalRefusalSpacing  = 800 * time.Microsecond
	maxExternalRefusalDelay = 1500 * time.Millisecond
)

// AdmitExternal decides on a request that runs on its caller's goroutine, such as an S3 request before its body is
// read. The request queues in ClassExternal but then holds no slot, so a slow caller delays nobody. If it is admitted,
// the caller calls release once when it ends.
//
// Under overload AdmitExternal blocks for the queueing delay, and for up to 1.5 s before a refusal. An HTTP/1.1
// connection is not read meanwhile, which bounds the cost of callers that never back off.
func (c *Controller) AdmitExternal(bucket string) (release func(), retryAfter time.Duration, isAdmitted bool) {
	if c.isDisabled || c.waitForTurn(maphash.String(c.hashSeed, bucket)) {
		c.externalCount.Add(1)
		return c.releaseExternal, 0, true
	}
	var pause time.Duration
	c.mutex.Lock()
	if !c.isClosed {
		pause = c.externalRefusals.reserveDelay(time.Now(), externalRefusalSpacing/time.Duration(c.processorCount), maxExternalRefusalDelay)
	}
	c.mutex.Unlock()
	time.Sleep(pause)
	return func() {}, c.refusals.chooseRefusal(pause).retryAfter, false
}

func (c *Controller) releaseExternal() { c.externalCount.Add(-1) }

func (c *Controller) waitForTurn(key uint64) (isAdmitted bool) {
	now, queue := time.Now(), c.queues[ClassExternal]
	var decision chan bool
	c.mutex.Lock()
	switch {
	case c.isClosed || c.decideRequest(newArrival(ClassExternal, key, now, externalTimeout, false)).IsRefused:
	case c.externalCount.Load() >= maxExternalRequests:
		c.statistics[ClassExternal].RefusedCount++
	case queue.length == 0 && !c.round.IsExhausted(now):
		c.recordStart(ClassExternal, now, 0, 0, 1)
		queue.recordEnd()
		isAdmitted = true
	default:
		decision = make(chan bool, 1)
		queue.pushRequest(key, &task{decision: decision, enqueuedAt: now, slotCount: 1})
		c.wakeWorker(now)
	}
	c.mutex.Unlock()
	return isAdmitted || decision != nil && <-decision
}

// EstimateExternalWait returns how long the queued external requests take to start.
func (c *Controller) EstimateExternalWait() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := c.queues[ClassExternal]
	return queue.policy.EstimateDuration(float64(queue.length))
}
