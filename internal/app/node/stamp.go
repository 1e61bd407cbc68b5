package node

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

// stampInterval bounds the age of a backup whose restore over the data directory can pass for the original.
const stampInterval = time.Minute

// renewStamps calls Replicas.RenewStamp until ctx ends.
func (n *Node) renewStamps(ctx context.Context) {
	for clock.Sleep(ctx, stampInterval) == nil {
		n.Replicas.RenewStamp()
	}
}
