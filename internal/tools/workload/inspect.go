package workload

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	inspectTimeout   = time.Second
	adminConcurrency = 64
	// persistenceTimeout is how long a step outside the measured load is retried.
	persistenceTimeout = time.Minute
	// creationTimeout is how long a shard waits for a bucket that another shard creates.
	creationTimeout = 10 * time.Minute
)

// inspectCopy asks one node about its copy of target, and records the config that it reports.
func (r *run) inspectCopy(ctx context.Context, target *partition, address string) (*wire.InspectReply, error) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	return r.inspectRows(ctx, target.bucket, address, wire.InspectRequest{PartitionID: target.configs.getNewest().PartitionID})
}

func (r *run) inspectRows(ctx context.Context, target *bucket, address string, request wire.InspectRequest) (*wire.InspectReply, error) {
	start := r.getTime()
	reply, err := dispatch.Inspect(ctx, r.pool, address, request)
	if err != nil {
		return nil, err
	}
	config := reply.Config // A copy, so that the log does not retain the rows.
	target.addConfig(config.GetChosen(), r.getTime())
	r.recorder.addConfigReport(&history.ConfigReport{NodeID: reply.NodeID, Address: address, Incarnation: reply.Standing.Incarnation,
		Start: start, End: r.getTime(), Config: config})
	return reply, nil
}

// isNodeDown reports whether the node at address fails to answer at all.
func (r *run) isNodeDown(ctx context.Context, address string) bool {
	isSilent, isUnavailable := r.probeNode(ctx, address)
	return isSilent || isUnavailable
}

// probeNode tells a node that is slow or paused from one whose connection fails at once.
func (r *run) probeNode(ctx context.Context, address string) (isSilent, isUnavailable bool) {
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	_, err := dispatch.Inspect(ctx, r.pool, address, wire.InspectRequest{PartitionID: routing.SystemBucketID})
	return ctx.Err() != nil, ctx.Err() == nil && wire.GetCode(err) == wire.CodeUnavailable
}

// refreshConfigs records the newest config of every partition. One node lists them, a thousand per request.
func (r *run) refreshConfigs(ctx context.Context) error {
	if r.Target.Cluster == nil {
		return nil
	}
	if err := r.readConfigs(ctx, r.RunID+"-"); err != nil {
		return err
	}
	return r.waitForBuckets(ctx, r.catalog.buckets)
}

// refreshBucket records the newest config of every partition of target.
func (r *run) refreshBucket(ctx context.Context, target *bucket) error {
	return r.readConfigs(ctx, target.name+object.KeySeparator)
}

func (r *run) readConfigs(ctx context.Context, prefix string) error {
	var configs []*routing.Config
	err := retryUntilTimeout(ctx, func() (err error) {
		configs, err = r.admin.ListConfigs(ctx, prefix)
		return err
	})
	if err != nil {
		return fmt.Errorf("list the configs of the buckets: %w", err)
	}
	for _, config := range configs {
		if target := r.catalog.byName[config.Name]; target != nil {
			r.recordConfig(target, config)
		}
	}
	return nil
}

// completeMap records configs until those of target cover each key once.
func (r *run) completeMap(ctx context.Context, target *bucket) error {
	return retryUntilTimeout(ctx, func() error {
		if target.hasCompleteMap() {
			return nil
		} else if err := r.refreshBucket(ctx, target); err != nil || target.hasCompleteMap() {
			return err
		}
		return wire.NewError(wire.CodeUnavailable, "the directory does not name all partitions of bucket %s", target.name)
	})
}

