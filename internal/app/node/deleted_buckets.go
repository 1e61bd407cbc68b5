package node

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const deletedBucketSweepInterval = 10 * time.Second

// sweepDeletedBuckets frees the memory of deleted buckets, apart from their last configs, until ctx ends.
func (n *Node) sweepDeletedBuckets(ctx context.Context) {
	for clock.Sleep(ctx, deletedBucketSweepInterval) == nil {
		n.Dispatcher.EvictDeletedBuckets()
		packedIDs, err := n.Replicas.PackDeletedReplicas()
		if err != nil {
			n.options.Logger.Warn("the replicas of deleted buckets were not packed", "error", err)
		}
		for _, partitionID := range packedIDs {
			n.Puller.EvictPartition(partitionID)
		}
	}
}
