package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// Every creation writes to the system bucket. All shards together send creationConcurrency at a time through the same
// creationNodeCount nodes, so that those writes share packets.
const (
	creationConcurrency = 256
	creationNodeCount   = 8
)

func (r *run) createBuckets(ctx context.Context, transfer *bulkTransfer) error {
	// Another store has no lookup by which to wait for the other shards, so each shard creates every bucket.
	buckets, creator, concurrency := r.catalog.buckets, transfer.clients[0].Driver, maxHTTPBulkConcurrency/4
	if r.Target.Cluster != nil {
		buckets, concurrency = r.Shard.selectManagedBuckets(buckets), max(min(creationConcurrency/r.Shard.Count, transfer.pipelineCount*32), 1)
		creator = driver.NewNative(r.poolOptions, dispatch.Options{Seeds: r.rotateAddresses(len(r.addresses)/2 + r.Shard.Index%creationNodeCount)})
		defer creator.Close()
	}
	defer r.showProgress("create buckets", int64(len(buckets)))()
	return runParallel(ctx, concurrency, slices.Values(buckets), func(ctx context.Context, _ int, target *bucket) error {
		request := adminapi.CreateBucketRequest{Name: target.name, PartitionBy: adminapi.Partitioning(target.group.Partitioning)}
		for _, nodeID := range target.group.NodeIDs {
			request.NodeIDs = append(request.NodeIDs, routing.NodeID(nodeID))
		}
		if err := retryUntilTimeout(ctx, func() error { return creator.CreateBucket(ctx, request) }); err != nil {
			return fmt.Errorf("create bucket %s: %w", target.name, err)
		}
		r.progress.doneCount.Add(1)
		return nil
	})
}

func (r *run) preloadObjects(ctx context.Context) (err error) {
	transfer, err := r.newBulkTransfer(request{operation: spec.Upload})
	if err != nil {
		return err
	}
	defer closeClients(transfer.clients)
	start := time.Now()
	restoreLimit, err := r.lowerSplitLimit(ctx)
	defer func() { err = errors.Join(err, restoreLimit()) }()
	if err != nil {
		return err
	}
	if err := r.createBuckets(ctx, transfer); err != nil {
		return err
	}
	owned := r.Shard.selectOwnedBuckets(r.catalog.buckets)
	if err := r.waitForBuckets(ctx, owned); err != nil {
		return err
	}
	if err := r.createInitialPartitions(ctx, owned); err != nil {
		return err
	}
	r.endPhase(report.Phase{Name: report.PhaseCreate, Start: start})
	if start = time.Now(); len(r.listLargeBuckets()) > 0 {
		if err := r.splitEarly(ctx, transfer, restoreLimit); err != nil {
			return err
		}
		r.endPhase(report.Phase{Name: report.PhaseEarlySplits, Start: start})
		start = time.Now()
	}
	segments, count := r.listSegments(func(owned *bucket) int { return owned.earlyCount })
	r.logf("Preloading %d objects into %d buckets.", count, len(owned))
	defer r.showProgress("preload", count)()
	if err := transfer.processSegments(ctx, segments); err != nil {
		return fmt.Errorf("preload %w", err)
	}
	r.summary.PreloadCount, r.summary.PreloadDuration = transfer.successCount.Load(), time.Since(start)
	r.endPhase(transfer.describePhase(report.PhasePreload, start, segments))
	return nil
}
