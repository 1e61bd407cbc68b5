package rpc

import (
	"sync"
	"time"
)

const (
	// backlogDrainRate, in bytes per second, is about a quarter of the slowest usable link. Responses that arrive at a lower rate
	// are late because of other traffic.
	backlogDrainRate = 8 << 10
	// backlogLifetime exceeds the time between two records of one connection on that link.
	backlogLifetime = 2 * time.Second
	// maxBacklogGap is the longest time within a series during which no late response is in transit.
	maxBacklogGap = time.Second
	// overloadMemory is how long after a throttle responses may be late because either side lacks a processor.
	overloadMemory = 5 * time.Second
)

// responseBacklog detects responses that queue behind each other on a pool's link. Each may arrive in one read, so only
// their send times tell a slow link from a slow server.
type responseBacklog struct {
	mutex                 sync.Mutex
	startedAt, receivedAt timestamp // Of the first and the last in a series of late responses.
	byteCount             int
	detectedAt            atomicTimestamp
	ignoredUntil          atomicTimestamp
}

// recordThrottle suspends the detection. Longer timeouts and new connections would only add to an overload.
func (b *responseBacklog) recordThrottle(endsAt timestamp) {
	b.ignoredUntil.store(max(b.ignoredUntil.load(), endsAt+overloadMemory))
	b.detectedAt.store(0)
}

// recordLateResponse reports whether a response of size bytes, whose transit exceeded the shortest by delay, shows a backlog.
func (b *responseBacklog) recordLateResponse(size int, delay time.Duration, receivedAt timestamp) (isDetected bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	gap := max(receivedAt-b.receivedAt, 0)
	if b.receivedAt += gap; gap > delay+maxBacklogGap {
		b.startedAt, b.byteCount = receivedAt, 0
	}
	b.byteCount = max(min(b.byteCount, 2*maxRecordSize)-int(gap.Seconds()*backlogDrainRate), 0) + size
	// After a stall of this process or a lost packet, the late responses arrive together.
	if isDetected = b.byteCount > maxRecordSize && receivedAt-b.startedAt > slowPayloadDuration; isDetected {
		b.detectedAt.store(receivedAt)
	}
	return isDetected
}

// recordTransit measures the transit of the frame that starts with p. requestedAt is when its call was sent, or 0.
func (c *callerConnection) recordTransit(p *prefix, requestedAt timestamp) {
	if c.route.isBulk || p.sentAt == 0 {
		return
	}
	receivedAt := c.link.socket.receivedAt.load()
	delay := min(c.transit.measureDelay(p.sentAt, receivedAt), receivedAt-requestedAt) // The server's clock may have stood still.
	if delay < slowPayloadDuration || receivedAt < c.pool.backlog.ignoredUntil.load() {
		return
	}
	c.lateResponseAt.store(receivedAt)
	if c.pool.backlog.recordLateResponse(prefixSize+p.getPayloadSize(), delay, receivedAt) {
		c.pool.slowResponseAt.store(receivedAt)
	}
}

func (c *callerConnection) hasResponseBacklog(now timestamp) bool {
	return now-min(c.lateResponseAt.load(), c.pool.backlog.detectedAt.load()) < backlogLifetime
}
