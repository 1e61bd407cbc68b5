package reconfig

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// deletionTakeoverDelay is how long the sources leave a sealed bucket to the node that sealed it.
	deletionTakeoverDelay = time.Second
	// sealTimeout is how long a split bucket stays sealed while one of its partitions cannot be listed.
	sealTimeout = 30 * time.Second
)

// DeleteBucket seals the bucket, lists a quorum of each partition under that seal, and deletes or reopens it (R13, R17).
// It returns once the name is free, or CodeNotEmpty.
//
// beforeSeal, unless it is nil, runs once the open bucket has been found empty. Its error leaves the bucket as it is.
func (r *Reconfigurer) DeleteBucket(ctx context.Context, bucketID routing.PartitionID, beforeSeal func(context.Context, *routing.Config) error) error {
	if bucketID == routing.SystemBucketID {
		return wire.NewError(wire.CodeInvalid, "the system bucket cannot be deleted")
	}
	config, err := r.Propose(ctx, bucketID, func(current *routing.Config) (*routing.Config, error) {
		if current.Status == routing.StatusOpen {
			// A seal refuses clients, so a bucket that plainly holds objects is spared one.
			err := r.coverKeys(ctx, current, func(ctx context.Context, config *routing.Config, from string) (end string, err error) {
				if !config.IsRoot() && config.LacksState(current) { // It may have the seal of an earlier deletion.
					if config, err = r.proposeState(ctx, config.PartitionID, current); err != nil {
						return "", err
					}
				}
				page, err := r.Coordinator.FindFirstItem(ctx, config, from)
				return checkEmptyPage(config, page, err)
			})
			if err == nil && beforeSeal != nil {
				err = beforeSeal(ctx, current)
			}
			if wire.GetCode(err) == wire.CodeUnavailable { // The listing may have met the seal of another deletion.
				if newest, _ := r.Directory.ConfirmOpen(ctx, current); newest.Version > current.Version {
					return nil, &wire.Status{Code: wire.CodeRedirect, Config: newest}
				}
			}
			sealed := current.ChangeStatus(routing.StatusSealed)
			if err == nil && requester.IsCommand(ctx) {
				err = r.Directory.RecordDeletionIntent(ctx, sealed)
			}
			return sealed, err
		}
		return nil, nil
	})
	var refusal error
	isSealed := err == nil // A failure of Propose says itself whether the seal may still be chosen.
	if isSealed {
		// Another node reopens a split bucket also because it cannot list it.
		if refusal = newNotEmptyError(config); !config.Interval.IsWhole() {
			refusal = wire.NewError(wire.CodeUnavailable, "bucket %s was reopened", config.Name)
		}
		// The seal has started the deletion, and the sources would finish it without the client.
		config, err = r.Propose(requester.WithWaitCheck(ctx, nil), bucketID, func(current *routing.Config) (*routing.Config, error) {
			if current.Status == routing.StatusOpen {
				return nil, nil
			}
			successor, err := r.decideDeletion(ctx, current)
			if err == nil && successor.Status == routing.StatusOpen {
				refusal = newNotEmptyError(current)
			}
			return successor, err
		})
	}
	if err == nil {
		r.tryPropagateState(ctx, config)
	}
	// Whichever node has finished the deletion, the name is free only once the directory has recorded it.
	if known := r.Directory.GetConfig(bucketID); known != nil && known.Status == routing.StatusDeleted {
		isSealed, err = true, r.Directory.RecordConfig(ctx, known)
	} else if err == nil {
		err = refusal
	}
	if err != nil && isSealed && wire.GetCode(err) != wire.CodeNotEmpty {
		return wire.NewError(wire.CodeOutcomeUnknown, "the bucket's sources may finish the deletion; last error: %v", err)
	}
	return err
}

