package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The cluster splits a large bucket one half at a time, and not while a copy lags behind an import. So most of its preload
// would go to three servers, and the splits would reach into the measured load. With Options.ShouldSplitEarly the shards first
// load a small, evenly spread part, under a limit that is lower in the same proportion. The cluster's policy then creates the
// partitions that it would create for all objects. See journal/designs/load-generator.md.
const (
	earlySplitsKey = "early-splits"
	// earlySplitDivisor divides the objects and the limit.
	earlySplitDivisor = 300
	// earlySplitTolerance allows for the error of the part's counts.
	earlySplitTolerance    = 1.1
	earlySplitTimeout      = 2 * time.Minute
	earlySplitPollInterval = 250 * time.Millisecond
)

func isLargeBucket(target *bucket) bool {
	return target.group.ObjectCount > adminapi.DefaultSplitObjects
}

func (r *run) listLargeBuckets() []*bucket {
	return slices.DeleteFunc(slices.Clone(r.catalog.buckets), func(other *bucket) bool { return !r.ShouldSplitEarly || !isLargeBucket(other) })
}

// lowerSplitLimit changes the limit in shard 0, if there are large buckets. restore may be called repeatedly.
func (r *run) lowerSplitLimit(ctx context.Context) (restore func() error, err error) {
	restore = func() error { return nil }
	large := r.listLargeBuckets()
	if len(large) == 0 || r.Shard.Index > 0 {
		return restore, nil
	}
	var status *adminapi.Status
	if err := retryUntilTimeout(ctx, func() (err error) {
		status, err = r.admin.GetStatus(ctx, adminapi.StatusRequest{BucketLimit: 1})
		return err
	}); err != nil {
		return restore, fmt.Errorf("get the cluster's status: %w", err)
	}
	if err := r.checkClusterIsNew(status); err != nil {
		return restore, err
	}
	setLimit := func(objectCount int64) error {
		return r.updateLimits(ctx, adminapi.LimitsRequest{SplitObjects: &objectCount})
	}
	return sync.OnceValue(func() error { return setLimit(0) }), setLimit(adminapi.DefaultSplitObjects / earlySplitDivisor)
}

// pausePolicy stops automatic splits and moves by load until r.resumePolicy is called. Otherwise the rate of the preload, not
// that of the workload, would decide the partitions and their nodes.
func (r *run) pausePolicy(ctx context.Context) error {
	setPaused := func(isPaused bool) error {
		return r.updateLimits(ctx, adminapi.LimitsRequest{AreSplitsDisabled: &isPaused, AreLoadMovesDisabled: &isPaused})
	}
	r.resumePolicy = sync.OnceValue(func() error { return setPaused(false) })
	return setPaused(true)
}

func (r *run) updateLimits(ctx context.Context, request adminapi.LimitsRequest) error {
	ctx = context.WithoutCancel(ctx) // An interrupted run restores the limits too.
	return retryUntilTimeout(ctx, func() error {
		_, err := r.admin.UpdateLimits(ctx, request)
		return err
	})
}

// checkClusterIsNew protects other buckets from the lower limit, since partitions never merge.
func (r *run) checkClusterIsNew(status *adminapi.Status) error {
	ownCount := r.Shard.Count // The other shards may have started.
	for _, target := range r.listLargeBuckets() {
		ownCount += target.group.ObjectCount / earlySplitDivisor
	}
	if limits := &status.Limits; status.ObjectCount > int64(ownCount) || limits.SplitObjects != 0 || limits.AreSplitsDisabled || limits.AreLoadMovesDisabled {
		return fmt.Errorf("--split-early needs an empty cluster with the default limits for splits and moves; it has %d objects, split_objects is %d, auto-split is %t and auto-move is %t",
			status.ObjectCount, limits.SplitObjects, !limits.AreSplitsDisabled, !limits.AreLoadMovesDisabled)
	}
	return nil
}

// splitEarly loads the first objects of the large buckets, and returns when those have split, the limit is restored and the policy is paused.
func (r *run) splitEarly(ctx context.Context, transfer *bulkTransfer, restoreLimit func() error) (err error) {
	large := r.listLargeBuckets()
	for _, target := range large {
		firstRank, _ := r.Shard.getFirstRank(target)
		target.earlyCount = r.Shard.countOwnedRanks(target) / earlySplitDivisor
		if err := transfer.processObjects(ctx, segment{bucket: target, firstRank: firstRank, length: target.earlyCount}.iterateObjects()); err != nil {
			return fmt.Errorf("preload %w", err)
		}
	}
	if r.Shard.Index == 0 {
		err = cmp.Or(r.waitForEarlySplits(ctx, large), restoreLimit(), r.pausePolicy(ctx))
	}
	if err == nil && r.control != nil {
		err = r.control.broadcastValue(ctx, earlySplitsKey, new(true), time.Now().Add(creationTimeout))
	}
	for index := 0; index < len(large) && err == nil; index++ {
		err = cmp.Or(r.refreshBucket(ctx, large[index]), r.completeMap(ctx, large[index]))
	}
	return err
}

// waitForEarlySplits gives up after earlySplitTimeout, since the cluster can still split later.
func (r *run) waitForEarlySplits(ctx context.Context, large []*bucket) error {
	if err := r.waitForBuckets(ctx, large); err != nil {
		return err
	}
	isPending := func(current *partition) bool {
		config := current.configs.getNewest()
		return config.GetSplitStep() != routing.SplitNone || float64(current.bucket.estimateObjectCount(config.Interval)) > earlySplitTolerance*adminapi.DefaultSplitObjects
	}
	deadline := time.Now().Add(earlySplitTimeout)
	for _, target := range large {
		for (!target.hasCompleteMap() || slices.ContainsFunc(target.listPartitions(), isPending)) && time.Now().Before(deadline) {
			if err := cmp.Or(clock.Sleep(ctx, earlySplitPollInterval), r.refreshBucket(ctx, target)); err != nil {
				return err
			}
		}
		r.logf("The cluster has split %s into %d partitions.", target.shortName, len(target.listPartitions()))
	}
	return nil
}
