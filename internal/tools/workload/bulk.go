package workload

import (
	"context"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The preload and the read-back send each bucket's requests on one connection, many at a time, so that they share packets
// there and between the sources. See journal/designs/load-generator.md.
const (
	bulkClientID           = 0 // The clients of the load have higher IDs.
	pipelineDepth          = 128
	maxSegmentLength       = 1 << 14
	splitSegmentDivisor    = 4 // The segments of a split bucket are shorter, so that they spread evenly over its partitions.
	maxBulkBytes           = 64 << 20
	maxHTTPBulkConcurrency = 64
	// minBulkTimeout keeps the queueing in a deep pipeline from causing writes of unknown outcome.
	minBulkTimeout        = 15 * time.Second
	bulkQueueingAllowance = 2 * time.Second
)

// segment is the objects in keys among a run of this shard's preloaded objects in one bucket.
type segment struct {
	bucket            *bucket
	firstRank, length int
	keys              routing.Interval // The zero value is the whole bucket.
}

func (s segment) iterateObjects() iter.Seq[objectName] {
	return func(yield func(objectName) bool) {
		for index := range s.length {
			if key := s.bucket.getKey(s.firstRank + index*s.bucket.owners.count); s.keys.ContainsKey(key) && !yield(objectName{s.bucket, key}) {
				return
			}
		}
	}
}

// listSegments returns this shard's preloaded objects, those of the largest bucket first. countSkipped is nil, or returns how
// many of a bucket's first objects to omit.
func (r *run) listSegments(countSkipped func(*bucket) int) (segments []segment, objectCount int64) {
	for _, owned := range r.Shard.selectOwnedBuckets(r.catalog.buckets) {
		firstRank, _ := r.Shard.getFirstRank(owned)
		count, intervals := r.Shard.countOwnedRanks(owned), owned.listIntervals()
		if countSkipped != nil {
			firstRank, count = firstRank+countSkipped(owned)*owned.owners.count, count-countSkipped(owned)
		}
		// Each of the bucket's owners starts at another partition.
		rotation, length := firstRank%owned.owners.count*len(intervals)/owned.owners.count, maxSegmentLength*len(intervals)
		if len(intervals) > 1 {
			length /= splitSegmentDivisor
		}
		for index := 0; index < count; index += length {
			for _, keys := range slices.Concat(intervals[rotation:], intervals[:rotation]) {
				segments = append(segments, segment{owned, firstRank + index*owned.owners.count, min(count-index, length), keys})
			}
		}
		objectCount += int64(count)
	}
	return segments, objectCount
}

// bulkTransfer performs one kind of request on many objects, each until it gets a definite answer.
type bulkTransfer struct {
	run                  *run
	template             request
	clients              []*client // They route as usual.
	pipelineCount, depth int
	successCount         atomic.Int64
	byteCount            atomic.Int64
	latencies            sync.Map // See newSourceSelector.
}

// newBulkTransfer returns a transfer whose clients the caller must close.
func (r *run) newBulkTransfer(template request) (*bulkTransfer, error) {
	// There are enough pipelines for this machine's cores, and for all shards together to use every node.
	coreCount := min(runtime.GOMAXPROCS(0), 8)
	t := &bulkTransfer{run: r, template: template, pipelineCount: min(max(len(r.nodes)/r.Shard.Count, coreCount), 4*coreCount)}
	concurrency := t.pipelineCount * pipelineDepth
	if r.Target.Cluster != nil {
		t.clients = []*client{r.createBulkClient("")}
	} else {
		concurrency = maxHTTPBulkConcurrency
		group := &spec.ClientGroup{Protocol: r.workload.Clients[0].Protocol, Retry: spec.RetryBackoff, AttemptTimeout: r.workload.Timeout,
			MaxConnections: concurrency}
		for index := range r.Target.Endpoints {
			created, err := r.createClient(index, group, 0)
			if err != nil {
				return nil, err
			}
			created.id = bulkClientID
			t.clients = append(t.clients, created)
		}
	}
	for _, buckets := range r.workload.Buckets {
		concurrency = min(concurrency, max(int(maxBulkBytes/buckets.Size.Mean), 2))
	}
	t.pipelineCount = min(t.pipelineCount, (concurrency+pipelineDepth-1)/pipelineDepth)
	t.depth = concurrency / t.pipelineCount
	return t, nil
}

// describePhase returns the work that the transfer has done since start.
func (t *bulkTransfer) describePhase(name string, start time.Time, segments []segment) report.Phase {
	phase := report.Phase{Name: name, Start: start, ObjectCount: t.successCount.Load(), ByteCount: t.byteCount.Load()}
	if len(segments) > 0 {
		phase.LargestBucket = segments[0].bucket.shortName
	}
	return phase
}

// createBulkClient returns a native client that sends only to address, or to any node if that is "".
func (r *run) createBulkClient(address string) *client {
	created := &client{id: bulkClientID, group: &spec.ClientGroup{Protocol: spec.ProtocolNative, Retry: spec.RetryBackoff}}
	options := dispatch.Options{Seeds: r.selectLookupAddresses(), Timeout: max(r.workload.Timeout.Duration, minBulkTimeout),
		QueueingAllowance: bulkQueueingAllowance, OnAttempt: r.recordAttempt}
	if address == "" {
		created.Driver = driver.NewNative(r.poolOptions, options)
	} else {
		created.Driver = driver.NewSingleNode(r.poolOptions, options, address)
	}
	return created
}

// processSegments pipelines the segments that gain by it. HTTP requests and large bodies share no packets, and a few
// objects do not repay a handshake.
func (t *bulkTransfer) processSegments(ctx context.Context, segments []segment) error {
	var pipelined, routed []segment
	for _, current := range segments {
		if t.run.Target.Cluster != nil && min(t.depth, current.length/len(current.bucket.listPartitions())) >= pipelineDepth/2 {
			pipelined = append(pipelined, current)
		} else {
			routed = append(routed, current)
		}
	}
	err := runParallel(ctx, t.pipelineCount, slices.Values(pipelined), func(ctx context.Context, _ int, current segment) error {
		return t.pipelineSegment(ctx, current)
	})
	if err != nil {
		return err
	}
	return t.processObjects(ctx, func(yield func(objectName) bool) {
		for _, current := range routed {
			for name := range current.iterateObjects() {
				if !yield(name) {
					return
				}
			}
		}
	})
}

// pipelineSegment sends the requests to one source at a time. After a failure other than overload, or a split, they are routed as usual.
func (t *bulkTransfer) pipelineSegment(ctx context.Context, current segment) error {
	target := current.bucket.findPartition(current.keys.Start)
	selector := newSourceSelector(target.configs.getNewest(), &t.latencies, t.run.createBulkClient)
	defer selector.closeClients()
	var isRouted atomic.Bool
	return runParallel(ctx, min(t.depth, current.length), current.iterateObjects(), func(ctx context.Context, _ int, name objectName) error {
		return t.processObject(ctx, name, func(perform func(*client) error) error {
			if newest := target.configs.getNewest(); isRouted.Load() || newest.Interval.End != current.keys.End || newest.IsSplitting() {
				isRouted.Store(true)
				return perform(t.clients[0])
			}
			source, sentAt := selector.selectSource(), time.Now()
			err := perform(source.client)
			if source.recordOutcome(time.Since(sentAt), err); err != nil && wire.GetCode(err) != wire.CodeOverloaded {
				isRouted.Store(true)
			}
			return err
		})
	})
}

// processObjects routes each request as usual.
func (t *bulkTransfer) processObjects(ctx context.Context, objects iter.Seq[objectName]) error {
	return runParallel(ctx, t.pipelineCount*t.depth, objects, func(ctx context.Context, worker int, name objectName) error {
		return t.processObject(ctx, name, func(perform func(*client) error) error { return perform(t.clients[worker%len(t.clients)]) })
	})
}

// processObject calls route for each attempt, which passes the client of its choice to perform.
func (t *bulkTransfer) processObject(ctx context.Context, name objectName, route func(perform func(*client) error) error) error {
	call := t.template
	call.bucket, call.key = name.bucket, name.key
	perform := func(sender *client) error {
		call.client = sender
		byteCount, err := t.run.performRequest(ctx, &call)
		if t.byteCount.Add(byteCount); err != nil {
			t.run.progress.countFailure(err)
		}
		return err
	}
	err := retryDuringProgress(ctx, &t.successCount, func() error { return route(perform) })
	if err != nil {
		return fmt.Errorf("%s/%s: %w", name.bucket.name, name.key, err)
	}
	t.run.progress.doneCount.Add(1)
	return nil
}
