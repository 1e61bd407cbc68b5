package admission

import (
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// maxBypassedLength is the queue length from which a request no longer overtakes those that wait for slots.
const maxBypassedLength = 64

// bypassQueue offers call to Options.TryServe on this goroutine, unless the node has a backlog. Once the round is
// exhausted, client calls go through the queue, where overload is measured.
func (c *Controller) bypassQueue(call *rpc.Call, class Class, now time.Time) (isOffered, isTaken bool) {
	c.mutex.Lock()
	queue := c.queues[class]
	c.observeQueue(queue, now)
	hasBacklog := class != ClassPeer && (queue.length >= maxBypassedLength || queue.length > 0 && c.isFiltering.Load() || c.round.IsExhausted(now))
	isOffered = !c.isClosed && !hasBacklog
	c.mutex.Unlock()
	if !isOffered || !c.tryServe(call, c.requeue) {
		return isOffered, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordStart(class, now, 0, 0, 1)
	c.statistics[class].TotalDelay += call.ReadyWait
	queue.recordEnd()
	return true, true
}
