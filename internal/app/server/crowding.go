package server

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// A node is crowded from crowdedClientCount connections of clients on, or once all connections take a part of its limit.
	crowdedClientCount  = 2048
	crowdedLimitDivisor = 4
	crowdingInterval    = 250 * time.Millisecond
)

// isCrowded takes the connections of the native port, and the number of them that belong to peers.
func isCrowded(connectionCount, peerCount, limit int) bool {
	return connectionCount-peerCount >= crowdedClientCount || connectionCount >= limit/crowdedLimitDivisor
}

// trackCrowding tells the node whether quiet clients should spare it further connections, until ctx ends.
func (s *server) trackCrowding(ctx context.Context) {
	for clock.Sleep(ctx, crowdingInterval) == nil {
		// Nearly every connection of the peer pool is two-way, and so counts on the native port.
		s.node.IsCrowded.Store(isCrowded(s.descriptors.countNativeConnections(), s.peerPool.GetConnectionCount(), s.descriptors.getNativeLimit()))
	}
}
