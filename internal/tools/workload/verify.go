package workload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	comparisonInterval = 100 * time.Millisecond
	// comparisonBarrierTimeout is how long the read-back waits for the comparisons of the other shards.
	comparisonBarrierTimeout = 2 * history.ConvergenceLimit
)

// readBackObjects reads every key that this shard wrote. It comes after the comparison, because a read repairs a copy.
func (r *run) readBackObjects(ctx context.Context) error {
	r.waitForDiscards(ctx)
	if err := r.addPriorUploads(); err != nil {
		return err
	}
	if r.control != nil {
		if err := r.control.waitAtBarrier(ctx, "compared", time.Now().Add(comparisonBarrierTimeout)); err != nil {
			r.logf("The read-back starts without waiting any longer: %v", err)
		}
	}
	transfer, err := r.newBulkTransfer(request{operation: spec.Get, isReadBack: true})
	if err != nil {
		return err
	}
	defer closeClients(transfer.clients)
	// A bucket's uploads are read together, and each shard starts at another bucket.
	bucketCount := len(r.catalog.buckets)
	rotation := r.Shard.Index * bucketCount / r.Shard.Count
	slices.SortFunc(r.uploads, func(a, b objectName) int {
		return cmp.Compare((a.bucket.index+rotation)%bucketCount, (b.bucket.index+rotation)%bucketCount)
	})
	segments, count := r.listSegments(nil)
	count += int64(len(r.uploads))
	r.logf("Reading back %d keys.", count)
	defer r.showProgress("read back", count)()
	start := time.Now()
	err = errors.Join(transfer.processSegments(ctx, segments), transfer.processObjects(ctx, slices.Values(r.uploads)))
	r.summary.ReadBackCount, r.summary.ReadBackDuration = r.progress.doneCount.Load(), time.Since(start)
	r.endPhase(transfer.describePhase(report.PhaseReadBack, start, segments))
	if err != nil && ctx.Err() == nil {
		r.addProblem("read back %v", err) // The check still runs, and names the keys that were not read back.
		return nil
	}
	return err
}

// addPriorUploads adds the keys that the loads of earlier phases created.
func (r *run) addPriorUploads() error {
	seen := map[objectName]bool{}
	for _, path := range r.PriorHistoryPaths {
		_, err := history.ReadFile(path, func(batch *history.History) {
			for _, operation := range batch.Operations {
				if operation.Kind != history.KindPut || !strings.HasPrefix(operation.Key, spec.UploadPrefix) {
					continue
				}
				if name := (objectName{r.catalog.byName[operation.Bucket], operation.Key}); name.bucket != nil && !seen[name] {
					seen[name], r.uploads = true, append(r.uploads, name)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// compareAllCopies compares the copies of each partition until they match or the convergence limit has passed.
func (r *run) compareAllCopies(ctx context.Context, healedAt int64) error {
	r.logf("Comparing the copies of each partition.")
	defer r.endPhase(report.Phase{Name: report.PhaseCompare, Start: time.Now()})
	managed := r.Shard.selectManagedBuckets(r.catalog.buckets)
	if !r.hasPhase(PhaseRun) {
		if err := r.waitForBuckets(ctx, r.Shard.selectOwnedBuckets(r.catalog.buckets)); err != nil {
			return err
		}
	}
	pending, isDone := listPartitions(managed), map[*partition]bool{}
	defer r.showProgress("compare copies", int64(len(pending)))()
	for len(pending) > 0 {
		var mutex sync.Mutex
		err := runParallel(ctx, adminConcurrency, slices.Values(pending), func(ctx context.Context, _ int, target *partition) error {
			var comparison history.Comparison
			// The copies report their configs. If one is newer, the partition may have other copies.
			for compared := (*routing.Config)(nil); compared != target.configs.getNewest(); {
				compared = target.configs.getNewest()
				comparison = r.compareCopies(ctx, target.bucket, compared, healedAt)
			}
			r.recorder.addRecord(func(batch *history.History) { batch.Comparisons = append(batch.Comparisons, comparison) })
			if comparison.IsMatch() || time.Duration(comparison.Start-healedAt) >= history.ConvergenceLimit {
				r.progress.doneCount.Add(1)
				mutex.Lock()
				defer mutex.Unlock()
				isDone[target] = true
			}
			return r.completeMap(ctx, target.bucket) // The copies may have reported a split.
		})
		if pending = slices.DeleteFunc(listPartitions(managed), func(target *partition) bool { return isDone[target] }); err == nil && len(pending) > 0 {
			err = clock.Sleep(ctx, comparisonInterval)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// compareCopies lists the copies that stay. Only a copy whose node does not answer at all is left out, and only on a
// cluster whose faults are injected from outside; any other failure shows as a KeyCount of -1.
func (r *run) compareCopies(ctx context.Context, target *bucket, config *routing.Config, healedAt int64) history.Comparison {
	comparison := history.Comparison{Bucket: target.name, PartitionID: config.PartitionID, HealedAt: healedAt, Start: r.getTime()}
	var mutex sync.Mutex
	var listings sync.WaitGroup
	for index := range config.GetNewSet().All() {
		source := &config.Sources[index]
		listings.Go(func() {
			listing, err := history.ReadCopyListing(config.PartitionID, func(request wire.InspectRequest) (*wire.InspectReply, error) {
				return r.inspectRows(ctx, target, source.Address, request)
			})
			if err != nil {
				if r.Target.Local == nil && r.isNodeDown(ctx, source.Address) {
					return
				}
				listing = history.CopyListing{NodeID: source.NodeID, KeyCount: -1, Fingerprint: uint64(index)}
			}
			mutex.Lock()
			defer mutex.Unlock()
			comparison.Copies = append(comparison.Copies, listing)
		})
	}
	listings.Wait()
	return comparison
}

// waitForDiscards waits until the outgoing copies have been deleted, so that they cannot serve the read-back.
func (r *run) waitForDiscards(ctx context.Context) {
	if r.summary.Load == nil {
		return
	}
	deadline := time.Now().Add(r.workload.DiscardTimeout.Duration)
	for index := range r.summary.Load.Moves {
		move := &r.summary.Load.Moves[index]
		target, outgoing := r.catalog.findBucket(move.Bucket).findPartition(move.PartitionStart), findNode(r.nodes, move.From)
		if outgoing == nil || target.configs.getNewest().FindSource(routing.NodeID(move.From)) != nil {
			continue
		}
		for {
			reply, err := r.inspectCopy(ctx, target, outgoing.Address)
			move.IsDiscarded = err == nil && !reply.HasData || wire.GetCode(err) == wire.CodeUnknownBucket
			if move.IsDiscarded || time.Now().After(deadline) || clock.Sleep(ctx, comparisonInterval) != nil {
				break
			}
		}
		if !move.IsDiscarded && r.workload.DiscardTimeout.Duration > 0 {
			r.addProblem("node %s did not delete its copy of %s within discard_timeout = %s", move.From, target, r.workload.DiscardTimeout)
		}
	}
}
