package standby

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	listTimeout     = 2 * time.Second
	listConcurrency = 64
)

// DescribeStandby describes the bucket of root, which must be or have been a standby.
func (s *Service) DescribeStandby(ctx context.Context, root *routing.Config) (*adminapi.Standby, error) {
	// A worker removes the record last, so this order never finds an open bucket without its result.
	known, err := s.records.Read(ctx, root.PartitionID.String())
	if err == nil {
		root, err = s.options.Reconfigurer.FetchConfig(ctx, root.PartitionID)
	}
	if err == nil && known == nil {
		err = checkFormerStandby(root)
	}
	if err != nil {
		return nil, err
	}
	saved, err := s.loadProgress(ctx, root)
	if err != nil {
		return nil, err
	}
	return new(s.createDescription(root, known, &saved)), nil
}

// createDescription takes a nil record for one that has been removed in a final state.
func (s *Service) createDescription(root *routing.Config, known *record, saved *progress) adminapi.Standby {
	standby := adminapi.Standby{Name: root.Name, Origin: cmp.Or(root.Settings.Site.Location, saved.Origin), CaughtUpAt: saved.CaughtUpAt,
		CopiedChangeCount: saved.ChangeCount, CopiedByteCount: saved.ByteCount, Error: saved.Error, Cursor: saved.Cursor, Promotion: saved.Promotion}
	isStandby := root.Settings.Site.Role == routing.RoleStandby
	switch {
	case known == nil:
		standby.State = cmp.Or(saved.FinalState, adminapi.StandbyPromoted)
		return standby
	case !isStandby && known.FinalState != "":
		standby.State, standby.IsOriginUnfenced = known.FinalState, known.FinalState == adminapi.StandbyForced
		return standby
	case !isStandby || known.FinalState != "" || known.PromotionID != 0:
		standby.State = adminapi.StandbyPromoting
	case saved.CaughtUpAt.IsZero():
		standby.State = adminapi.StandbyCopying
	default:
		standby.State = adminapi.StandbyFollowing
	}
	standby.LagSeconds, standby.PromotionError = saved.computeLag(root, s.options.Clock()).Seconds(), known.PromotionError
	return standby
}

// ListStandbys describes up to limit of the standbys in this node's copy of the directory, with the highest lag first.
func (s *Service) ListStandbys(ctx context.Context, limit int) []adminapi.Standby {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	records := s.records.List()
	standbys := make([]adminapi.Standby, len(records))
	var reads errgroup.Group
	reads.SetLimit(listConcurrency)
	for index, known := range records {
		root := s.options.Directory.GetConfig(known.BucketID)
		if root == nil || root.Status == routing.StatusDeleted {
			continue
		}
		reads.Go(func() error {
			saved, err := s.loadProgress(ctx, root)
			if saved.Cursor = ""; err != nil {
				saved.Error = err.Error()
			}
			standbys[index] = s.createDescription(root, known, &saved)
			return nil
		})
	}
	_ = reads.Wait() // No read returns an error.
	standbys = slices.DeleteFunc(standbys, func(standby adminapi.Standby) bool { return standby.Name == "" })
	slices.SortStableFunc(standbys, func(first, second adminapi.Standby) int { return cmp.Compare(second.LagSeconds, first.LagSeconds) })
	return standbys[:min(len(standbys), limit)]
}
