package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	operationSyncSurvivor = "bucket.sync-survivor"
	// survivorSyncTimeout bounds all syncs of one command, and leaves the rest of its timeout to the forced configs.
	survivorSyncTimeout = time.Minute
)

type syncSurvivorRequest struct {
	Base  wire.Fence            `json:"base"`
	Nodes []routing.Destination `json:"nodes"`
}

// isUsableRemainder reports whether a lost or removed copy has content that a survivor may import. The nodes restore that of the
// system bucket in any case (R13).
func isUsableRemainder(report monitor.CopyReport) bool {
	return report.HasContent() && !report.HasRowsOfEarlierEpoch && report.PartitionID != routing.SystemBucketID
}

// listOtherCopies returns the sources besides survivorID that may hold a write of partition. They include restored disks, and the
// destinations of a split in progress.
func listOtherCopies(partition polledPartition, survivorID routing.NodeID) (nodes []routing.Destination) {
	addSources := func(partitionID routing.PartitionID, sources []routing.Source) {
		for _, source := range sources {
			report, hasCopy := partition.view.GetNode(source.NodeID).Copies[partitionID]
			if hasCopy && source.NodeID != survivorID && (!source.IsLost && !report.IsLost || isUsableRemainder(report)) {
				nodes = append(nodes, routing.Destination{NodeID: source.NodeID, Address: source.Address})
			}
		}
	}
	addSources(partition.config.PartitionID, partition.config.Sources)
	if partition.config.IsSplitting() {
		addSources(partition.config.Split.ChildID, partition.config.Split.Sources)
	}
	return nodes
}

// listAbandonedCopies returns the nodes that keep a copy which a move of partition has removed, or which its unfinished rebuild has
// abandoned. The latter count only if that rebuild's survivor has no intact copy any more, since its destinations may lack most of it.
// No config lists those nodes, so it then also returns each node that is down.
func listAbandonedCopies(partition polledPartition, snapshot *monitor.Snapshot) (nodes []routing.Destination, silentNodeIDs []routing.NodeID) {
	config := partition.config
	hasLostSurvivor := partition.view.HasLostSurvivor(config)
	for _, record := range snapshot.Nodes {
		node := snapshot.GetNode(record.NodeID)
		switch report := node.Copies[config.PartitionID]; {
		case record.IsRemoved || config.FindSource(record.NodeID) != nil:
		case node.IsDown():
			if hasLostSurvivor {
				silentNodeIDs = append(silentNodeIDs, record.NodeID)
			}
		case hasLostSurvivor && report.HasContent() && !report.HasRowsOfEarlierEpoch,
			// Any other copy may predate a forced recovery, and hold rows that it has lost.
			isUsableRemainder(report) && (!config.WasForced() || config.Move.From == record.NodeID):
			nodes = append(nodes, record.Destination)
		}
	}
	return nodes, silentNodeIDs
}

func listDestinationIDs(nodes []routing.Destination) (nodeIDs []routing.NodeID) {
	for _, node := range nodes {
		nodeIDs = append(nodeIDs, node.NodeID)
	}
	return nodeIDs
}

// syncSurvivor makes the survivor import the writes of the copies that planned is about to abandon.
func (s *Service) syncSurvivor(ctx context.Context, config *routing.Config, planned *recovery) error {
	if len(planned.otherCopies) == 0 {
		return nil
	}
	survivorID := planned.survivor.NodeID
	err := s.callPeer(ctx, s.options.Addresses.Resolve(survivorID, planned.survivor.Address), survivorSyncTimeout,
		adminapi.Envelope{Operation: operationSyncSurvivor}, &syncSurvivorRequest{Base: wire.NewFence(config), Nodes: planned.otherCopies}, nil)
	if wire.GetCode(err) == wire.CodeConflict {
		return wire.NewError(wire.CodeConflict, "the config has changed during the forced recovery; repeat the command: %v", err)
	} else if err != nil && planned.isSurvivorNamed {
		s.options.Logger.Warn("a forced recovery goes on without the writes that its survivor has failed to copy", "survivor", survivorID, "bucket", config.Name, "error", err)
		planned.statement.Warning += fmt.Sprintf(" That copy has failed: %v.", err)
	} else if err != nil {
		return wire.NewError(wire.CodePreconditionFailed, "survivor %s has not yet copied the writes on %v (%v); repeat the command, or give them up with --survivor %s",
			survivorID, listDestinationIDs(planned.otherCopies), err, survivorID)
	}
	return nil
}

func (s *Service) serveSyncSurvivor(ctx context.Context, _ caller, request *syncSurvivorRequest) (empty, error) {
	return empty{}, s.options.Reconfigurer.SyncSurvivor(ctx, request.Base, request.Nodes)
}
