package reconfig

import (
	"context"

	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// SyncSurvivor applies the feeds of the sources on nodeIDs to this node's source of partitionID (R8). It needs no quorum,
// and unlike anti-entropy it also reads a pending source. A later call continues an interrupted one.
func (r *Reconfigurer) SyncSurvivor(ctx context.Context, partitionID routing.PartitionID, nodeIDs []routing.NodeID) error {
	local := r.Replicas.GetReplica(partitionID)
	if local == nil {
		return wire.NewError(wire.CodeUnavailable, "node %s has no source of partition %s", r.Caller.NodeID, partitionID)
	}
	for _, nodeID := range nodeIDs {
		config := local.GetConfig()
		index := config.FindIndex(nodeID)
		if index < 0 {
			return wire.NewError(wire.CodeUnavailable, "config %s has no source on node %s", config, nodeID)
		}
		if _, err := r.Puller.Sync(ctx, local, config, index); err != nil {
			return err
		}
	}
	return nil
}
