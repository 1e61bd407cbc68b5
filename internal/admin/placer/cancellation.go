package placer

import (
	"context"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/routing"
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

// FindCancellation is Reconfigurer.FindCancellation.
func (p *Placer) FindCancellation(ctx context.Context, config *routing.Config, mustConfirm bool) (reason string, err error) {
	switch {
	case hasDerivedSourceID(config, drainSalt):
		return readCancellation(ctx, p.options.Nodes, string(config.Move.From), mustConfirm, drainCancelledReason,
			func(record *directory.NodeRecord) bool {
				return record != nil && !record.IsDraining && !record.IsRemoved
			})
	case isMovingForRebalance(config):
		return readCancellation(ctx, p.options.Rebalances, singletonID, mustConfirm, rebalanceCancelledReason,
			func(record *RebalanceRecord) bool { return record == nil })
	}
	return "", nil
}

// readCancellation returns reason if the record id, as a quorum holds it, satisfies isCancelled. Without mustConfirm it
// reads the quorum only if this node's copy does too.
func readCancellation[Record any](ctx context.Context, table Table[Record], id string, mustConfirm bool, reason string, isCancelled func(*Record) bool) (string, error) {
	if copied, _ := table.Get(id); !mustConfirm && !isCancelled(copied) {
		return "", nil
	}
	record, err := table.Read(ctx, id)
	if err != nil || !isCancelled(record) {
		return "", err
	}
	return reason, nil
}
