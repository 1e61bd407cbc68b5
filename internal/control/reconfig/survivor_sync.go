package reconfig

import (
	"cmp"
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/quorum/replication"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// SyncSurvivor applies the feeds of the sources on nodeIDs to this node's source of partitionID (R8). It needs no quorum,
// and unlike anti-entropy it also reads the destinations of a move or a split. It continues after a failed node or a
// damaged body, and then returns the first error. A later call continues an interrupted one.
func (r *Reconfigurer) SyncSurvivor(ctx context.Context, partitionID routing.PartitionID, nodeIDs []routing.NodeID) error {
	local := r.Replicas.GetReplica(partitionID)
	if local == nil {
		return wire.NewError(wire.CodeUnavailable, "node %s has no source of partition %s", r.Caller.NodeID, partitionID)
	}
	var skipped replication.SkippedRows
	var firstErr error
	var view *routing.Config // Stays set if a sync installs the commit of the split.
	for _, nodeID := range nodeIDs {
		config := local.GetConfig()
		if view = cmp.Or(config.GetChildView(), view); view != nil && config.FindIndex(nodeID) < 0 {
			config = view
		}
		firstErr = cmp.Or(firstErr, r.syncFromNode(ctx, local, config, nodeID, &skipped))
	}
	return cmp.Or(firstErr, skipped.CheckImported(local))
}

func (r *Reconfigurer) syncFromNode(ctx context.Context, local *replica.Replica, config *routing.Config, nodeID routing.NodeID, skipped *replication.SkippedRows) error {
	index := config.FindIndex(nodeID)
	if index < 0 {
		return wire.NewError(wire.CodeUnavailable, "config %s has no source on node %s", config, nodeID)
	}
	err := r.Puller.SyncReadableRows(ctx, local, config, index, skipped)
	if newer := peer.GetNewerConfig(config, err); config.IsView() && newer != nil &&
		(newer.PartitionID == config.PartitionID || !newer.Interval.Contains(config.Interval.Start)) {
		return nil // The split has committed, so ForceRecover leaves the child its interval (R14).
	}
	return err
}
