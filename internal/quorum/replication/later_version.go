package replication

import (
	"slices"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// getStepConfig returns the installed config if that is at the same step as t.config, with the same sources and keys, and
// otherwise t.config.
func (t transfer) getStepConfig() *routing.Config {
	if local, isReplica := t.sink.(*replica.Replica); isReplica {
		installed := local.GetConfig()
		if installed.Version > t.config.Version && t.config.IsSameStep(installed) && installed.Interval == t.config.Interval &&
			slices.Equal(installed.Sources, t.config.Sources) {
			return installed
		}
	}
	return t.config
}

// runAcrossVersions calls runAttempt under getStepConfig. A change of settings then repeats one batch or chunk, and neither
// its whole page nor its wait for bandwidth. Each attempt fetches and stores under one version (R3).
func (t transfer) runAcrossVersions(runAttempt func(attempt transfer) error) error {
	t.hasReservation = new(atomic.Bool)
	for {
		t.config = t.getStepConfig()
		if err := runAttempt(t); peer.GetNewerConfig(t.config, err) == nil || t.getStepConfig() == t.config {
			return err
		}
	}
}
