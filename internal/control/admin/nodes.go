package admin

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const confirmTimeout = 10 * time.Second

// findNode returns the record of nodeID, which may be a removed node.
func (s *Service) findNode(ctx context.Context, nodeID routing.NodeID) (*directory.NodeRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	record, err := s.options.Directory.Nodes.Lookup(ctx, string(nodeID))
	if err == nil && record == nil {
		return nil, wire.NewError(wire.CodeNotFound, "node %q is not in the cluster", nodeID)
	}
	return record, err
}

func (s *Service) drainNode(ctx context.Context, principal caller, request *adminapi.DrainRequest) (*adminapi.DrainProgress, error) {
	if _, err := encodeSchedule(request.At); err != nil {
		return nil, err
	}
	if err := s.options.Directory.Refresh(ctx); err != nil {
		return nil, err
	}
	if _, err := s.findNode(ctx, request.NodeID); err != nil {
		return nil, err
	}
	s.collector.PollNodes(ctx, true)
	if err := s.placer.UpdateDrain(ctx, request); err != nil {
		return nil, err
	}
	if !request.ShouldCancel { // The status also reports the end of a drain, and fences nothing.
		if err := s.options.Directory.FenceCreations(ctx); err != nil {
			return nil, wire.NewError(wire.CodeOutcomeUnknown, "node %s is draining, but the creations in progress are not fenced: %v", request.NodeID, err)
		}
	}
	s.options.Logger.Info("drain updated", "node_id", request.NodeID, "at", request.At, "is_cancelled", request.ShouldCancel)
	defer s.workSignal.notifyWaiter()
	return s.getDrain(ctx, principal, &adminapi.NodeRequest{NodeID: request.NodeID})
}

// drainCheckingTable is the table of the nodes. It refuses an update that starts a drain unless checkDrain passes.
type drainCheckingTable struct {
	directory.Table[directory.NodeRecord]
	checkDrain func(routing.NodeID) error
}

func (t drainCheckingTable) Update(ctx context.Context, id string, update func(*directory.NodeRecord) (*directory.NodeRecord, error)) error {
	return t.Table.Update(ctx, id, func(current *directory.NodeRecord) (*directory.NodeRecord, error) {
		wasDraining := current != nil && current.IsDraining
		updated, err := update(current)
		if err == nil && updated != nil && updated.IsDraining && !wasDraining {
			err = t.CheckSerially(ctx, id, func() error { return t.checkDrain(updated.NodeID) })
		}
		return updated, err
	})
}

// checkDrainIsPossible returns an error if a bucket on nodeID has more sources than the nodes that would remain.
func (s *Service) checkDrainIsPossible(nodeID routing.NodeID) error {
	snapshot := &monitor.Snapshot{View: s.collector.GetView(), DeadTimeout: s.options.DeadTimeout}
	remainingCount := 0
	for _, record := range s.listNodeRecords() {
		// The drain of a dead node takes no copy away, so it does not depend on other dead ones.
		if !record.IsDraining && record.NodeID != nodeID && (!snapshot.IsDead(record.NodeID) || snapshot.IsDead(nodeID)) {
			remainingCount++
		}
	}
	if remainingCount >= routing.MaxSourceCount {
		return nil
	}
	for _, config := range s.options.Directory.ListPartitions() {
		// The system bucket counts wherever it is, because an earlier drain may be about to move it to nodeID.
		if sourceCount := config.GetNewSet().Count(); sourceCount > remainingCount && (config.FindSource(nodeID) != nil || config.PartitionID == routing.SystemBucketID) {
			return wire.NewError(wire.CodePreconditionFailed, "bucket %s needs %d nodes, and only %d would remain without %s; add a node first",
				config.Name, sourceCount, remainingCount, nodeID)
		}
	}
	return nil
}

