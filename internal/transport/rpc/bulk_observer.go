package rpc

import (
	"errors"
	"maps"
	"slices"
	"time"
)

// slowPayloadDuration is the transit time from which a response, or a series of them, counts as slow.
const slowPayloadDuration = 100 * time.Millisecond

var errSlowLink = errors.New("closed by the caller to relieve a slow link")

// TransferObserver is an optional interface of a Transport.
type TransferObserver interface {
	// IsTransferringWith is BulkObserver.IsTransferring for the server at address.
	IsTransferringWith(address string, isUpload bool) bool
}

// BulkObserver is an optional interface of a Transport. It lets a caller tell a slow link from a slow or silent server.
type BulkObserver interface {
	TransferObserver
	// IsTransferring reports whether a bulk request (if isUpload) or response is in transit to or from a live server.
	IsTransferring(isUpload bool) bool
	// DropSlowResponses closes the ordinary connections on which responses arrive slowly, and reports whether there was one.
	DropSlowResponses() (hasDropped bool)
	// HasSlowResponseWithin reports whether such a response is arriving, or has ended within the last duration.
	HasSlowResponseWithin(duration time.Duration) bool
	// IsSendingRequests reports whether an ordinary connection to a live server has a backlog of requests.
	IsSendingRequests() bool
	// WasRecentlyThrottled reports whether the throttle of an overloaded server applies, or has just ended.
	WasRecentlyThrottled() bool
	// HasInputWithin reports whether any connection has received input within the last duration.
	HasInputWithin(duration time.Duration) bool
	// DropSlowRequests closes the connections with such a backlog.
	DropSlowRequests()
	// DropBulkConnections fails the outstanding bulk calls, and so frees the link of their requests and responses.
	DropBulkConnections()
	// DropBulkConnection does so for the server at address only.
	DropBulkConnection(address string)
}

// IsTransferring implements BulkObserver.
func (p *Pool) IsTransferring(isUpload bool) bool {
	for _, connection := range p.listConnections() {
		if connection.route.isBulk && connection.isTransferring(isUpload) {
			return true
		}
	}
	return false
}

// IsTransferringWith implements TransferObserver.
func (p *Pool) IsTransferringWith(address string, isUpload bool) bool {
	p.mutex.RLock()
	connection := p.connections[route{address, true}]
	p.mutex.RUnlock()
	return connection != nil && connection.isTransferring(isUpload)
}

// DropSlowResponses implements BulkObserver.
func (p *Pool) DropSlowResponses() (hasDropped bool) {
	for _, connection := range p.listConnections() {
		if connection.hasSlowResponse() {
			p.slowResponseAt.store(getTimestamp())
			connection.close(errSlowLink)
			hasDropped = true
		}
	}
	return hasDropped
}

// HasSlowResponseWithin implements BulkObserver.
func (p *Pool) HasSlowResponseWithin(duration time.Duration) bool {
	endedAt := p.slowResponseAt.load()
	return endedAt != 0 && getTimestamp()-endedAt < duration || slices.ContainsFunc(p.listConnections(), (*callerConnection).hasSlowResponse)
}

func (c *callerConnection) hasSlowResponse() bool {
	now := getTimestamp()
	return c.hasResponseBacklog(now) || !c.route.isBulk && c.isTransferring(false) && c.computePayloadExcess(now) > slowPayloadDuration
}

// computePayloadExcess returns payloadExcess with the payload in progress, or 0 without one.
func (c *callerConnection) computePayloadExcess(now timestamp) time.Duration {
	startedAt := c.payloadSince.load()
	if startedAt == 0 {
		return 0
	}
	return min(max(c.payloadExcess.load()-(startedAt-c.payloadEndedAt.load()), 0)+now-startedAt, 2*slowPayloadDuration)
}

// IsSendingRequests implements BulkObserver. Concurrent puts share a sample, which takes a system call for each connection.
func (p *Pool) IsSendingRequests() bool {
	const sampleLifetime = 10 * time.Millisecond
	if now := getTimestamp(); now-p.requestsSampledAt.load() >= sampleLifetime {
		p.hasRequestBacklog.Store(slices.ContainsFunc(p.listConnections(), (*callerConnection).hasRequestBacklog))
		p.requestsSampledAt.store(now)
	}
	return p.hasRequestBacklog.Load()
}

// WasRecentlyThrottled implements BulkObserver.
func (p *Pool) WasRecentlyThrottled() bool { return getTimestamp() < p.backlog.ignoredUntil.load() }

// HasInputWithin implements BulkObserver.
func (p *Pool) HasInputWithin(duration time.Duration) bool {
	since := getTimestamp() - duration
	return slices.ContainsFunc(p.listConnections(), func(c *callerConnection) bool {
		return c.isEstablished.Load() && c.link.socket.receivedAt.load() > since
	})
}

// DropSlowRequests implements BulkObserver.
func (p *Pool) DropSlowRequests() {
	for _, connection := range p.listConnections() {
		if connection.hasRequestBacklog() {
			connection.close(errSlowLink)
			p.requestsSampledAt.store(0)
		}
	}
}

func (c *callerConnection) hasRequestBacklog() bool { return !c.route.isBulk && c.isTransferring(true) }

// DropBulkConnections implements BulkObserver.
func (p *Pool) DropBulkConnections() {
	for _, connection := range p.listConnections() {
		if connection.route.isBulk {
			connection.close(errSlowLink)
		}
	}
}

// DropBulkConnection implements BulkObserver.
func (p *Pool) DropBulkConnection(address string) {
	p.mutex.RLock()
	connection := p.connections[route{address, true}]
	p.mutex.RUnlock()
	if connection != nil {
		connection.close(errSlowLink)
	}
}

func (p *Pool) listConnections() []*callerConnection {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	return slices.Collect(maps.Values(p.connections))
}

// isTransferring relies on the heartbeat that a server sends every four sweeps while it is receiving a request.
func (c *callerConnection) isTransferring(isUpload bool) bool {
	if !c.isEstablished.Load() {
		return false
	}
	socket := c.link.socket
	c.mutex.Lock()
	silentSince := max(socket.receivedAt.load(), c.waitingSince) // A connection that was idle owed no heartbeat.
	c.mutex.Unlock()
	switch {
	case getTimestamp()-silentSince > 5*sweepInterval:
		return false
	case isUpload:
		queuedBytes := c.queuedBytes.Load()
		return queuedBytes > 0 && c.route.isBulk || queuedBytes > maxRecordSize || socket.raw != nil && countUnacknowledgedBytes(socket.raw) > maxRecordSize
	}
	return c.payloadSince.load() != 0
}
