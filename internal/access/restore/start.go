package restore

import (
	"context"
	"math"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The ID of a restore has its state version in the low 32 bits, and bits of the bucket's ID above them, because a state version
// orders only the writes of its own bucket. It fits the integers of JSON.
const (
	stateVersionMask = math.MaxUint32
	bucketTagMask    = 1<<53 - 1 - stateVersionMask
)

func computeBucketTag(config *routing.Config) uint64 {
	return uint64(config.GetBucketID()) & bucketTagMask
}

// resolveID sets StateVersion from ResumeID. An ID of release fbce5825 has no tag, and may be that of a standby's origin.
func (r *Restore) resolveID(config *routing.Config) error {
	r.bucketTag = computeBucketTag(config)
	if r.ResumeID == 0 {
		return nil
	}
	stateVersion := r.ResumeID & stateVersionMask
	if tag := r.ResumeID - stateVersion; tag != r.bucketTag && (tag != 0 || config.Settings.Site.Generation > 0) {
		return wire.NewError(wire.CodeInvalid, "restore %d was started in another bucket than %s, such as its origin before a handover; "+
			"a new restore also replaces the writes since", r.ResumeID, r.Bucket)
	} else if stateVersion == 0 || stateVersion > config.StateVersion {
		return wire.NewError(wire.CodeInvalid, "restore %d of bucket %s has never been started", r.ResumeID, r.Bucket)
	}
	r.StateVersion = stateVersion
	return nil
}

// GetID returns the ResumeID that continues the restore, or 0 if it has not been started.
func (r *Restore) GetID() uint64 {
	if r.StateVersion == 0 {
		return 0
	}
	return r.bucketTag | r.StateVersion
}

// Start follows Check and precedes Run. It sets StateVersion if that is 0. A resumed restore sends the command too, so that a node
// checks the admin right before the first key, and writes an audit record.
func (r *Restore) Start(ctx context.Context, admin *adminapi.Client) error {
	stateVersion, err := admin.StartRestore(ctx, r.Bucket)
	if err == nil && r.StateVersion == 0 {
		r.StateVersion = stateVersion
	}
	return err
}
