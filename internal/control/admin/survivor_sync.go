package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	operationSyncSurvivor = "bucket.sync-survivor"
	// survivorSyncTimeout bounds all syncs of one command, and leaves the rest of its timeout to the forced configs.
	survivorSyncTimeout = time.Minute
)

type syncSurvivorRequest struct {
	PartitionID routing.PartitionID `json:"partition_id"`
	NodeIDs     []routing.NodeID    `json:"node_ids"`
}

// listOtherIntactCopies returns the nodes besides survivorID that serve a feed of partition from a disk that is not lost.
// They include the destinations of a split in progress.
func listOtherIntactCopies(partition polledPartition, survivorID routing.NodeID) (nodeIDs []routing.NodeID) {
	addIntactSources := func(partitionID routing.PartitionID, sources []routing.Source) {
		for _, source := range sources {
			report, hasCopy := partition.view.GetNode(source.NodeID).Copies[partitionID]
			if hasCopy && source.NodeID != survivorID && !source.IsLost && !report.IsLost {
				nodeIDs = append(nodeIDs, source.NodeID)
			}
		}
	}
	addIntactSources(partition.config.PartitionID, partition.config.Sources)
	if partition.config.IsSplitting() {
		addIntactSources(partition.config.Split.ChildID, partition.config.Split.Sources)
	}
	return nodeIDs
}

// syncSurvivor makes the survivor import the writes of the intact copies that planned is about to abandon.
func (s *Service) syncSurvivor(ctx context.Context, partitionID routing.PartitionID, planned *recovery) error {
	if len(planned.intactNodeIDs) == 0 {
		return nil
	}
	survivorID := planned.survivor.NodeID
	err := s.callPeer(ctx, s.options.Addresses.Resolve(survivorID, planned.survivor.Address), survivorSyncTimeout,
		adminapi.Envelope{Operation: operationSyncSurvivor}, &syncSurvivorRequest{PartitionID: partitionID, NodeIDs: planned.intactNodeIDs}, nil)
	if err != nil && planned.isSurvivorNamed {
		planned.statement.Warning += fmt.Sprintf(" That copy has failed: %v.", err)
	} else if err != nil {
		return wire.NewError(wire.CodePreconditionFailed, "survivor %s has not yet copied the writes on %v (%v); repeat the command, or give them up with --survivor %s",
			survivorID, planned.intactNodeIDs, err, survivorID)
	}
	return nil
}

func (s *Service) serveSyncSurvivor(ctx context.Context, _ caller, request *syncSurvivorRequest) (empty, error) {
	return empty{}, s.options.Reconfigurer.SyncSurvivor(ctx, request.PartitionID, request.NodeIDs)
}
