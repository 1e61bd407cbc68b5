package workload

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// splitBucket returns when a partition of target starts at each of points, which ascend. It halves them, so that the halves
// split further in parallel.
func (r *run) splitBucket(ctx context.Context, target *bucket, points []string) error {
	if len(points) == 0 {
		return nil
	}
	middle := len(points) / 2
	if _, err := r.admin.SplitBucket(ctx, adminapi.SplitRequest{Name: target.name, Key: points[middle]}, nil); err != nil {
		return fmt.Errorf("split bucket %s at %q: %w", target.name, points[middle], err)
	}
	halves, ctx := errgroup.WithContext(ctx)
	for _, half := range [][]string{points[:middle], points[middle+1:]} {
		halves.Go(func() error { return r.splitBucket(ctx, target, half) })
	}
	return halves.Wait()
}

// createInitialPartitions may be called for one bucket by several shards, which then wait for the same splits.
func (r *run) createInitialPartitions(ctx context.Context, buckets []*bucket) error {
	buckets = slices.DeleteFunc(slices.Clone(buckets), func(other *bucket) bool { return other.group.PartitionCount <= 1 || r.Target.Cluster == nil })
	return runParallel(ctx, adminConcurrency, slices.Values(buckets), func(ctx context.Context, _ int, target *bucket) error {
		r.logf("Splitting %s into %d partitions.", target.shortName, target.group.PartitionCount)
		if err := r.splitBucket(ctx, target, target.computeInitialPoints()); err != nil {
			return err
		}
		return r.refreshBucket(ctx, target)
	})
}

// performSplit divides the requests of the event's bucket into equal parts.
func (r *run) performSplit(ctx context.Context, event *plannedEvent) error {
	target, ended := r.catalog.findBucket(event.Bucket), make(chan struct{})
	defer close(ended)
	points := target.computeSplitPoints(target.sampleRequestKeys(&r.workload.Mix, event.PartitionCount), event.PartitionCount)
	for _, point := range points {
		parent := target.findPartition(point)
		if config := parent.configs.getNewest(); parent.start != point && !slices.Contains(event.SplitKeys, config.Interval) {
			event.SplitKeys = append(event.SplitKeys, config.Interval)
			for _, source := range config.Sources {
				r.watchers.Go(func() { r.watchCopy(ctx, parent, source.Address, event.At.Duration, ended) })
			}
		}
	}
	event.Detail = fmt.Sprintf("%s into %d parts", target.shortName, len(points)+1)
	r.logf("Splitting %s.", event.Detail)
	event.Start = r.getTime()
	err := r.splitBucket(ctx, target, points)
	if event.End = r.getTime(); err != nil {
		return err
	} else if len(event.SplitKeys) == 0 {
		return fmt.Errorf("bucket %s had been split at those keys before", target.shortName)
	}
	r.logf("Event %q has ended.", event.Name)
	return r.refreshBucket(ctx, target)
}
