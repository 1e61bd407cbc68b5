package placer

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// GetLimits returns the limits in this node's copy of the directory.
func (p *Placer) GetLimits() adminapi.Limits {
	if limits, isFound := p.options.Limits.Get(singletonID); isFound {
		return *limits
	}
	return adminapi.Limits{MovesPerNode: DefaultMovesPerNode}
}

// UpdateLimits stores the limits that request sets, and returns all limits.
func (p *Placer) UpdateLimits(ctx context.Context, request *adminapi.LimitsRequest) (*adminapi.Limits, error) {
	var limits adminapi.Limits
	err := p.options.Limits.Update(ctx, singletonID, func(current *adminapi.Limits) (*adminapi.Limits, error) {
		if limits = (adminapi.Limits{MovesPerNode: DefaultMovesPerNode}); current != nil {
			limits = *current
		}
		applyValue(&limits.MovesPerNode, request.MovesPerNode)
		applyValue(&limits.BytesPerSecond, request.BytesPerSecond)
		applyValue(&limits.AreSplitsDisabled, request.AreSplitsDisabled)
		applyValue(&limits.AreLoadMovesDisabled, request.AreLoadMovesDisabled)
		applyValue(&limits.SplitBytes, request.SplitBytes)
		applyValue(&limits.SplitObjects, request.SplitObjects)
		applyValue(&limits.SplitLoad, request.SplitLoad)
		if limits.SplitBytes != 0 && limits.SplitBytes < minPartitionBytes || limits.SplitObjects != 0 && limits.SplitObjects < minPartitionObjects ||
			limits.SplitLoad != 0 && limits.SplitLoad < placement.MinLoad {
			return nil, wire.NewError(wire.CodeInvalid, "a limit for splits must be 0 for the default, or at least %d bytes, %d objects or a load of %d; got %d, %d and %d",
				minPartitionBytes, minPartitionObjects, placement.MinLoad, limits.SplitBytes, limits.SplitObjects, limits.SplitLoad)
		}
		if limits.MovesPerNode < 0 || limits.BytesPerSecond < 0 {
			return nil, wire.NewError(wire.CodeInvalid, "limits must not be negative; got %d moves per node and %d bytes per second",
				limits.MovesPerNode, limits.BytesPerSecond)
		}
		return new(limits), nil
	})
	return &limits, err
}

func applyValue[Value any](field, requested *Value) {
	if requested != nil {
		*field = *requested
	}
}

// UpdateDrain records request in the directory. It then aborts the node's running moves if the request cancels the
// drain, or postpones the moves that have the drain's previous schedule.
func (p *Placer) UpdateDrain(ctx context.Context, request *adminapi.DrainRequest) error {
	if err := p.passLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.passLock.Release(1)
	var previous, updated directory.NodeRecord
	err := p.options.Nodes.Update(ctx, string(request.NodeID), func(current *directory.NodeRecord) (*directory.NodeRecord, error) {
		if current == nil || current.IsRemoved && request.ShouldCancel {
			return nil, wire.NewError(wire.CodeNotFound, "node %q is not in the cluster", request.NodeID)
		}
		previous, updated = *current, *current
		if updated.IsDraining, updated.DrainAt = !current.IsRemoved, adminapi.EncodeTime(request.At); request.ShouldCancel {
			updated.IsDraining, updated.DrainAt = false, 0
		} else if request.ShouldKeepSchedule && current.IsDraining {
			updated.DrainAt = current.DrainAt
		}
		return new(updated), nil
	})
	if err != nil {
		return err
	}
	if !previous.IsDraining {
		p.mutex.Lock()
		delete(p.drainTrackers, request.NodeID)
		p.mutex.Unlock()
	}
	return p.changeMoves(ctx, func(snapshot *monitor.Snapshot, config *routing.Config) []action {
		return planDrainChange(snapshot, config, &previous, &updated)
	})
}

