package placer

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	drainCancelledReason     = "the drain was cancelled"
	rebalanceCancelledReason = "the rebalance was cancelled"
)

// The salts of deriveSourceID. Stored configs depend on their values.
const (
	rebalanceSalt = ""
	drainSalt     = "drain "
)

// deriveSourceID returns the ID that a rebalance or a drain gives to the incoming source of the move in config. All other
// source IDs are random, so any node can tell from a config alone which command started its move.
func deriveSourceID(config *routing.Config, salt string) routing.SourceID {
	const minSourceID = 1 << 63 // As in routing.DrawID.
	return routing.SourceID(xxh3.HashString(fmt.Sprintf("%s%s %d %s", salt, config.PartitionID, config.Move.RequestedAt, config.Move.To)) | minSourceID)
}

func hasDerivedSourceID(config *routing.Config, salt string) bool {
	incoming := config.FindSource(config.Move.To)
	return config.IsMoving() && incoming != nil && incoming.ID == deriveSourceID(config, salt)
}

func isMovingForRebalance(config *routing.Config) bool {
	return hasDerivedSourceID(config, rebalanceSalt)
}

// PlanCorrection is Reconfigurer.PlanCorrection.
func (p *Placer) PlanCorrection(ctx context.Context, config *routing.Config, now int64, mustConfirm bool) (*routing.Config, error) {
	switch {
	case hasDerivedSourceID(config, drainSalt):
		return planFromRecord(ctx, p.options.Nodes, string(config.Move.From), mustConfirm, func(record *directory.NodeRecord) (*routing.Config, error) {
			if record == nil || record.IsRemoved {
				return nil, nil
			} else if !record.IsDraining {
				return config.AbortMove(drainCancelledReason, now)
			}
			return inheritSchedule(config, record.DrainAt)
		})
	case isMovingForRebalance(config):
		return planFromRecord(ctx, p.options.Rebalances, singletonID, mustConfirm, func(record *RebalanceRecord) (*routing.Config, error) {
			if record == nil {
				return config.AbortMove(rebalanceCancelledReason, now)
			}
			return inheritSchedule(config, record.SwitchAt)
		})
	}
	return nil, nil
}

// inheritSchedule returns a successor whose move is as if it had started with switchAt, or nil if it already is or has been rescheduled.
func inheritSchedule(config *routing.Config, switchAt int64) (*routing.Config, error) {
	if !config.Move.InheritsSchedule() {
		return nil, nil
	}
	successor, err := PlanReschedule(config.Move, switchAt, config.Move.RequestedAt)(config)
	if successor != nil {
		successor.Move.SetInheritsSchedule(true) // The next command may miss this successor too.
	}
	return successor, err
}

// planFromRecord returns the result of plan for the record id, as a quorum holds it. Without mustConfirm it reads the
// quorum only if plan returns a successor for this node's copy.
func planFromRecord[Record any](ctx context.Context, table Table[Record], id string, mustConfirm bool, plan func(*Record) (*routing.Config, error)) (*routing.Config, error) {
	if copied, _ := table.Get(id); !mustConfirm {
		if successor, err := plan(copied); successor == nil {
			return nil, err
		}
	}
	record, err := table.Read(ctx, id)
	if err != nil {
		return nil, err
	}
	return plan(record)
}
