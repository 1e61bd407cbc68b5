package placer

import (
	"context"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/placement"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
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
	snapshot := p.TakeSnapshot()
	now := snapshot.Now.UnixNano()
	var actions []action
	for _, config := range snapshot.Configs {
		switch {
		case !config.IsMoving() || config.Move.From != request.NodeID || config.IsRebuilding():
		case request.ShouldCancel && !snapshot.IsDead(request.NodeID):
			actions = append(actions, action{partitionID: config.PartitionID, nodeID: request.NodeID, plan: PlanAbort(config.Move, "the drain was cancelled", now)})
		case updated.DrainAt > previous.DrainAt && config.Move.ScheduledAt == previous.DrainAt:
			actions = append(actions, action{partitionID: config.PartitionID, nodeID: request.NodeID, plan: PlanReschedule(config.Move, updated.DrainAt, now)})
		}
	}
	return p.proposeActions(ctx, actions)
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
	var actions []action
	for _, move := range listStartedMoves(snapshot) {
		if move.started.Move.ScheduledAt > move.started.Move.RequestedAt {
			actions = append(actions, action{partitionID: move.PartitionID, plan: PlanReschedule(move.started.Move, switchAt, snapshot.Now.UnixNano())})
		}
	}
	return plan, p.proposeActions(ctx, actions)
}

// CancelRebalance ends the rebalance, and aborts its running moves, whichever placer started them.
func (p *Placer) CancelRebalance(ctx context.Context, now int64) error {
	if err := p.passLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer p.passLock.Release(1)
	if err := p.options.Rebalances.Update(ctx, singletonID, func(*RebalanceRecord) (*RebalanceRecord, error) { return nil, nil }); err != nil {
		return err
	}
	var actions []action
	for _, move := range listStartedMoves(p.TakeSnapshot()) {
		actions = append(actions, action{partitionID: move.PartitionID, plan: PlanAbort(move.started.Move, "the rebalance was cancelled", now)})
	}
	return p.proposeActions(ctx, actions)
}
