package standby

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// A promotion is given up after maxFenceCount fences, or if no catch-up within maxLagDuration is short enough for one.
	maxFenceCount  = 5
	maxLagDuration = 5 * time.Minute
	// fenceGrace is how much longer than the requested refusal the origin waits for a standby that has failed.
	fenceGrace = 3 * time.Second
)

// promoteStandby runs the requested handover (R23). It returns the origin's state once that has handed over to this bucket, and
// otherwise nil. It withdraws the request after an error that no retry can cure.
func (w *worker) promoteStandby(ctx context.Context, current mode) (*adminapi.HandoverReply, error) {
	origin, err := w.runHandover(ctx, current)
	switch {
	case err == nil:
		return origin, nil
	case errors.Is(err, errWithdrawn):
		return nil, nil
	case wire.GetCode(err) != wire.CodeConflict:
		return nil, err // After a failed final round, origin is the state under a fence that has been aborted.
	}
	w.service.options.Logger.Warn("the promotion of a standby is given up", "bucket", w.getRoot().Name, "error", err)
	return nil, w.service.records.Update(ctx, w.record.BucketID.String(), func(known *record) (*record, error) {
		if !known.isPromoting(current.promotionID) {
			return known, nil
		}
		_, err := w.service.withdrawPromotion(ctx, known, wire.GetStatus(err).Message)
		return known, err
	})
}

func (w *worker) runHandover(ctx context.Context, current mode) (*adminapi.HandoverReply, error) {
	// An earlier worker may have left a fence, or have committed.
	if origin, err := w.origin.handOver(ctx, adminapi.HandoverRequest{Step: adminapi.HandoverAbort}); err != nil || hasHandedOver(origin, w.record.BucketID) {
		return origin, err
	} else if err := checkPromotable(origin, w.record); err != nil {
		return nil, err
	}
	if w.verifiedPromotionID != current.promotionID {
		w.tracker.UpdateState(func(known *progress) { known.Promotion = adminapi.Promotion{} })
		if err := w.catchUp(ctx); err != nil {
			return nil, err
		}
		if err := w.verifyListings(ctx); err != nil {
			return nil, err
		}
		w.verifiedPromotionID = current.promotionID
	}
	for w.tracker.GetState().Promotion.FenceCount < maxFenceCount {
		uncopiedUploadCount, err := w.countUncopiedUploads(ctx, current)
		if err == nil {
			err = w.reduceLag(ctx, current.maxRefusal)
		}
		if err == nil {
			err = w.confirmPromotion(ctx, current.promotionID)
		}
		if err != nil {
			return nil, err
		}
		w.tracker.UpdateState(func(known *progress) {
			known.Promotion.FenceCount++
			known.Promotion.OpenUploadCount = uncopiedUploadCount
		})
		if origin, err := w.tryHandover(ctx, current); err != nil || hasHandedOver(origin, w.record.BucketID) {
			return origin, err
		}
	}
	return nil, wire.NewError(wire.CodeConflict, "in %d attempts, the origin's last writes were not copied within the refusal of %v; pause large uploads, or raise --max-refusal",
		maxFenceCount, current.maxRefusal)
}

func (w *worker) countUncopiedUploads(ctx context.Context, current mode) (int, error) {
	if current.copiesUploads {
		return 0, nil
	}
	origin, err := w.origin.handOver(ctx, adminapi.HandoverRequest{Step: adminapi.HandoverDescribe})
	if err != nil {
		return 0, err
	}
	return origin.OpenUploadCount, nil
}

// reduceLag catches up repeatedly, until that takes so little time that the writes during it can be copied under the fence.
func (w *worker) reduceLag(ctx context.Context, maxRefusal time.Duration) error {
	for deadline := time.Now().Add(maxLagDuration); ; {
		startedAt := time.Now()
		if err := w.catchUp(ctx); err != nil || time.Since(startedAt) < maxRefusal/2 {
			return err
		} else if startedAt.After(deadline) {
			return wire.NewError(wire.CodeConflict, "the last catch-up took %v, and none in %v took under half of the refusal of %v; pause large uploads, or raise --max-refusal",
				time.Since(startedAt).Round(time.Millisecond), maxLagDuration, maxRefusal)
		}
	}
}

