package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The plan chooses the node of a backfill source's fault so that no other event affects it, and only that node's process injects
// the fault. The cluster may move the copy elsewhere before the event. Shard 0 then moves it back, and tells the inject phase which
// move to interrupt.

// formatMoveKey returns the control key whose value is the version of the last config before move.
func formatMoveKey(move *plannedMove) string {
	return fmt.Sprintf("interrupted-move/%d/%x", move.bucket.index, move.keys.Start)
}

// prepareInterruptedMove returns when move's partition is settled, with a copy on move.from.
func (r *run) prepareInterruptedMove(ctx context.Context, move *plannedMove) error {
	for target := move.getPartition(); ; {
		if err := r.refreshBucket(ctx, move.bucket); err != nil {
			return err
		}
		config := target.configs.getNewest()
		switch {
		case config.IsMoving() || config.IsSplitting():
		case config.FindSource(routing.NodeID(move.from)) == nil:
			holder := r.findReplacement(config, move)
			r.logf("The cluster has moved the copy of %s from %s to %s. Moving it back.", move, move.from, holder)
			_, err := r.admin.MoveBucket(ctx, adminapi.MoveRequest{Name: move.bucket.name, PartitionID: config.PartitionID, From: holder, To: routing.NodeID(move.from)})
			if code := wire.GetCode(err); code != wire.CodeOK && code != wire.CodeConflict && code != wire.CodePreconditionFailed {
				return fmt.Errorf("move the copy back from %s: %w", holder, err)
			}
		case r.control == nil:
			return nil
		default:
			return r.control.putValue(ctx, formatMoveKey(move), config.Version)
		}
		if err := clock.Sleep(ctx, remotePollInterval); err != nil {
			return fmt.Errorf("wait for a settled copy on %s under config %s: %w", move.from, config, err)
		}
	}
}

// findReplacement returns the node of config that has taken the place of move.from: move.to, or else one in the same zone.
func (r *run) findReplacement(config *routing.Config, move *plannedMove) routing.NodeID {
	zone := findNode(r.nodes, move.from).Zone
	computeScore := func(source routing.Source) float64 {
		return 2*convertBool(string(source.NodeID) == move.to) + convertBool(source.Zone == zone)
	}
	return slices.MaxFunc(config.Sources, func(a, b routing.Source) int { return cmp.Compare(computeScore(a), computeScore(b)) }).NodeID
}

// followInterruptedMove closes move.prepared and move.ended in the inject phase. Shard 0 reports a move that fails.
func (r *run) followInterruptedMove(ctx context.Context, move *plannedMove) {
	defer close(move.ended)
	control, version := *r.control, uint64(0)
	control.pollInterval = remotePollInterval // Only this process polls.
	if r.sleepUntil(ctx, move.at) == nil && control.waitForValue(ctx, formatMoveKey(move), &version, r.getCompletionDeadline()) == nil {
		close(move.prepared)
		_ = waitForMoveEnd(ctx, move, version+1)
	}
}
