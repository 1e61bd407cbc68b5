package reconfig

import (
	"context"
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/requester"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// deletionTakeoverDelay is how long the sources leave a sealed bucket to the node that sealed it.
const deletionTakeoverDelay = time.Second

// DeleteBucket seals the bucket, lists a quorum at that version, and deletes or reopens it (R13). It returns once the
// name is free, or CodeNotEmpty.
func (r *Reconfigurer) DeleteBucket(ctx context.Context, bucketID routing.BucketID) error {
	if bucketID == routing.SystemBucketID {
		return wire.NewError(wire.CodeInvalid, "the system bucket cannot be deleted")
	}
	var maySeal bool
	config, err := r.Propose(ctx, bucketID, func(current *routing.Config) (*routing.Config, error) {
		if current.Status == routing.StatusOpen {
			// A seal refuses clients, so a bucket that plainly holds objects is spared one.
			page, err := r.Coordinator.List(ctx, current, &wire.ListRequest{Limit: 1})
			if err == nil && len(page.Items) > 0 {
				err = newNotEmptyError(current)
			}
			maySeal = maySeal || err == nil
			return current.ChangeStatus(routing.StatusSealed), err
		}
		maySeal = true
		return nil, nil
	})
	if err == nil {
		// The seal has started the deletion, and the sources would finish it without the client.
		config, err = r.Propose(requester.WithWaitCheck(ctx, nil), bucketID, func(current *routing.Config) (*routing.Config, error) {
			if current.Status == routing.StatusOpen {
				return nil, nil
			}
			return r.decideDeletion(ctx, current)
		})
	}
	// Whichever node has finished the deletion, the name is free only once the directory has recorded it.
	if known := r.Directory.GetConfig(bucketID); known != nil && known.Status == routing.StatusDeleted {
		err = r.Directory.RecordConfig(ctx, known)
	} else if err == nil {
		err = newNotEmptyError(config)
	}
	if err != nil && maySeal && wire.GetCode(err) != wire.CodeNotEmpty {
		return wire.NewError(wire.CodeOutcomeUnknown, "the bucket's sources may finish the deletion; last error: %v", err)
	}
	return err
}

func newNotEmptyError(config *routing.Config) error {
	return wire.NewError(wire.CodeNotEmpty, "bucket %s holds objects", config.Name)
}

// decideDeletion returns the successor of a sealed config.
func (r *Reconfigurer) decideDeletion(ctx context.Context, sealed *routing.Config) (*routing.Config, error) {
	page, err := r.Coordinator.ListAtVersion(ctx, sealed, &wire.ListRequest{Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(page.Items) > 0 {
		return sealed.ChangeStatus(routing.StatusOpen), nil
	}
	return sealed.ChangeStatus(routing.StatusDeleted), nil
}

// resumeDeletion runs on the sources of a sealed bucket, in case the node that sealed it has failed.
func (t *task) resumeDeletion(ctx context.Context) (time.Duration, error) {
	if time.Since(t.startedAt) < deletionTakeoverDelay/2 {
		return clock.AddJitter(deletionTakeoverDelay), nil
	}
	successor, err := t.decideDeletion(ctx, t.config)
	if err != nil && t.config.IsJoint() { // The old set may have the quorum that the joint config lacks.
		_, abortErr := t.watchMove(ctx)
		err = errors.Join(err, abortErr)
	}
	if err != nil {
		return 0, err
	}
	return t.proposeSuccessor(ctx, successor)
}