// tryHandover fences the origin once, and returns its resulting state. If the final round takes too long, the origin reopens while
// the round continues.
func (w *worker) tryHandover(ctx context.Context, current mode) (origin *adminapi.HandoverReply, err error) {
	w.fencedAt = time.Now()
	// The rest is for the commit and the opening, or for the abort. By default it also covers the 625 ms between a client's retries.
	abortCtx, abortNow := context.WithTimeout(ctx, current.maxRefusal*2/3)
	defer abortNow()
	fenced, err := w.origin.handOver(abortCtx, adminapi.HandoverRequest{Step: adminapi.HandoverBegin, Location: w.service.describeLocation(w.getRoot()),
		FenceTimeout: current.maxRefusal + fenceGrace})
	if err == nil && hasHandedOver(fenced, w.record.BucketID) {
		return fenced, nil
	}
	var abort sync.WaitGroup
	abort.Add(1)
	cancelAbort := context.AfterFunc(abortCtx, func() {
		defer abort.Done()
		// The origin must reopen even if ctx has ended. If this fails, it does so after FenceTimeout.
		_, _ = w.origin.handOver(context.WithoutCancel(ctx), adminapi.HandoverRequest{Step: adminapi.HandoverAbort})
	})
	if err == nil {
		err = w.catchUp(ctx)
	}
	if err == nil && abortCtx.Err() == nil {
		err = w.recordCommit(ctx, current.promotionID, fenced.Settings.Site.FenceVersion)
	}
	if err == nil && abortCtx.Err() == nil && cancelAbort() {
		return w.origin.handOver(ctx, adminapi.HandoverRequest{Step: adminapi.HandoverCommit, FenceVersion: fenced.Settings.Site.FenceVersion})
	}
	abortNow()
	abort.Wait()
	return fenced, err
}

// completeHandover opens the standby, whose origin has handed over to it.
func (w *worker) completeHandover(ctx context.Context, origin *adminapi.HandoverReply) error {
	if err := w.service.openStandby(ctx, w.record.BucketID, origin); err != nil {
		return err
	}
	if !w.fencedAt.IsZero() {
		w.tracker.UpdateState(func(known *progress) { known.Promotion.RefusalSeconds = time.Since(w.fencedAt).Seconds() })
	}
	w.service.options.Logger.Info("a standby has taken over from its origin", "bucket", w.getRoot().Name, "origin", origin.Location)
	return nil
}

// openWithoutHandover opens the standby of known, which has a FinalState or is open already.
func (s *Service) openWithoutHandover(ctx context.Context, known *record) error {
	if err := s.discardUploads(ctx, known); err != nil {
		return err
	}
	return s.openStandby(ctx, known.BucketID, nil)
}

// openStandby returns once every partition of the standby refuses imports and accepts writes. It adopts the ACL, the CORS and lifecycle
// rules and the versioning of origin, unless that is nil.
func (s *Service) openStandby(ctx context.Context, bucketID routing.PartitionID, origin *adminapi.HandoverReply) error {
	ctx = requester.WithWaitCheck(ctx, nil) // The record or the origin has decided.
	root, err := s.options.Reconfigurer.Propose(ctx, bucketID, func(current *routing.Config) (*routing.Config, error) {
		if current.Settings.Site.Role != routing.RoleStandby {
			return nil, nil
		}
		successor := current.BecomePrimary()
		if origin != nil {
			originSettings := &origin.Settings
			successor.Settings.IsPublicRead, successor.Settings.CORS = originSettings.IsPublicRead, originSettings.CORS
			successor.Settings.Lifecycle = originSettings.Lifecycle
			successor.Settings.Policy = originSettings.Policy
			successor.Settings.SetOwnership(originSettings.GetOwnership())
			successor.Settings.Versioning = cmp.Or(originSettings.Versioning, current.Settings.Versioning)
			s.adoptHistoryStart(&successor.Settings, originSettings)
			successor.Settings.Site.IsCompleteCopy = origin.IsComplete && s.options.Directory.GetClusterVersion() >= version.Cluster5
		}
		return successor, nil
	})
	if err == nil {
		err = s.options.Reconfigurer.PropagateState(ctx, root)
	}
	return wrapError(err, "open the standby")
}

// forceHandover returns nil once the origin accepts no more writes, or does not exist.
func (s *Service) forceHandover(ctx context.Context, origin *originClient, root *routing.Config) error {
	_, err := origin.handOver(requester.WithWaitCheck(ctx, nil), adminapi.HandoverRequest{Step: adminapi.HandoverForce, Location: s.describeLocation(root)})
	if wire.GetCode(err) == wire.CodeNoSuchBucket {
		return nil
	}
	return wrapError(err, "fence")
}
