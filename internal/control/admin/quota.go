package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// quotaInterval also bounds how often a quota changes the configs of its bucket.
	quotaInterval      = 5 * time.Second
	quotaUpdateTimeout = 5 * time.Second
)

func (s *Service) setQuota(ctx context.Context, principal caller, request *adminapi.QuotaRequest) (adminapi.Quota, error) {
	for _, limit := range []*int64{request.MaxBytes, request.MaxObjects} {
		if limit != nil && *limit < 0 {
			return adminapi.Quota{}, wire.NewError(wire.CodeInvalid, "the limit %d is negative; 0 removes a limit", *limit)
		}
	}
	config, err := s.updateSettingsAs(ctx, principal, request.Name, localScope, func(settings *routing.Settings) {
		quota := &settings.Quota
		if limit := request.MaxBytes; limit != nil {
			quota.MaxBytes, quota.HasReachedBytes = *limit, quota.HasReachedBytes && *limit > 0 && *limit <= quota.MaxBytes
		}
		if limit := request.MaxObjects; limit != nil {
			quota.MaxObjects, quota.HasReachedObjects = *limit, quota.HasReachedObjects && *limit > 0 && *limit <= quota.MaxObjects
		}
	})
	if err != nil {
		return adminapi.Quota{}, err
	}
	return adminapi.NewQuota(config.Settings.Quota), nil
}

// runQuotaChecks tells the partitions of each split bucket, while this node leads, whether their total has reached the quota.
func (s *Service) runQuotaChecks(ctx context.Context) {
	for clock.Sleep(ctx, quotaInterval) == nil {
		if !s.isPlacing.Load() {
			continue
		}
		snapshot := s.placer.TakeSnapshot()
		limited := slices.DeleteFunc(slices.Clone(snapshot.Configs), func(config *routing.Config) bool { return !config.Settings.Quota.IsSet() })
		for _, partitions := range groupByBucket(limited) {
			if next := planQuota(snapshot.View, partitions); next != partitions[0].Settings.Quota {
				s.replaceQuota(ctx, partitions[0], next)
			}
		}
	}
}

// planQuota returns the quota that partitions, the first of which is the root, should have.
func planQuota(view monitor.View, partitions []*routing.Config) routing.Quota {
	root := partitions[0]
	if len(partitions) == 1 || root.Status != routing.StatusOpen || root.Settings.Site.Role != routing.RolePrimary {
		return root.Settings.Quota
	}
	for index, config := range partitions {
		isComplete := config.Interval.End == "" || index+1 < len(partitions) && partitions[index+1].Interval.Start == config.Interval.End
		if !isComplete || config.GetCarriedChild() != nil || view.IsCountUnknown(config) { // The total would omit rows, or count them twice.
			return root.Settings.Quota
		}
	}
	total, _ := sumUsage(view, partitions)
	return root.Settings.Quota.RecordTotal(total)
}

func (s *Service) replaceQuota(ctx context.Context, root *routing.Config, next routing.Quota) {
	ctx, cancel := context.WithTimeout(ctx, quotaUpdateTimeout)
	defer cancel()
	_, err := s.updateSettings(ctx, root.Name, localScope, func(settings *routing.Settings) {
		if settings.Quota == root.Settings.Quota && settings.CreatedAt == root.Settings.CreatedAt {
			settings.Quota = next
		}
	})
	s.options.Logger.Info("quota state changed", "bucket", root.Name, "has_reached_bytes", next.HasReachedBytes, "has_reached_objects", next.HasReachedObjects, "error", err)
}

func sumUsage(view monitor.View, partitions []*routing.Config) (total routing.Usage, requestRate float64) {
	for _, config := range partitions {
		load := view.GetLoad(config)
		total.ByteCount, total.ObjectCount = total.ByteCount+load.ByteCount+load.PartBytes, total.ObjectCount+load.ObjectCount
		requestRate += load.RequestRate
	}
	return total, requestRate
}

// listTopUsages returns the limit largest buckets, as many of the busiest, and as many of those nearest to their quotas.
func listTopUsages(snapshot *monitor.Snapshot, limit int) (top []adminapi.BucketUsage) {
	var others []adminapi.BucketUsage
	for _, partitions := range groupByBucket(snapshot.Configs) {
		if root := partitions[0]; root.PartitionID != routing.SystemBucketID {
			total, requestRate := sumUsage(snapshot.View, partitions)
			others = append(others, adminapi.BucketUsage{Name: root.Name, ObjectCount: total.ObjectCount, ByteCount: total.ByteCount,
				RequestRate: requestRate, QuotaFill: root.Settings.Quota.ComputeFill(total)})
		}
	}
	for _, getRank := range []func(adminapi.BucketUsage) float64{
		func(usage adminapi.BucketUsage) float64 { return float64(usage.ByteCount) },
		func(usage adminapi.BucketUsage) float64 { return usage.RequestRate },
		func(usage adminapi.BucketUsage) float64 { return usage.QuotaFill },
	} {
		slices.SortFunc(others, func(left, right adminapi.BucketUsage) int {
			if order := cmp.Compare(getRank(right), getRank(left)); order != 0 {
				return order
			}
			return cmp.Compare(left.Name, right.Name)
		})
		count := min(len(others), limit)
		top, others = append(top, others[:count]...), others[count:]
	}
	return top
}
