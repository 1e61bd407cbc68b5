// Package watch follows the changes of a bucket (R20). It runs the rounds of each partition, and keeps the cursor.
package watch

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// minEmptyBatchInterval spaces the batches that only advance the cursor.
const minEmptyBatchInterval = time.Second

// Cluster is the part of a dispatch.Dispatcher that a watch uses.
type Cluster interface {
	GetConfig(ctx context.Context, bucket string) (*routing.Config, error)
	ReadChanges(ctx context.Context, bucket string, request wire.WatchRequest) (*wire.WatchReply, error)
	StartChangeWait(partitionID routing.PartitionID, wait wire.ChangeWait, done func(error))
}

// Options configure Run.
type Options struct {
	Bucket, Prefix string
	// BucketID, unless it is 0, is the ID that the bucket of a watch without Cursor must have.
	BucketID routing.PartitionID
	// Cursor is that of an earlier Batch with the same Bucket and Prefix, or "".
	Cursor string
	// IsFromBeginning makes a watch without Cursor report the last change of every key first.
	IsFromBeginning bool
	// IncludesArchive is as in wire.WatchRequest. It must have been set in the watch that has returned Cursor.
	IncludesArchive bool
	// IsForUploads is as in wire.WatchRequest. It must have had the same value in the watch that has returned Cursor.
	IsForUploads bool
	// OnRetry receives each error after which the watch continues. It may be nil, and may be called concurrently.
	OnRetry func(error)
}

// Batch is one delivery.
type Batch struct {
	Changes []wire.Change
	Cursor  string // Resumes after Changes.
	// CaughtUpAt is a time before which every acknowledged write has been delivered. It is zero, or after the call of Run.
	CaughtUpAt time.Time
	// HasNewSources means that the sources in Cursor have changed. Without this or Changes, the previous cursor is as good.
	HasNewSources bool
	// IsAfterHandover marks a last batch without changes, which only reports the catch-up. Run then returns CodeWrongCluster.
	IsAfterHandover bool
}

type watcher struct {
	cluster       Cluster
	options       Options
	cursor        cursor
	caughtUpAt    map[string]time.Time // By the start of the interval.
	results       chan result
	drained       chan result // Receives the round of each interval that has ended with CodeWrongCluster.
	hasNewSources bool        // Since the last batch.
	drainedCount  int         // Of the intervals that have no further change, because the bucket has been handed over.
	followers     sync.WaitGroup
}

// result is the outcome of one round.
type result struct {
	request wire.WatchRequest
	reply   *wire.WatchReply
	sentAt  time.Time
	err     error
}

