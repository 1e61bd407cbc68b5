package reconfig

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// renewSourceID lets a backup from before a forced recovery (R11), or before an upgrade (R7), refill from empty.
// While the other sources are lost, it keeps its rows for another forced recovery.
func (t *task) renewSourceID(ctx context.Context) (time.Duration, error) {
	oldSet := t.config.GetOldSet()
	hasIntactMajority := func(replies *peer.Replies[wire.Vote]) bool {
		var intact routing.Set
		for index := range replies.Responders.All() {
			if !replies.Messages[index].Standing.IsLost {
				intact |= routing.NewSet(index)
			}
		}
		return intact.HasMajorityOf(oldSet)
	}
	replies, err := t.Caller.Probe(ctx, t.config, oldSet, hasIntactMajority)
	if peer.GetNewerConfig(t.config, err) != nil {
		return 0, nil
	} else if !hasIntactMajority(replies) {
		return 0, wire.NewError(wire.CodeUnavailable, "this copy of bucket %s predates a forced recovery or an upgrade, and waits for a majority of intact sources", t.config.Name)
	}
	return t.proposeSuccessor(ctx, t.config.RenewSourceID(t.ownIndex))
}
