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

// SyncSurvivor applies the feeds of the copies on nodes to this node's source under the config base (R8). It needs no quorum,
// and unlike anti-entropy it also reads the destinations of a move or a split, and the copies that a move has removed or an unfinished rebuild has abandoned.
// It continues after a failed node or a damaged body, and then returns the first error. A later call continues an interrupted one.
func (r *Reconfigurer) SyncSurvivor(ctx context.Context, base wire.Fence, nodes []routing.Destination) error {
	local := r.Replicas.GetReplica(base.PartitionID)
	if local == nil {
		return wire.NewError(wire.CodeUnavailable, "node %s has no source of partition %s", r.Caller.NodeID, base.PartitionID)
	}
	installed := local.GetConfig()
	if installed.Version != base.ConfigVersion {
		return wire.NewError(wire.CodeConflict, "node %s has installed %s, not version %d", r.Caller.NodeID, installed, base.ConfigVersion)
	}
	var skipped replication.SkippedRows
	var firstErr error
	for _, node := range nodes {
		config := installed
		if child := config.GetChildView(); config.IsSplitting() && config.FindIndex(node.NodeID) < 0 && child.FindIndex(node.NodeID) >= 0 {
			config = child
		}
		firstErr = cmp.Or(firstErr, r.syncFromNode(ctx, local, config, node, &skipped))
	}
	return cmp.Or(firstErr, skipped.CheckImported(local))
}

func (r *Reconfigurer) syncFromNode(ctx context.Context, local *replica.Replica, config *routing.Config, node routing.Destination, skipped *replication.SkippedRows) error {
	if config.FindIndex(node.NodeID) < 0 {
		if _, err := r.Caller.ExchangeConfig(ctx, node.NodeID, node.Address, config.PartitionID, config); err != nil {
			return err
		}
		config = config.AddAbandonedSource(node)
	}
	err := r.Puller.SyncReadableRows(ctx, local, config, config.FindIndex(node.NodeID), skipped)
	if newer := peer.GetNewerConfig(config, err); config.IsView() && newer != nil &&
		(newer.PartitionID == config.PartitionID || !newer.Interval.Contains(config.Interval.Start)) {
		return nil // The split has committed, so ForceRecover leaves the child its interval (R14).
	}
	return err
}
