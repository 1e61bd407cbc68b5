package server

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// A node is crowded from crowdedConnectionCount connections on, or from a part of its limit if that is less.
	crowdedConnectionCount = 2048
	crowdedLimitDivisor    = 4
	crowdingInterval       = 250 * time.Millisecond
)

// trackCrowding tells the node whether quiet clients should spare it further connections, until ctx ends.
func (s *server) trackCrowding(ctx context.Context) {
	for clock.Sleep(ctx, crowdingInterval) == nil {
		s.node.IsCrowded.Store(s.descriptors.countNativeConnections() >= min(crowdedConnectionCount, s.descriptors.getNativeLimit()/crowdedLimitDivisor))
	}
}