// Run calls deliver for each batch, on the calling goroutine. Once it has found the bucket it retries while the cluster is
// unavailable. It returns the error of deliver, that of ctx, or a *wire.Status that no retry can cure.
func Run(ctx context.Context, cluster Cluster, options Options, deliver func(Batch) error) (err error) {
	w := &watcher{cluster: cluster, options: options, caughtUpAt: make(map[string]time.Time), results: make(chan result), drained: make(chan result),
		cursor: cursor{BucketID: options.BucketID, Prefix: options.Prefix, Intervals: []interval{{}}}}
	if options.Cursor != "" {
		if w.cursor, err = decodeCursor(options.Cursor); err != nil {
			return err
		} else if w.cursor.Prefix != options.Prefix {
			return wire.NewError(wire.CodeInvalid, "the cursor belongs to prefix %q, not %q", w.cursor.Prefix, options.Prefix)
		}
	}
	if _, err := cluster.GetConfig(ctx, options.Bucket); err != nil {
		return err
	}
	if options.Cursor == "" && !options.IsFromBeginning {
		if err := w.findStart(ctx); err != nil {
			return err
		}
		if err := deliver(w.createBatch(nil)); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer w.followers.Wait()
	defer cancel()
	for index := range w.cursor.Intervals {
		w.startFollower(ctx, index)
	}
	return w.deliverBatches(ctx, deliver)
}

// findStart sets the cursor to the end of every partition's feed.
func (w *watcher) findStart(ctx context.Context) error {
	for index := 0; index < len(w.cursor.Intervals); index++ {
		request := w.createRequest(index)
		request.IsStart = true
		if _, err := w.applyResult(w.runRound(ctx, request)); err != nil {
			return err
		}
	}
	return nil
}

func (w *watcher) createRequest(index int) wire.WatchRequest {
	covered := w.cursor.Intervals[index]
	request := wire.WatchRequest{Prefix: w.options.Prefix, From: covered.Start, Epoch: covered.Epoch, Positions: covered.Positions,
		IncludesArchive: w.options.IncludesArchive, IsForUploads: w.options.IsForUploads}
	if index+1 < len(w.cursor.Intervals) {
		request.End = w.cursor.Intervals[index+1].Start
	}
	return request
}

func (w *watcher) startFollower(ctx context.Context, index int) {
	f := newFollower(w, w.createRequest(index))
	w.followers.Go(func() { f.followInterval(ctx) })
}

// applyResult advances the cursor. If the partition has split, it returns the index of the new interval, and otherwise 0.
func (w *watcher) applyResult(finished result) (addedIndex int, err error) {
	request, reply := finished.request, finished.reply
	if finished.err != nil {
		return 0, finished.err
	} else if w.cursor.BucketID != 0 && w.cursor.BucketID != reply.BucketID {
		return 0, wire.NewError(wire.CodeNoSuchBucket, "the cursor belongs to another bucket, or to a deleted one with the name %q", w.options.Bucket)
	}
	index, _ := slices.BinarySearchFunc(w.cursor.Intervals, request.From, func(covered interval, start string) int { return strings.Compare(covered.Start, start) })
	w.cursor.BucketID, w.cursor.Intervals[index] = reply.BucketID, interval{request.From, reply.Epoch, reply.Positions}
	w.hasNewSources = w.hasNewSources || !slices.EqualFunc(request.Positions, reply.Positions, func(first, second wire.Cursor) bool {
		return first.SourceID == second.SourceID && first.Incarnation == second.Incarnation
	})
	if reply.End != "" { // The round has not covered these keys, so they keep the positions from before it.
		addedIndex, w.caughtUpAt[reply.End] = index+1, w.caughtUpAt[request.From]
		w.cursor.Intervals = slices.Insert(w.cursor.Intervals, addedIndex, interval{reply.End, request.Epoch, request.Positions})
	}
	if reply.IsComplete {
		w.caughtUpAt[request.From] = finished.sentAt
	}
	return addedIndex, nil
}

func (w *watcher) computeCaughtUpTime() time.Time {
	earliest := w.caughtUpAt[""]
	for _, covered := range w.cursor.Intervals {
		if caughtUpAt := w.caughtUpAt[covered.Start]; caughtUpAt.Before(earliest) {
			earliest = caughtUpAt
		}
	}
	return earliest
}

func (w *watcher) createBatch(changes []wire.Change) Batch {
	batch := Batch{Changes: changes, Cursor: encodeCursor(&w.cursor), CaughtUpAt: w.computeCaughtUpTime(), HasNewSources: w.hasNewSources}
	w.hasNewSources = false
	return batch
}

// deliverBatches delivers at once the first result, any changes, and the end of the catch-up. Another result waits.
func (w *watcher) deliverBatches(ctx context.Context, deliver func(Batch) error) (err error) {
	var deliveredAt time.Time
	var emptyBatchDue <-chan time.Time
	for wasCaughtUp := false; ; {
		var changes []wire.Change
		select {
		case finished := <-w.results:
			if changes, err = w.collectChanges(ctx, finished); err != nil {
				return err
			}
		case finished := <-w.drained:
			w.caughtUpAt[finished.request.From] = finished.sentAt
			if w.drainedCount++; w.drainedCount < len(w.cursor.Intervals) {
				continue
			} else if !wasCaughtUp {
				batch := w.createBatch(nil)
				batch.IsAfterHandover = true
				err = deliver(batch)
			}
			return cmp.Or(err, finished.err)
		case <-emptyBatchDue:
		case <-ctx.Done():
			return ctx.Err()
		}
		isCaughtUp := wasCaughtUp || !w.computeCaughtUpTime().IsZero()
		if delay := time.Until(deliveredAt.Add(minEmptyBatchInterval)); len(changes) == 0 && isCaughtUp == wasCaughtUp && delay > 0 {
			emptyBatchDue = time.After(delay)
			continue
		}
		if err := deliver(w.createBatch(changes)); err != nil {
			return err
		}
		deliveredAt, wasCaughtUp, emptyBatchDue = time.Now(), isCaughtUp, nil
	}
}

// collectChanges applies finished and the results that are ready, up to one for each interval.
func (w *watcher) collectChanges(ctx context.Context, finished result) (changes []wire.Change, err error) {
	for count := 1; ; count++ {
		addedIndex, err := w.applyResult(finished)
		if err != nil {
			return nil, err
		} else if addedIndex > 0 {
			w.startFollower(ctx, addedIndex)
		}
		if changes = append(changes, finished.reply.Changes...); count >= len(w.cursor.Intervals) {
			return changes, nil
		}
		select {
		case finished = <-w.results:
		default:
			return changes, nil
		}
	}
}
