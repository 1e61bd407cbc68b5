package admission

import (
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// bypassQueue offers call to Options.TryServe on this goroutine, unless the node has a backlog. While the poll probe is
// overdue, client calls go through the queue, where overload is measured.
func (c *Controller) bypassQueue(call *rpc.Call, class Class, now time.Time) (isOffered, isTaken bool) {
	c.mutex.Lock()
	queue := c.queues[class]
	if c.observeQueue(queue, now); queue.detector != nil {
		queue.detector.readCount++
	}
	hasBacklog := class != ClassPeer && (queue.length >= minQueueLimit || queue.length > 0 && c.isFiltering.Load() || c.probe.isOverdue(now))
	isOffered = !c.isClosed && !hasBacklog
	c.mutex.Unlock()
	if !isOffered || !c.tryServe(call, c.requeue) {
		return isOffered, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordStart(class, now, 0, 0, 1)
	queue.recordEnd()
	return true, true
}