func (s *Service) getDrain(ctx context.Context, _ caller, request *adminapi.NodeRequest) (*adminapi.DrainProgress, error) {
	snapshot, isDirectoryAvailable, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	record, err := s.findNode(ctx, request.NodeID)
	if err != nil {
		return nil, err
	}
	records := []*directory.NodeRecord{record}
	if drain := &s.placer.MeasureDrains(snapshot, records, isDirectoryAvailable)[0]; !drain.IsDone {
		return drain, nil
	}
	// Whatever has read the node's record before the drain is in the directory after this, or cannot add a voter any more.
	if err := s.options.Directory.FenceCreations(ctx); err != nil {
		return nil, err
	}
	return &s.placer.MeasureDrains(s.placer.TakeSnapshot(), records, true)[0], nil
}

func (s *Service) removeNode(ctx context.Context, principal caller, request *adminapi.NodeRequest) (empty, error) {
	drain, err := s.getDrain(ctx, principal, request)
	if err == nil && drain.IsDone && !drain.IsDraining { // The node is down, and new buckets may still choose it.
		if err = s.placer.UpdateDrain(ctx, &adminapi.DrainRequest{NodeID: request.NodeID}); err == nil {
			drain, err = s.getDrain(ctx, principal, request)
		}
	}
	switch {
	case err != nil:
		return empty{}, err
	case !drain.IsDone && !drain.IsDraining:
		return empty{}, wire.NewError(wire.CodeNotEmpty, "node %s is not drained and holds %d sources; run reelstore node drain %s", drain.NodeID, drain.RemainingCount, drain.NodeID)
	case !drain.IsDone && drain.RemainingCount == 0:
		return empty{}, wire.NewError(wire.CodeNotEmpty, "the drain of node %s has not finished: %s; run reelstore node drain %s to wait for it", drain.NodeID, drain.WaitReason, drain.NodeID)
	case !drain.IsDone:
		return empty{}, wire.NewError(wire.CodeNotEmpty, "the drain of node %s has not finished: it holds %d sources and %d old copies; run reelstore node drain %s to wait for it",
			drain.NodeID, drain.RemainingCount, drain.DiscardCount, drain.NodeID)
	}
	s.options.Logger.Info("removing a node", "node_id", request.NodeID)
	return empty{}, s.options.Directory.Nodes.Update(ctx, string(request.NodeID), func(record *directory.NodeRecord) (*directory.NodeRecord, error) {
		if record == nil || !record.IsDraining && !record.IsRemoved {
			return nil, wire.NewError(wire.CodeNotEmpty, "the drain of node %s was cancelled during its removal", request.NodeID)
		}
		record.IsRemoved, record.IsDraining, record.DrainAt = true, false, 0
		return record, nil
	})
}

func (s *Service) confirmDisk(ctx context.Context, _ caller, request *adminapi.NodeRequest) (empty, error) {
	if request.NodeID == s.options.Self.NodeID {
		if err := requester.CheckWaiting(ctx); err != nil { // The disk may have been restored since an abandoned request was sent.
			return empty{}, err
		}
		s.options.Logger.Warn("an operator confirmed that this disk was not restored")
		return empty{}, s.options.Replicas.ConfirmDisk()
	}
	record, err := s.findNode(ctx, request.NodeID)
	if err != nil {
		return empty{}, err
	}
	var target nodeDescription
	address := s.options.Addresses.Resolve(record.NodeID, record.Address)
	if err := s.callPeer(ctx, address, describeTimeout, adminapi.Envelope{Operation: operationDescribe}, empty{}, &target); err != nil {
		return empty{}, err
	}
	if target.NodeID != request.NodeID {
		return empty{}, wire.NewError(wire.CodeUnavailable, "node %s answers at %s, the address of node %s", target.NodeID, address, request.NodeID)
	}
	return empty{}, s.callPeer(ctx, address, confirmTimeout, adminapi.Envelope{Operation: adminapi.OperationConfirmDisk}, request, nil)
}
