package reconfig

import (
	"cmp"
	"context"
	"errors"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// checkDestinations returns successor, or an abort if successor would make a voter of a pending source on a node that is
// draining or removed. Whoever has started the move or the split may have seen the node's record long ago. It also returns
// a correction if the move's drain or rebalance was cancelled or rescheduled before the directory had the move.
//
// A rebuild has no pending step and cannot be aborted. Its commit fails instead, until the placer has replaced that source.
func (t *task) checkDestinations(ctx context.Context, successor *routing.Config) (*routing.Config, error) {
	config := t.config.GetChosen()
	if config.IsRebuilding() && !successor.IsJoint() && successor.Status != routing.StatusDeleted {
		return successor, t.confirmRebuild(ctx)
	}
	pending := cmp.Or(config.GetChildView(), config)
	if pending.IsJoint() || !cmp.Or(successor.GetChildView(), successor).IsJoint() || t.transfer.checks.areDestinationsConfirmed {
		return successor, nil
	}
	err := t.confirmNotDraining(ctx, config, listNodeIDs(pending, routing.StatePending))
	if err == nil {
		if correction, err := t.findCorrection(ctx, true); correction != nil || err != nil {
			return correction, err
		}
	}
	t.transfer.checks.areDestinationsConfirmed = err == nil
	rejection, isRejected := errors.AsType[*directory.DestinationError](err)
	switch {
	case isRejected && config.IsSplitting():
		return config.AbortSplit(wire.GetStatus(rejection).Message, t.getTime())
	case isRejected:
		return config.AbortMove(wire.GetStatus(rejection).Message, t.getTime())
	}
	return successor, err
}

// findCorrection is PlanCorrection for the task's move.
func (t *task) findCorrection(ctx context.Context, mustConfirm bool) (*routing.Config, error) {
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout)
	defer cancel()
	return t.PlanCorrection(ctx, t.config.GetChosen(), t.getTime(), mustConfirm)
}

// confirmRebuild is confirmNotDraining for the destinations of a rebuild. One success suffices, because a later drain sees the config.
func (t *task) confirmRebuild(ctx context.Context) (err error) {
	if !t.transfer.isRebuildConfirmed {
		err = t.confirmNotDraining(ctx, t.config, listNodeIDs(t.config, routing.StateJoining))
		t.transfer.isRebuildConfirmed = err == nil
	}
	return err
}

// confirmNotDraining records config before it reads the records of nodeIDs. A drain writes the record before it reads the
// configs, so at least one of the two sees the other. It returns an error while the system bucket is down.
func (r *Reconfigurer) confirmNotDraining(ctx context.Context, config *routing.Config, nodeIDs []routing.NodeID) error {
	recordContext, cancel := context.WithTimeout(ctx, peer.DefaultTimeout)
	defer cancel()
	recordErr := r.Directory.RecordConfig(recordContext, config) // This node's copy may have it from a single source.
	ctx, cancel = context.WithTimeout(ctx, peer.DefaultTimeout)
	defer cancel()
	return cmp.Or(r.Directory.CheckNotDraining(ctx, nodeIDs), recordErr)
}

func listNodeIDs(config *routing.Config, state routing.State) (nodeIDs []routing.NodeID) {
	for index := range config.SelectStates(state).All() {
		nodeIDs = append(nodeIDs, config.Sources[index].NodeID)
	}
	return nodeIDs
}
