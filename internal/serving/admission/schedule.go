package admission

import (
	"math/rand/v2"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/overload"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	// Paused connections that other flows need are read one after another, one per startsPerRead requests.
	startsPerRead = 2.5
	maxPause      = time.Second
)

// delaySchedule spaces events, so that their rate is independent of how many wait.
type delaySchedule struct{ lastAt time.Time }

// reserveDelay returns the time until an event that is spacing after the last one.
func (s *delaySchedule) reserveDelay(now time.Time, spacing, limit time.Duration) time.Duration {
	delay := max(s.lastAt.Sub(now), 0) + spacing
	if delay <= limit {
		s.lastAt = now.Add(delay)
	}
	return limitDelay(delay, limit)
}

// limitDelay spreads the delays that exceed limit, so that they do not end together.
func limitDelay(delay, limit time.Duration) time.Duration {
	if delay > limit {
		return limit/2 + rand.N(limit/2)
	}
	return delay
}

// scheduleCreditReturns starts the timer of returnCredits, unless it is running. The caller holds the mutex.
func (c *Controller) scheduleCreditReturns() {
	if !c.hasCreditTimer && !c.isClosed && c.queues[ClassNew].policy.IsOverloaded() {
		c.hasCreditTimer = true
		time.AfterFunc(overload.WindowDuration, c.returnCredits)
	}
}

// returnCredits ends throttles early if the node has spare capacity.
func (c *Controller) returnCredits() {
	var resumed []rpc.Resumer
	c.mutex.Lock()
	now, queue := time.Now(), c.queues[ClassNew]
	c.observeQueue(queue, now)
	for _, credit := range queue.policy.ReturnCredits(now) {
		throttle := credit.Owner.(*connectionThrottle) //nolint:forcetypeassert // filterRequest sets every owner.
		throttle.endsAt, resumed = now, append(resumed, throttle.connection)
	}
	c.hasCreditTimer = false
	c.scheduleCreditReturns()
	c.mutex.Unlock()
	for _, connection := range resumed {
		connection.Resume()
	}
}

// IsLimitingClients reports whether the node throttles connections, so that a new one would only displace others.
func (c *Controller) IsLimitingClients() bool { return c.isLimiting.Load() }
