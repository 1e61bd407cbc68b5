package reconfig

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// supersededSealTimeout is how long a partition that does not answer delays the renaming. It then counts as not empty.
const supersededSealTimeout = 10 * time.Second

// renameSuperseded runs on the sources of a root whose name a later bucket has taken. It seals the bucket, and then deletes
// it if it is empty, or reopens it under another name (R13).
func (t *task) renameSuperseded(ctx context.Context) (time.Duration, error) {
	t.warnOfPendingRename()
	if t.config.Status == routing.StatusOpen {
		return t.proposeSuccessor(ctx, t.config.ChangeStatus(routing.StatusSealed))
	}
	if err := t.Directory.RecordNameOwner(ctx, t.config.Name); err != nil {
		return 0, err
	}
	var successor *routing.Config
	err := t.PropagateState(ctx, t.config)
	if err == nil {
		successor, err = t.decideDeletion(ctx, t.config)
	}
	if err != nil && (t.config.Interval.IsWhole() || time.Since(t.startedAt) < supersededSealTimeout) {
		return 0, err
	}
	// A deletion raises CreatedAt, which orders buckets with one first version.
	isOrderedByTime := t.Directory.GetConfigByName(t.config.Name).FirstVersion == t.config.FirstVersion
	if err != nil || isOrderedByTime || successor.Status != routing.StatusDeleted {
		successor = t.config.ReopenAs(t.config.DeriveRecoveredName())
		if err := t.Directory.AssignName(ctx, successor.Name, t.config); err != nil {
			return 0, err
		}
		t.Logger.Warn("renaming a bucket whose name was reused after a forced recovery of the system bucket", "bucket", t.config.Name, "new_name", successor.Name)
	}
	return t.proposeSuccessor(ctx, successor)
}

// warnOfPendingRename logs the future name of a superseded bucket, once per config whose step has failed. No listing shows it.
func (t *task) warnOfPendingRename() {
	if t.failureCount == 1 && t.Directory.IsSuperseded(t.config) {
		t.Logger.Warn("a bucket whose name was reused is not renamed yet; start its other sources or, if they are lost, run the command",
			"bucket", t.config.Name, "command", "reelstore bucket force-recover "+t.config.DeriveRecoveredName())
	}
}

// claimName makes a bucket of disk format 1 supersede the others with its name, if the name's record holds it. Otherwise its
// next step is renameSuperseded. R2 gives the stale config of a deleted bucket no successor.
func (t *task) claimName(ctx context.Context) (time.Duration, error) {
	isOwner, err := t.Directory.CheckName(ctx, t.config)
	if err != nil || !isOwner || t.config.Status != routing.StatusOpen {
		return time.Nanosecond, err
	}
	return t.proposeSuccessor(ctx, t.config.AssignFirstVersion())
}
