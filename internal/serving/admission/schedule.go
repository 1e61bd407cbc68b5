package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const (
	// The rotation's period gives each throttled connection startsPerTurn requests, so that the cost of refusals stays a
	// fixed part of the node.
	startsPerTurn = 64
	minPeriod     = 100 * time.Millisecond
	maxPeriod     = 30 * time.Second
	// offsetStep is the golden ratio's fraction. Any run of its multiples is spread evenly over the rotation.
	offsetStep = math.Phi - 1
	// Every resumeInterval, up to maxResumeCount throttles end early. Each costs a packet.
	resumeInterval = 20 * time.Millisecond
	maxResumeCount = 768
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

// rotation moves every connection through the positions from 0 to 1, once per period. A connection may send while its
// position is below the admission level, so all get equal turns, and a throttle's end is known when it begins.
type rotation struct {
	period     time.Duration
	startedAt  time.Time // When the offset 0 was at position 0.
	lastOffset float64
}

func (r *rotation) assignOffset() float64 {
	_, r.lastOffset = math.Modf(r.lastOffset + offsetStep)
	return r.lastOffset
}

func (r *rotation) getPosition(offset float64, now time.Time) float64 {
	position := offset + float64(now.Sub(r.startedAt))/float64(r.period)
	return position - math.Floor(position)
}

// setPeriod preserves the positions at now.
func (r *rotation) setPeriod(period time.Duration, now time.Time) {
	r.period, r.startedAt = period, now.Add(-time.Duration(r.getPosition(0, now)*float64(period)))
}

// startThrottle begins a throttle that lasts until the connection's next turn. The caller holds the mutex.
func (c *Controller) startThrottle(throttle *connectionThrottle, now time.Time) {
	if !throttle.isListed {
		throttle.isListed, c.throttled = true, append(c.throttled, throttle)
	}
	if c.throttledAt = now; c.peakThrottledCount == 0 {
		time.AfterFunc(resumeInterval, c.resumeConnections)
	}
	period := min(c.queues[ClassNew].detector.convertToDuration(float64(startsPerTurn*len(c.throttled))), maxPeriod)
	if len(c.throttled) > c.peakThrottledCount {
		c.peakThrottledCount = len(c.throttled)
		c.rotation.setPeriod(max(period, minPeriod), now)
	}
	remaining := 1 - c.rotation.getPosition(throttle.offset, now)
	throttle.endsAt = now.Add(time.Duration(remaining*float64(c.rotation.period)) + time.Millisecond)
}

// resumeConnections ends the throttles of the connections that a rising level has reached.
func (c *Controller) resumeConnections() {
	var resumed []rpc.Resumer
	c.mutex.Lock()
	now, queue := time.Now(), c.queues[ClassNew]
	c.observeQueue(queue, now)
	c.throttled = slices.DeleteFunc(c.throttled, func(throttle *connectionThrottle) bool {
		if now.Before(throttle.endsAt) && len(resumed) < maxResumeCount && throttle.isBelowLevel(&queue.detector.levels, c.rotation.getPosition(throttle.offset, now)) {
			throttle.endsAt, resumed = now, append(resumed, throttle.connection)
		}
		throttle.isListed = now.Before(throttle.endsAt) && !c.isClosed
		return !throttle.isListed
	})
	if len(c.throttled) > 0 || queue.detector.isOverloaded && !c.isClosed {
		time.AfterFunc(resumeInterval, c.resumeConnections)
	} else {
		c.peakThrottledCount = 0
	}
	c.mutex.Unlock()
	for _, connection := range resumed {
		connection.Resume()
	}
}

// IsLimitingClients reports whether an admission level is below 1, so that a new connection would only displace others.
func (c *Controller) IsLimitingClients() bool { return c.isLimiting.Load() }
