package workload

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/workload/spec"
)

// Bounds on what the preload and the read-back keep in flight.
const (
	maxBulkBytes             = 64 << 20
	maxNativeBulkConcurrency = 1024
	maxHTTPBulkConcurrency   = 64
)

// createBulkClients returns a few clients for the preload and the read-back, and how many requests they may have in flight.
func (r *run) createBulkClients() (clients []*client, concurrency int, err error) {
	group := &spec.ClientGroup{Protocol: spec.ProtocolNative, Retry: spec.RetryBackoff, AttemptTimeout: r.workload.Timeout, MaxConnections: 2048}
	concurrency = min(maxNativeBulkConcurrency, 128*runtime.GOMAXPROCS(0))
	clientCount := min(max(runtime.GOMAXPROCS(0)/4, 1), max(1024/max(len(r.addresses), 1), 1))
	if r.Target.Cluster == nil {
		group.Protocol, concurrency, clientCount = r.workload.Clients[0].Protocol, maxHTTPBulkConcurrency, len(r.Target.Endpoints)
	}
	for _, buckets := range r.workload.Buckets {
		concurrency = min(concurrency, max(int(maxBulkBytes/buckets.Size.Mean), 2))
	}
	for index := range clientCount {
		created, err := r.createClient(index, group, 0)
		if err != nil {
			return nil, 0, err
		}
		created.id = 0
		clients = append(clients, created)
	}
	return clients, concurrency, nil
}

// listOwnedBuckets returns the buckets that this shard creates and compares.
func (r *run) listOwnedBuckets() []*bucket {
	return slices.DeleteFunc(slices.Clone(r.catalog.buckets), func(other *bucket) bool { return other.index%r.Shard.Count != r.Shard.Index })
}

// iterateOwnedObjects yields this shard's preloaded objects. Buckets take turns, so that all servers are busy throughout.
func (r *run) iterateOwnedObjects() iter.Seq[objectName] {
	return func(yield func(objectName) bool) {
		remaining := slices.Clone(r.catalog.buckets)
		for base := 0; len(remaining) > 0; base += r.Shard.Count {
			remaining = slices.DeleteFunc(remaining, func(current *bucket) bool {
				return base+r.Shard.getFirstRank(current) >= current.group.ObjectCount
			})
			for _, current := range remaining {
				if !yield(objectName{current, current.getKey(base + r.Shard.getFirstRank(current))}) {
					return
				}
			}
		}
	}
}

func (r *run) countOwnedObjects() (count int64) {
	for _, current := range r.catalog.buckets {
		count += int64((current.group.ObjectCount - r.Shard.getFirstRank(current) + r.Shard.Count - 1) / r.Shard.Count)
	}
	return count
}

// performBulk performs template on each of objects until it gets a definite answer.
func (r *run) performBulk(ctx context.Context, description string, objects iter.Seq[objectName], count int64, template request) error {
	clients, concurrency, err := r.createBulkClients()
	if err != nil {
		return err
	}
	defer closeClients(clients)
	defer r.showProgress(description, count)()
	return runParallel(ctx, concurrency, objects, func(ctx context.Context, worker int, name objectName) error {
		call := template
		call.client, call.bucket, call.key = clients[worker%len(clients)], name.bucket, name.key
		if err := retryUntilTimeout(ctx, func() error { _, err := r.performRequest(ctx, &call); return err }); err != nil {
			return fmt.Errorf("%s %s/%s: %w", description, name.bucket.name, name.key, err)
		}
		r.progress.Add(1)
		return nil
	})
}

func (r *run) createBuckets(ctx context.Context) error {
	clients, concurrency, err := r.createBulkClients()
	if err != nil {
		return err
	}
	defer closeClients(clients)
	buckets := r.listOwnedBuckets()
	if r.Target.Cluster == nil {
		buckets = r.catalog.buckets // There is no lookup by which to wait for the other shards.
	}
	defer r.showProgress("create buckets", int64(len(buckets)))()
	return runParallel(ctx, max(concurrency/4, 1), slices.Values(buckets), func(ctx context.Context, worker int, target *bucket) error {
		creator := clients[worker%len(clients)]
		if err := retryUntilTimeout(ctx, func() error { return creator.CreateBucket(ctx, target.name, target.group.NodeIDs) }); err != nil {
			return fmt.Errorf("create bucket %s: %w", target.name, err)
		}
		r.progress.Add(1)
		return nil
	})
}

func (r *run) preloadObjects(ctx context.Context) error {
	start, count := time.Now(), r.countOwnedObjects()
	r.logf("Preloading %d objects into %d buckets.", count, len(r.catalog.buckets))
	err := r.performBulk(ctx, "preload", r.iterateOwnedObjects(), count, request{operation: spec.Upload})
	r.summary.PreloadCount, r.summary.PreloadDuration = count, time.Since(start)
	return err
}
