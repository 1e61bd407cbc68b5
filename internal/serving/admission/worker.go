package admission

import (
	"runtime"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxIdleWorkers bounds the goroutines that are kept, with their grown stacks, for later requests.
	maxIdleWorkers = 512
	// backgroundInterval is the longest time between two background starts while client requests are queued.
	backgroundInterval = 20 * time.Millisecond
	// continuationTurns of every continuationTurns+1 client starts go to ClassContinuation, if both classes are queued.
	continuationTurns = 3
)

// wakeWorker lets one more worker look at the queues. Each worker that finds a task wakes the next, so a batch of
// requests that do not block runs on one goroutine. The caller holds the mutex.
func (c *Controller) wakeWorker(now time.Time) {
	startableCount := c.queues[ClassPeer].length
	if !c.round.IsExhausted(now) {
		startableCount += c.queues[ClassContinuation].length + c.queues[ClassNew].length + c.queues[ClassExternal].length + c.queues[ClassBackground].length
	}
	if c.wakingCount >= min(startableCount, c.processorCount) {
		return
	}
	c.wakingCount++
	if last := len(c.idleWorkers) - 1; last >= 0 {
		c.idleWorkers[last] <- true // The most recent one has a warm stack. The channel has room.
		c.idleWorkers = c.idleWorkers[:last]
		return
	}
	c.workerCount++
	c.goroutines.Go(c.runWorker)
}

func (c *Controller) runWorker() {
	wake := make(chan bool, 1)
	for isWoken := true; isWoken; isWoken = <-wake {
		c.mutex.Lock()
		c.wakingCount--
		c.runTasks()
		if c.isClosed || len(c.idleWorkers) >= maxIdleWorkers {
			c.workerCount--
			wake <- false
		} else {
			c.idleWorkers = append(c.idleWorkers, wake)
		}
		c.mutex.Unlock()
	}
}

// runTasks runs tasks until none may start. The caller holds the mutex, which is released while one runs.
func (c *Controller) runTasks() {
	for {
		now := time.Now()
		t, class := c.popTask(now)
		if t == nil {
			return
		}
		isAdmitted := c.decideStart(t, class, now)
		if isAdmitted {
			c.wakeWorker(now)
		}
		c.mutex.Unlock()
		switch {
		case !isAdmitted:
			c.refuseTask(t)
		case t.call == nil:
			t.decision <- true
			runtime.Gosched() // The request must run within the round that it counts for.
		case t.mayTryServe && c.tryServe(t.call, c.requeue):
		default:
			c.serve(t.call)
		}
		c.mutex.Lock()
		if t.queue.releaseSlots(t); isAdmitted {
			t.queue.recordEnd()
		}
	}
}

func (c *Controller) popTask(now time.Time) (*task, Class) {
	if t := c.queues[ClassPeer].popRequest(); t != nil {
		return t, ClassPeer
	}
	if c.round.IsExhausted(now) {
		return nil, 0
	}
	order := [...]Class{ClassContinuation, ClassNew, ClassExternal, ClassBackground}
	if c.isExternalNext {
		order[1], order[2] = ClassExternal, ClassNew
	}
	if c.continuationCount >= continuationTurns {
		order = [...]Class{order[1], order[2], ClassContinuation, ClassBackground}
	}
	if c.queues[ClassBackground].length > 0 && now.Sub(c.backgroundStartedAt) >= backgroundInterval {
		order = [...]Class{ClassBackground, order[0], order[1], order[2]}
	}
	for _, class := range order {
		t := c.queues[class].popRequest()
		switch {
		case t == nil:
			continue
		case class == ClassContinuation:
			c.continuationCount++
		case class == ClassNew || class == ClassExternal:
			c.continuationCount, c.isExternalNext = 0, class == ClassNew
		default:
			c.backgroundStartedAt = now
		}
		return t, class
	}
	return nil, 0
}

// decideStart reports whether a task that has left its queue is still worth running.
func (c *Controller) decideStart(t *task, class Class, now time.Time) bool {
	statistics, policy, delay := &c.statistics[class], t.queue.policy, now.Sub(t.enqueuedAt)
	timeout := externalTimeout
	if t.call != nil {
		timeout = t.call.Timeout
	}
	c.observeQueue(t.queue, now)
	wasStalled := t.flow.recordDequeue(t, now)
	switch {
	case t.call != nil && delay >= timeout:
		statistics.ExpiredCount++
		return false
	case policy != nil && !wasStalled && policy.IsTooLate(t.flow.key, delay, timeout >= wire.LongTimeout):
		statistics.RefusedCount++
		c.refusedAt = now
		return false
	}
	if c.recordStart(class, now, delay, timeout, t.slotCount); t.call != nil {
		statistics.TotalDelay += t.call.ReadyWait
	}
	return true
}

func (c *Controller) recordStart(class Class, now time.Time, delay, timeout time.Duration, slotCount int) {
	c.statistics[class].AdmittedCount++
	c.statistics[class].TotalDelay += delay
	if policy := c.queues[class].policy; policy != nil {
		policy.RecordStart(delay, timeout >= wire.LongTimeout)
	}
	if class != ClassPeer {
		c.chargeRound(now, slotCount)
	}
}

func (c *Controller) refuseTask(t *task) {
	if t.call == nil {
		t.decision <- false
	} else {
		c.reportRefusal(t.call.Method, t.call.Header, t.call.IsRetry)
		t.call.Respond(rpc.Response{Header: c.refusals.chooseRefusal(0).header})
	}
}