// changeMoves proposes the result of planChange for each config, after a command has written its record.
func (p *Placer) changeMoves(ctx context.Context, planChange func(*monitor.Snapshot, *routing.Config) []action) error {
	isRefreshed := p.refreshDirectory(ctx) // Another placer may have started moves.
	snapshot := p.TakeSnapshot()
	var actions []action
	for _, config := range snapshot.Configs {
		actions = append(actions, planChange(snapshot, config)...)
	}
	err := p.proposeActions(ctx, actions)
	if err == nil && !isRefreshed {
		err = wire.NewError(wire.CodeUnavailable, "the command is recorded, but may have missed moves, because the system bucket did not answer within %v; repeat it", proposalTimeout)
	}
	return err
}

// planDrainChange returns the action, if any, that the change of a node's record requires for the move of config.
func planDrainChange(snapshot *monitor.Snapshot, config *routing.Config, previous, updated *directory.NodeRecord) []action {
	nodeID, now := updated.NodeID, snapshot.Now.UnixNano()
	switch {
	case !config.IsMoving() || config.Move.From != nodeID || config.IsRebuilding():
	case !updated.IsDraining && !updated.IsRemoved && !snapshot.IsDead(nodeID):
		return []action{{partitionID: config.PartitionID, nodeID: nodeID, plan: PlanAbort(config.Move, drainCancelledReason, now)}}
	case previous.IsDraining && config.Move.ScheduledAt < updated.DrainAt && !needsRepair(snapshot, config):
		return []action{{partitionID: config.PartitionID, nodeID: nodeID, plan: PlanReschedule(config.Move, updated.DrainAt, now)}}
	}
	return nil
}

// needsRepair reports whether a source in the old set of config is dead or stalled.
func needsRepair(snapshot *monitor.Snapshot, config *routing.Config) bool {
	for index := range config.GetOldSet().All() {
		if snapshot.IsDead(config.Sources[index].NodeID) || snapshot.IsStalled(config, index) {
			return true
		}
	}
	return false
}

// planRebalanceChange is planDrainChange for a new rebalance, or for a cancellation if record is nil.
func planRebalanceChange(config *routing.Config, record *RebalanceRecord, now int64) []action {
	switch {
	case !isMovingForRebalance(config):
	case record == nil:
		return []action{{partitionID: config.PartitionID, plan: PlanAbort(config.Move, rebalanceCancelledReason, now)}}
	case config.Move.ScheduledAt > config.Move.RequestedAt || record.SwitchAt > now:
		return []action{{partitionID: config.PartitionID, plan: PlanReschedule(config.Move, record.SwitchAt, now)}}
	}
	return nil
}

// StartRebalance plans a rebalance that switches at switchAt, records it in the directory, and returns the plan. The
// running moves of a previous rebalance continue with the new schedule.
func (p *Placer) StartRebalance(ctx context.Context, switchAt int64) (placement.Plan, error) {
	if err := p.passLock.Acquire(ctx, 1); err != nil {
		return placement.Plan{}, err
	}
	defer p.passLock.Release(1)
	snapshot := p.TakeSnapshot()
	plan, record := PlanRebalance(snapshot), RebalanceRecord{ID: routing.DrawID[uint64](), SwitchAt: switchAt}
	if err := p.options.Rebalances.Update(ctx, singletonID, func(*RebalanceRecord) (*RebalanceRecord, error) { return &record, nil }); err != nil {
		return plan, err
	}
	p.setRebalance(newRebalance(record, snapshot, plan))
	return plan, p.changeMoves(ctx, func(snapshot *monitor.Snapshot, config *routing.Config) []action {
		return planRebalanceChange(config, &record, snapshot.Now.UnixNano())
	})
}

// CancelRebalance ends the rebalance, and aborts its running moves, whichever placer started them.
func (p *Placer) CancelRebalance(ctx context.Context, now int64) error {
	if err := p.passLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.passLock.Release(1)
	err := p.options.Rebalances.Update(ctx, singletonID, func(current *RebalanceRecord) (*RebalanceRecord, error) {
		return nil, p.recordRebalanceResult(ctx, current, "it was cancelled")
	})
	if err != nil {
		return err
	}
	return p.changeMoves(ctx, func(_ *monitor.Snapshot, config *routing.Config) []action {
		return planRebalanceChange(config, nil, now)
	})
}