func newNotEmptyError(config *routing.Config) error {
	if config.Settings.IsVersioned() {
		return wire.NewError(wire.CodeNotEmpty, "bucket %s holds objects, versions or delete markers", config.Name)
	}
	return wire.NewError(wire.CodeNotEmpty, "bucket %s holds objects", config.Name)
}

// checkEmptyPage returns the end of the page's coverage, or CodeNotEmpty.
func checkEmptyPage(config *routing.Config, page *wire.ListReply, err error) (end string, _ error) {
	if err != nil {
		return "", err
	} else if len(page.Items) > 0 {
		return "", newNotEmptyError(config)
	}
	return page.End, nil
}

// decideDeletion returns the successor of a root's sealed config.
func (r *Reconfigurer) decideDeletion(ctx context.Context, sealed *routing.Config) (*routing.Config, error) {
	deletedAt := max(r.getTime(), sealed.GetLastUntrackedWriteAt())
	var mutex sync.Mutex // coverKeys lists the partitions concurrently.
	raiseDeletedAt := func(tombstoneTime int64) {
		mutex.Lock()
		defer mutex.Unlock()
		deletedAt = max(deletedAt, tombstoneTime)
	}
	err := r.coverKeys(ctx, sealed, func(ctx context.Context, config *routing.Config, from string) (end string, err error) {
		if config.IsRoot() {
			return r.listUnderSeal(ctx, sealed, sealed, from, raiseDeletedAt)
		}
		if config, err = r.proposeState(ctx, config.PartitionID, sealed); err != nil {
			return "", err
		}
		err = peer.RunOnNewest(config, func(config *routing.Config) (err error) {
			if end, err = r.listUnderSeal(ctx, sealed, config, from, raiseDeletedAt); err == nil && !r.Directory.IsRecorded(config) {
				err = r.Directory.RecordConfig(ctx, config) // The next bucket with the name starts above this version.
			}
			return err
		})
		return end, err
	})
	switch wire.GetCode(err) {
	case wire.CodeOK:
		return sealed.MarkDeleted(deletedAt), nil
	case wire.CodeNotEmpty:
		return sealed.ChangeStatus(routing.StatusOpen), nil
	}
	return nil, err
}

// listUnderSeal is checkEmptyPage for a listing under exactly config, which must have the state of the root's config sealed.
// It calls raiseDeletedAt with the time of the partition's last tombstone.
func (r *Reconfigurer) listUnderSeal(ctx context.Context, sealed, config *routing.Config, from string, raiseDeletedAt func(int64)) (end string, err error) {
	if config.StateVersion != sealed.StateVersion || !config.Interval.Contains(from) {
		return "", wire.NewError(wire.CodeUnavailable, "config %s does not hold %q under the seal of version %d", config, from, sealed.StateVersion)
	}
	page, err := r.Coordinator.ListFirstItem(ctx, config, from)
	if err == nil {
		raiseDeletedAt(page.LastDeletedAt)
	}
	return checkEmptyPage(config, page, err)
}

// resumeDeletion runs on the sources of a sealed root, in case the node that sealed it has failed.
func (t *task) resumeDeletion(ctx context.Context) (time.Duration, error) {
	if time.Since(t.startedAt) < deletionTakeoverDelay/2 {
		return clock.AddJitter(deletionTakeoverDelay), nil
	}
	successor, err := t.decideDeletion(ctx, t.config)
	switch {
	case err != nil && !t.config.Interval.IsWhole() && time.Since(t.startedAt) > sealTimeout:
		successor, err = t.config.ChangeStatus(routing.StatusOpen), nil
	case err != nil && (t.config.IsJoint() || t.config.IsSplitting()): // The old set may have the quorum that the joint config lacks.
		_, abortErr := t.watchMove(ctx)
		err = errors.Join(err, abortErr)
	}
	if err == nil {
		successor, err = t.chooseSuccessor(ctx, t.config, successor)
	}
	if err == nil {
		t.tryPropagateState(ctx, successor)
	}
	return 0, err
}