// waitForBuckets looks up those of buckets whose config is unknown. A shard that preloads waits for those that other
// shards create.
func (r *run) waitForBuckets(ctx context.Context, buckets []*bucket) error {
	if r.Target.Cluster == nil {
		return nil
	}
	creationDeadline := time.Now().Add(creationTimeout)
	return runParallel(ctx, max(adminConcurrency/r.Shard.Count, 1), slices.Values(buckets), func(ctx context.Context, _ int, target *bucket) error {
		for target.getRoot().configs.getNewest() == nil {
			var config *routing.Config
			err := retryUntilTimeout(ctx, func() (err error) {
				if config, err = r.dispatcher.GetConfig(ctx, target.name); wire.GetCode(err) == wire.CodeNoSuchBucket {
					return nil
				}
				return err
			})
			switch {
			case err != nil:
				return fmt.Errorf("look up bucket %s: %w", target.name, err)
			case config != nil:
				r.recordConfig(target, config)
			case !r.hasPhase(PhasePreload) || time.Now().After(creationDeadline) || clock.Sleep(ctx, clock.AddJitter(idlePollInterval)) != nil:
				return fmt.Errorf("bucket %s does not exist: run the preload phase of all shards with the same run ID and scale first", target.name)
			}
		}
		return r.completeMap(ctx, target)
	})
}

// resolveMoves returns the moves of target. The end of one that a later move or a split has superseded is read from the
// config history; if that fails, the move is reported as running.
func (r *run) resolveMoves(ctx context.Context, target *partition) []*adminapi.Move {
	moves := target.configs.listMoves(r.convertOffset(0))
	for index, move := range moves {
		if move.State != adminapi.MoveRunning || move.IsSameMove(adminapi.NewMove(target.configs.getNewest())) {
			continue
		}
		versions := target.configs.listConfigs()
		moved := versions[slices.IndexFunc(versions, func(seen seenConfig) bool { return move.IsSameMove(adminapi.NewMove(seen.Config)) })]
		shown, err := r.admin.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: moved.Name, HistoryLimit: adminapi.MaxPageSize,
			StartAt: moved.Interval.Start, PartitionLimit: 1})
		if err != nil {
			break
		}
		for _, record := range shown.Moves {
			if move.IsSameMove(&record) {
				moves[index] = &record
			}
		}
	}
	return moves
}

// overloadPersistenceTimeout bounds the extension of persistenceTimeout in retryDuringProgress.
const overloadPersistenceTimeout = time.Hour

// retryUntilTimeout calls attempt until it succeeds, fails for good, or persistenceTimeout has passed.
func retryUntilTimeout(ctx context.Context, attempt func() error) error {
	return retryDuringProgress(ctx, new(atomic.Int64), attempt)
}

// retryDuringProgress is retryUntilTimeout for concurrent calls that share successCount. A refusal for overload restarts
// the timeout if another call has succeeded meanwhile: the preloads or read-backs of many shards overload a large
// bucket's three sources by themselves, for as long as that bucket takes.
func retryDuringProgress(ctx context.Context, successCount *atomic.Int64, attempt func() error) error {
	start, previousCount := time.Now(), successCount.Load()
	deadline := start.Add(persistenceTimeout)
	for count := 0; ; count++ {
		err := attempt()
		if err == nil {
			successCount.Add(1)
		} else if wire.GetCode(err) == wire.CodeOverloaded && successCount.Load() > previousCount && time.Since(start) < overloadPersistenceTimeout {
			deadline, previousCount = time.Now().Add(persistenceTimeout), successCount.Load()
		}
		if code := wire.GetCode(err); code == wire.CodeOK || code == wire.CodeDenied || code == wire.CodeInvalid || code == wire.CodeDiskFull ||
			time.Now().After(deadline) || clock.Sleep(ctx, clock.ComputeBackoff(count, 10*time.Millisecond, time.Second)) != nil {
			return err
		}
	}
}

// runParallel calls process for each item on workerCount goroutines, and stops at the first error.
func runParallel[Item any](ctx context.Context, workerCount int, items iter.Seq[Item], process func(ctx context.Context, worker int, item Item) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	queue := make(chan Item, workerCount)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			ctx, cancel := context.WithCancel(ctx) // Selects on one shared channel would contend for its lock.
			defer cancel()
			for item := range queue {
				if ctx.Err() != nil {
					continue
				}
				if err := process(ctx, worker, item); err != nil {
					fail(err)
				}
			}
		})
	}
	for item := range items {
		if queue <- item; ctx.Err() != nil {
			break
		}
	}
	close(queue)
	workers.Wait()
	return context.Cause(ctx)
}
