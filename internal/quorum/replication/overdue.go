package replication

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/workqueue"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
)

// A commit notice is sent once, and its coordinator may fail first. So a source resolves the instances whose notices are
// overdue itself (W4). No safety rule depends on this: reads find accepted values.

const (
	overdueCheckInterval = 500 * time.Millisecond
	// overdueBucketConcurrency buckets each resolve up to overdueValueConcurrency instances at once.
	overdueBucketConcurrency = 16
	overdueValueConcurrency  = 16
)

// CommitFunc resolves the instance that chooses version of key, and stores the result on this node.
type CommitFunc func(ctx context.Context, config *routing.Config, key string, version object.Version) error

// OverdueResolver commits or replaces the accepted values that no notice has committed in time.
type OverdueResolver struct {
	Replicas *replica.Registry
	Commit   CommitFunc
	Logger   *slog.Logger
}

// Run resolves instances until ctx ends.
func (r OverdueResolver) Run(ctx context.Context) {
	queue := workqueue.New(overdueBucketConcurrency, r.resolveBucket)
	defer queue.Close()
	for clock.Sleep(ctx, clock.AddJitter(overdueCheckInterval)) == nil {
		for _, partitionID := range r.Replicas.ListOverduePartitions() {
			queue.AddAfter(partitionID, 0)
		}
	}
}

// resolveBucket starts with the oldest values. It stops after a batch in which all fail, as they do without a quorum.
func (r OverdueResolver) resolveBucket(ctx context.Context, partitionID routing.PartitionID) time.Duration {
	local := r.Replicas.GetReplica(partitionID)
	for batch := range slices.Chunk(local.ListOverdueValues(), overdueValueConcurrency) {
		var group errgroup.Group
		var hasProgress atomic.Bool
		for _, value := range batch {
			group.Go(func() error {
				err := r.resolveValue(ctx, local, value)
				hasProgress.CompareAndSwap(false, err == nil)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			r.Logger.Debug("an overdue write is not committed yet", "bucket", local.GetConfig().Name, "error", err)
		}
		if !hasProgress.Load() {
			break
		}
	}
	return 0
}

func (r OverdueResolver) resolveValue(ctx context.Context, local *replica.Replica, value *storage.Accepted) error {
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout+r.Replicas.GetOverdueAge())
	defer cancel()
	defer replica.PostponeValue(value)
	return r.Commit(ctx, local.GetConfig(), value.Key, value.Base.GetSuccessor())
}
