package rpc

import (
	"fmt"
	"time"
)

// A throttled connection sends no requests, so it would not notice that its server has died. While it refuses requests,
// it sends a heartbeat, which the server echoes, whenever it has received nothing for throttleProbeInterval.

const (
	// throttleProbeInterval trades the outage after a server's death against the load on one that throttles thousands.
	throttleProbeInterval = 5 * time.Second
	throttleProbeTimeout  = 2 * time.Second
)

var errThrottlerSilent = fmt.Errorf("%w: the server that throttles this connection is silent", ErrNotSent)

// repeatRefusalAndUnlock answers a throttled request with refusal, or fails it if the server has not echoed the last probe.
// The answer always waits, so that a caller that retries at once cannot spin.
func (c *callerConnection) repeatRefusalAndUnlock(refusal []byte, delay time.Duration, now timestamp, done func(Response, error)) {
	response, err := Response{Header: refusal, IsLocal: true}, error(nil)
	receivedAt := c.link.socket.receivedAt.load()
	isProbing := c.probedAt > receivedAt
	if isProbing && now > max(c.probedAt, c.pausedUntil.load())+throttleProbeTimeout {
		response, err, delay = Response{}, errThrottlerSilent, 0
	}
	time.AfterFunc(max(delay, minExpiryInterval), func() { done(response, err) })
	if isProbing || now < receivedAt+throttleProbeInterval {
		c.mutex.Unlock()
		return
	}
	if c.probedAt = now; !c.isOwedInput() {
		c.waitingSince = now
	}
	c.scheduleTimer(now + c.pool.options.SilenceTimeout)
	c.enqueueAndUnlock(frame{kind: kindHeartbeat, id: c.lastID, account: &c.byteAccount}, true)
}

// echoHeartbeat answers the probe that starts with p.
func (r *requestReader) echoHeartbeat(p *prefix) error {
	err := r.frames.discardPayload(p)
	if err == nil {
		r.connection.sendFrame(frame{kind: kindHeartbeat, deadline: r.connection.pausedUntil.load()}, true)
	}
	return err
}
