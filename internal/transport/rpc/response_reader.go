package rpc

import (
	"encoding/binary"
	"errors"
)

// processInput reads the frames of a dialed connection.
func (c *callerConnection) processInput() error {
	if !c.isAuthenticated {
		if err := readAuthenticationResult(c.frames.stream, c.pool.options.Credentials); err != nil {
			return err
		}
		c.isAuthenticated = true
	}
	for c.requests == nil {
		p, err := c.frames.readPrefix()
		switch {
		case err != nil:
		case p.kind == kindRequest:
			err = errors.New("server sent a request, expected a response")
		case p.kind == kindIntroduction:
			err = c.processIntroduction(&p)
		default:
			err = c.processResponse(&p)
		}
		if err != nil {
			return err
		}
	}
	return c.requests.processInput()
}

// processResponse reads the rest of a response, a throttle or a server's heartbeat.
func (c *callerConnection) processResponse(p *prefix) (err error) {
	isLarge := p.getPayloadSize() > maxRecordSize
	if isLarge && c.payloadSince.load() == 0 {
		c.payloadSince.store(c.link.socket.receivedAt.load())
	}
	var response Response
	if response.Header, response.Body, err = c.frames.readPayload(p); err != nil {
		return err
	}
	if isLarge {
		c.payloadExcess.store(c.computePayloadExcess(c.link.socket.receivedAt.load()))
		c.payloadEndedAt.store(c.link.socket.receivedAt.load())
		c.payloadSince.store(0)
		if !c.route.isBulk && c.payloadExcess.load() > slowPayloadDuration {
			c.pool.slowResponseAt.store(c.payloadEndedAt.load())
		}
	}
	response.Buffer = getResponseBuffer(response.Body)
	if p.kind == kindHeartbeat {
		c.pausedUntil.store(c.link.socket.receivedAt.load() + min(p.timeout, maxThrottle))
		return nil
	}
	c.mutex.Lock()
	if p.kind == kindThrottle && p.id == 0 && p.headerSize == 0 {
		c.pausedUntil.store(0)
		c.throttles.endAll(c.link.socket.receivedAt.load())
		c.mutex.Unlock()
		return nil
	}
	call, isOutstanding := c.calls[p.id]
	delete(c.calls, p.id)
	if p.kind == kindThrottle && !c.pool.options.IgnoresThrottles {
		flow := call.flow
		if len(response.Body) == binary.Size(p.id) {
			flow = c.calls[binary.BigEndian.Uint32(response.Body)].flow
		}
		c.throttles.addThrottle(p, flow, response.Header, c.link.socket.receivedAt.load())
	}
	c.mutex.Unlock()
	if p.kind == kindThrottle && !p.isRetry {
		c.pool.backlog.recordThrottle(c.link.socket.receivedAt.load() + min(p.timeout, maxThrottle))
	}
	c.recordTransit(p, call.sentAt)
	if isOutstanding {
		if response.PacingDelay = call.pacingDelay; p.kind == kindResponse {
			response.PacingDelay += min(p.timeout, MaxWriteInterval)
		}
		c.recordCall(&call)
		call.done(response, nil)
	}
	return nil
}
