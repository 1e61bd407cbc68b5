package rpc

import "errors"

// BulkObserver is an optional interface of a Transport. It lets a caller tell a slow link from a slow or silent server.
type BulkObserver interface {
	// IsTransferring reports whether a bulk request (if isUpload) or response is in transit to or from a live server.
	IsTransferring(isUpload bool) bool
	// DropBulkConnections fails the outstanding bulk calls, and so frees the link of their requests and responses.
	DropBulkConnections()
}

// IsTransferring implements BulkObserver.
func (p *Pool) IsTransferring(isUpload bool) bool {
	for _, connection := range p.listBulkConnections() {
		if connection.isTransferring(isUpload) {
			return true
		}
	}
	return false
}

// DropBulkConnections implements BulkObserver.
func (p *Pool) DropBulkConnections() {
	for _, connection := range p.listBulkConnections() {
		connection.close(errors.New("closed by the caller to relieve a slow link"))
	}
}

// listBulkConnections returns the established ones.
func (p *Pool) listBulkConnections() (connections []*callerConnection) {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	for target, connection := range p.connections {
		if target.isBulk && connection.isEstablished.Load() {
			connections = append(connections, connection)
		}
	}
	return connections
}

// isTransferring requires a connection that has been established. A server that is receiving a request sends a heartbeat
// every four sweeps.
func (c *callerConnection) isTransferring(isUpload bool) bool {
	socket := c.link.socket
	switch {
	case getTimestamp()-socket.receivedAt.load() > 5*sweepInterval:
		return false
	case isUpload:
		return c.queuedBytes.Load() > 0 || socket.raw != nil && countUnacknowledgedBytes(socket.raw) > maxRecordSize
	}
	return c.isReceivingBody.Load()
}
