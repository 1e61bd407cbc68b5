package webhook

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxFlushWait bounds FlushBucket. It is below the timeout of a command.
	maxFlushWait = 10 * time.Second
	// flushTimeout bounds the flush of one subscription. It covers a request, so that a slow receiver advances the cursor too.
	flushTimeout = requestTimeout + 5*time.Second
	// maxFlushCount bounds the subscriptions of one target that a node flushes at once, each of which holds a batch.
	maxFlushCount = 64
)

// Flusher delivers the events of a bucket before its deletion, which ends the feed that holds them (R21).
//
// It runs a second worker for each subscription, which may repeat the latest events. Waiting for the cursor of the first
// would delay the deletion by seconds.
type Flusher struct {
	service  *Service // Its scheduler does not run.
	requests chan flushRequest
	slots    sync.Map // Holds a *semaphore.Weighted by target name, so that a dead receiver delays no other.
}

type flushRequest struct {
	worker *worker
	slots  *semaphore.Weighted // The request holds one.
	result chan error          // Has a capacity of 1.
}

// NewFlusher returns a Flusher for the subscriptions of service. It delivers nothing until Run is called.
func NewFlusher(service *Service) *Flusher {
	return &Flusher{service: NewService(service.options), requests: make(chan flushRequest)}
}

// Run serves FlushBucket until ctx ends. A flush outlasts its caller, so that a repeated call finds less to do.
func (f *Flusher) Run(ctx context.Context) {
	defer f.service.client.CloseIdleConnections()
	var flushes sync.WaitGroup
	defer flushes.Wait()
	for {
		select {
		case request := <-f.requests:
			flushes.Go(func() {
				defer request.slots.Release(1)
				request.result <- request.worker.flushEvents(ctx)
			})
		case <-ctx.Done():
			return
		}
	}
}

// FlushBucket returns nil once the receivers have accepted the events of every write to the bucket of root that was acknowledged
// before the call. It returns CodeNotEmpty if one has not in time. It leaves a third of the time of ctx to its caller.
func (f *Flusher) FlushBucket(ctx context.Context, root *routing.Config) error {
	record, err := f.service.buckets.Read(ctx, root.PartitionID.String())
	if err != nil || record == nil {
		return err
	}
	timeout := maxFlushWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)*2/3)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var flushes errgroup.Group
	for targetName, id := range record.SubscriptionIDs {
		w := newWorker(f.service, &subscription{id: id, bucketID: root.PartitionID, targetName: targetName, rules: record.selectRules(targetName)})
		w.bucket, w.recreationCount, w.backlogSlots = root.Name, root.Settings.Site.RecreationCount, semaphore.NewWeighted(1)
		flushes.Go(func() error { return f.waitForFlush(ctx, w) })
	}
	return flushes.Wait()
}

// startFlush passes w to Run once its target has a free slot. The channel receives the result, or nothing if ctx ends first.
func (f *Flusher) startFlush(ctx context.Context, w *worker) <-chan error {
	slots, _ := f.slots.LoadOrStore(w.subscription.targetName, semaphore.NewWeighted(maxFlushCount))
	request := flushRequest{w, slots.(*semaphore.Weighted), make(chan error, 1)}
	if request.slots.Acquire(ctx, 1) == nil {
		select {
		case f.requests <- request:
		case <-ctx.Done():
			request.slots.Release(1)
		}
	}
	return request.result
}

func (f *Flusher) waitForFlush(ctx context.Context, w *worker) error {
	bucket, targetName := w.bucket, w.subscription.targetName
	select {
	case err := <-f.startFlush(ctx, w):
		if code := wire.GetCode(err); code == wire.CodeOK || code == wire.CodeNoSuchBucket {
			return err
		}
		return wire.NewError(wire.CodeUnavailable, "deliver the events of bucket %s to webhook %q: %v", bucket, targetName, err)
	case <-ctx.Done():
		if !w.hasPendingEvent() {
			return wire.NewError(wire.CodeUnavailable, "the events of bucket %s for webhook %q were not read in time", bucket, targetName)
		}
		return wire.NewError(wire.CodeNotEmpty, "bucket %s holds events that webhook %q has not accepted yet; repeat the deletion, "+
			"or remove the bucket's notification rules to discard them", bucket, targetName)
	}
}

func (w *worker) hasPendingEvent() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return !w.pendingAt.IsZero()
}

// flushEvents delivers the events after the saved cursor, until the watch has caught up.
func (w *worker) flushEvents(ctx context.Context) error {
	ctx, w.cancel = context.WithTimeout(ctx, flushTimeout)
	defer w.cancel()
	if err := w.loadCursor(ctx); err != nil {
		return err
	}
	options := watch.Options{Bucket: w.bucket, BucketID: w.subscription.bucketID, Cursor: w.cursor, IsFromBeginning: true}
	err := watch.Run(ctx, w.service.options.Dispatcher, options, func(batch watch.Batch) error {
		if err := w.deliverChanges(ctx, batch.Changes); err != nil {
			return err
		}
		isCaughtUp := !batch.CaughtUpAt.IsZero()
		if isCaughtUp {
			w.savedAt = time.Time{} // No later batch would save the cursor.
		}
		if w.recordProgress(ctx, batch); isCaughtUp {
			return io.EOF
		}
		return nil
	})
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
