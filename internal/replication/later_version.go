package replication

import (
	"context"

	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// getStepConfig returns the installed config if the transfer fills an incoming source whose move or split is still at the
// same step, and otherwise t.config.
func (t transfer) getStepConfig() *routing.Config {
	if local, isReplica := t.sink.(*replica.Replica); isReplica {
		installed, ownIndex := local.GetConfig(), t.config.FindIndex(t.caller.NodeID)
		if installed.Version > t.config.Version && ownIndex >= 0 && !t.config.GetOldSet().Contains(ownIndex) && t.config.IsSameStep(installed) {
			return installed
		}
	}
	return t.config
}

// importBatchAcrossVersions is importBatch under getStepConfig. A change of settings then repeats one batch, and not its
// whole page. Each attempt fetches and stores under one version (R3).
func (t transfer) importBatchAcrossVersions(ctx context.Context, batch []*wire.FeedRow) ([]*wire.FeedRow, error) {
	for {
		t.config = t.getStepConfig()
		lacking, err := t.importBatch(ctx, batch)
		if peer.GetNewerConfig(t.config, err) == nil || t.getStepConfig() == t.config {
			return lacking, err
		}
	}
}
