package reconfig

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// confirmedRemoval starts the grace period of a removed source. It holds under all later versions of its epoch.
type confirmedRemoval struct {
	sourceID    routing.SourceID
	epoch       uint64
	confirmedAt time.Time
}

// discardSource runs on a removed source. It deletes the data once the removal is confirmed and the grace period has passed (R10).
func (t *task) discardSource(ctx context.Context) (time.Duration, error) {
	sourceID := t.local.GetSourceID()
	if t.local.GetConfig().Version != t.config.Version {
		return 0, nil // sourceID may be that of a later source, which t.config has not removed.
	}
	if t.removal.sourceID != sourceID || t.removal.epoch != t.config.Epoch {
		if err := t.confirmRemoval(ctx, t.config, sourceID); err != nil {
			return 0, err
		}
		*t.removal = confirmedRemoval{sourceID, t.config.Epoch, time.Now()}
	}
	if remaining := t.DiscardGrace - time.Since(t.removal.confirmedAt); remaining > 0 {
		return remaining, nil
	}
	return minRetryDelay, t.local.Discard(t.config.Version) // The next step finds the bucket settled.
}

// confirmRemoval returns once a majority of the new set has installed config, the directory has recorded it, and
// sourceID is on the branch of config.
func (r *Reconfigurer) confirmRemoval(ctx context.Context, config *routing.Config, sourceID routing.SourceID) error {
	if config.Status != routing.StatusDeleted {
		newSet := config.GetNewSet()
		_, err := r.Caller.Probe(ctx, config, newSet, func(replies *peer.Replies[wire.Vote]) bool { return replies.Responders.HasMajorityOf(newSet) })
		if err == nil && config.IsRebuilding() { // Only the probe reveals a config that has ended the rebuild.
			err = wire.NewError(wire.CodeUnavailable, "the survivor of a forced recovery holds the only other copy of bucket %s", config.Name)
		}
		if err == nil {
			err = r.checkSameBranch(ctx, config, sourceID)
		}
		if err != nil {
			return err
		}
	}
	return r.Directory.RecordConfig(ctx, config)
}

// replacedSource is a removed source on a node that has another source of the partition since.
type replacedSource struct {
	local         *replica.Replica
	sourceID      routing.SourceID
	hasGraceEnded bool
}

// discardReplacedSource is discardSource for source. It runs beside the steps of the node's new source.
func (r *Reconfigurer) discardReplacedSource(ctx context.Context, source replacedSource) time.Duration {
	var err error
	if !slices.Contains(source.local.ListReplacedSources(), source.sourceID) {
		return 0
	} else if source.hasGraceEnded {
		err = source.local.DiscardReplacedSource(source.sourceID)
	} else if err = r.confirmRemoval(ctx, source.local.GetConfig(), source.sourceID); err == nil {
		source.hasGraceEnded = true
		r.discards.AddAfter(source, r.DiscardGrace)
	}
	if err != nil {
		return clock.AddJitter(maxRetryDelay)
	}
	return 0
}
