package hotcache

import (
	"context"
	"sync"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxBatchKeyCount closes a batch to further reads.
	maxBatchKeyCount = 512
	// maxRunningBatchCount bounds the batches that one node has in flight for one bucket. Batches grow instead.
	maxRunningBatchCount = 3
)

// Result is the outcome of one batched read. With neither field set, the key was deferred.
type Result struct {
	Object     *dispatch.Object // With its whole inline body.
	IsNotFound bool
}

// batcher gathers the reads of each bucket into batches, in which equal keys share one query. A read never joins a
// batch that has been sent, so its answer is produced after it arrived (R4).
type batcher struct {
	waitForRound func(context.Context, *routing.Config)
	readKeys     func(ctx context.Context, config *routing.Config, queries []wire.BatchQuery) ([]Result, error)

	mutex  sync.Mutex
	queues map[routing.PartitionID]*batchQueue // Of the buckets with unfinished batches.
}

type batchQueue struct {
	open       *batch // Accepts reads. It may be nil.
	slots      chan struct{}
	batchCount int
}

type batch struct {
	config         *routing.Config
	queries        []wire.BatchQuery
	indexes        map[string]int // Into queries.
	hasDirectRoute bool
	waiterCount    int
	cancel         context.CancelFunc
	done           chan struct{}
	// Valid once done is closed.
	results []Result
	err     error
}

func (b *batch) getResult(key string) Result { return b.results[b.indexes[key]] }

// waitForBatch returns a finished batch that has read the keys of queries.
func (b *batcher) waitForBatch(ctx context.Context, config *routing.Config, queries ...wire.BatchQuery) (*batch, error) {
	queue, joined := b.joinBatch(config, queries, dispatch.HasDirectRoute(ctx))
	select {
	case <-joined.done:
		return joined, joined.err
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if joined.waiterCount--; joined.waiterCount == 0 {
		queue.closeBatch(joined)
		joined.cancel()
	}
	return nil, wire.NewError(wire.CodeUnavailable, "wait for the sources of bucket %s: %v", config.Name, ctx.Err())
}

func (b *batcher) joinBatch(config *routing.Config, queries []wire.BatchQuery, hasDirectRoute bool) (*batchQueue, *batch) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	queue := b.queues[config.PartitionID]
	if queue == nil {
		queue = &batchQueue{slots: make(chan struct{}, maxRunningBatchCount)}
		b.queues[config.PartitionID] = queue
	}
	if queue.open == nil || len(queue.open.queries)+len(queries) > maxBatchKeyCount {
		ctx, cancel := context.WithCancel(context.Background()) // The batch lasts until its last waiter leaves.
		queue.open = &batch{config: config, indexes: make(map[string]int), cancel: cancel, done: make(chan struct{})}
		queue.batchCount++
		go b.runBatch(ctx, config, queue, queue.open)
	}
	joined := queue.open
	joined.waiterCount++
	joined.hasDirectRoute = joined.hasDirectRoute || hasDirectRoute
	if config.Version > joined.config.Version {
		joined.config = config
	}
	for _, query := range queries {
		if index, isQueried := joined.indexes[query.Key]; !isQueried {
			joined.indexes[query.Key], joined.queries = len(joined.queries), append(joined.queries, query)
		} else if query.MustResolve {
			joined.queries[index].MustResolve = true
		}
	}
	return queue, joined
}

func (q *batchQueue) closeBatch(closed *batch) {
	if q.open == closed {
		q.open = nil
	}
}

func (b *batcher) runBatch(ctx context.Context, config *routing.Config, queue *batchQueue, running *batch) {
	defer running.cancel()
	queue.slots <- struct{}{} // The batches that hold the slots end by their timeout.
	b.waitForRound(ctx, config)
	b.mutex.Lock()
	queue.closeBatch(running)
	b.mutex.Unlock()
	if running.hasDirectRoute {
		ctx = dispatch.WithDirectRoute(ctx)
	}
	running.results, running.err = b.readKeys(ctx, running.config, running.queries)
	close(running.done)
	<-queue.slots
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if queue.batchCount--; queue.batchCount == 0 {
		delete(b.queues, config.PartitionID)
	}
}
