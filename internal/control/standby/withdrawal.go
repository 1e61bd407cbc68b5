package standby

import (
	"context"
	"errors"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file decides between the commit of a handover and the end of its promotion (R23). A worker requests a commit only after a
// conditional update has put its fence into the record. An update that ends the promotion first has the origin end that fence.

var errWithdrawn = errors.New("the promotion has been withdrawn")

func (r *record) isPromoting(promotionID uint64) bool {
	return r != nil && r.PromotionID == promotionID && r.FinalState == ""
}

// confirmPromotion returns errWithdrawn unless a quorum of the system bucket still holds the request with promotionID.
func (w *worker) confirmPromotion(ctx context.Context, promotionID uint64) error {
	known, err := w.service.records.Read(ctx, w.record.BucketID.String())
	if err == nil && !known.isPromoting(promotionID) {
		return errWithdrawn
	}
	return err
}

// recordCommit must succeed before the commit of the fence with fenceVersion is requested. It may return errWithdrawn.
func (w *worker) recordCommit(ctx context.Context, promotionID, fenceVersion uint64) error {
	return w.service.records.Update(ctx, w.record.BucketID.String(), func(known *record) (*record, error) {
		if !known.isPromoting(promotionID) {
			return nil, errWithdrawn
		}
		known.CommitFenceVersion = fenceVersion
		return known, nil
	})
}

// withdrawPromotion removes the request for a handover from known, and must run within the update of that record. If the origin
// has handed over already, it opens the standby instead, and leaves known as it is.
func (s *Service) withdrawPromotion(ctx context.Context, known *record, reason string) (isPromoted bool, err error) {
	if known.PromotionID == 0 || known.FinalState != "" {
		return false, nil
	}
	if isStandby, err := s.isStandby(ctx, known.BucketID); err != nil || !isStandby {
		return err == nil, err
	}
	if known.CommitFenceVersion != 0 {
		origin, err := s.callOrigin(ctx, known, adminapi.HandoverAbort)
		switch {
		case err == nil && hasHandedOver(origin, known.BucketID):
			return true, s.openStandby(ctx, known.BucketID, origin)
		case err != nil && wire.GetCode(err) != wire.CodeNoSuchBucket:
			return false, wire.NewError(wire.CodePreconditionFailed, "the handover may have committed, so the promotion continues; repeat this command, "+
				"or promote with --force if the origin is lost: %s", wire.GetStatus(err).Message)
		}
	}
	known.PromotionID, known.CommitFenceVersion, known.PromotionError = 0, 0, reason
	return false, nil
}

// isStandby reads the role from the sources of the bucket's root.
func (s *Service) isStandby(ctx context.Context, bucketID routing.PartitionID) (bool, error) {
	root, err := s.options.Reconfigurer.FetchConfig(ctx, bucketID)
	return err == nil && root.Settings.Site.Role == routing.RoleStandby, err
}
