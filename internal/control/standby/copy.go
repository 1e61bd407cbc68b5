package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// chunkConcurrency bounds the chunks of one object that are in transit.
	chunkConcurrency = 32
	// maxPendingBatchCount bounds the batches that may finish before one with a large object.
	maxPendingBatchCount = 256
	// An object of minCheckedSize or more is first looked up in the standby, because a watch may repeat changes.
	minCheckedSize = 16 << 10
	// A failed step is repeated after a delay that doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 5 * time.Second
)

// errOriginReset stops the replication for good, because the saved cursor never passes the reset.
var errOriginReset = wire.NewError(wire.CodeConflict, "the origin has had a forced recovery, so this standby may hold the only copy of lost writes, "+
	"and no longer follows it; force its promotion or detach it, or replicate the origin to another bucket")

var errCaughtUp = errors.New("the watch has caught up")

// pendingBatch is a batch whose changes are being copied.
type pendingBatch struct {
	cursor     string
	caughtUpAt time.Time
	copies     sync.WaitGroup
}

// catchUp returns once a quorum of the standby holds every write that the origin had chosen before the call (R20). No copy is
// in flight then.
func (w *worker) catchUp(ctx context.Context) error { return w.copyChanges(ctx, ctx, true) }

// copyFeed watches the origin from the worker's cursor, until watchCtx ends or, if endsWhenCaughtUp is set, the watch has
// caught up. It then finishes the copies that it has started, unless ctx ends. watchCtx must end if ctx does.
func (w *worker) copyFeed(ctx, watchCtx context.Context, kind feedKind, endsWhenCaughtUp bool) error {
	batches := make(chan *pendingBatch, maxPendingBatchCount)
	var recorder sync.WaitGroup
	recorder.Go(func() {
		for batch := range batches {
			if batch.copies.Wait(); ctx.Err() == nil { // A copy fails only if ctx ends.
				w.recordBatch(kind, batch)
			}
		}
	})
	options := watch.Options{Bucket: w.origin.name, BucketID: w.origin.bucketID, Cursor: w.tracker.GetState().Cursor, IsFromBeginning: true,
		IncludesArchive: true,
		OnRetry:         func(err error) { w.recordFailure(wrapError(err, "watch the origin")) }}
	if kind == uploadFeed {
		options.Cursor, options.IncludesArchive, options.IsForUploads = w.tracker.GetState().UploadCursor, false, true
	}
	err := watch.Run(watchCtx, w.origin.dispatcher, options, func(delivered watch.Batch) error {
		if delivered.IsAfterHandover { // The lag must keep growing, since later writes go to another bucket.
			return nil
		}
		for index := range delivered.Changes {
			if delivered.Changes[index].Kind == wire.ChangeReset {
				return errOriginReset
			}
		}
		if err := w.retryStep(ctx, wire.CodeOK, func() error { return w.adoptVersioning(ctx) }); err != nil {
			return err
		}
		batch := &pendingBatch{cursor: delivered.Cursor, caughtUpAt: delivered.CaughtUpAt}
		defer func() { batches <- batch }()
		for _, change := range delivered.Changes {
			releaseSlot, err := w.acquireKeySlot(ctx)
			if err != nil {
				return err
			}
			batch.copies.Go(func() {
				defer releaseSlot()
				w.copyKey(ctx, change.ListItem)
			})
		}
		if endsWhenCaughtUp && !delivered.CaughtUpAt.IsZero() {
			return errCaughtUp
		}
		return nil
	})
	close(batches)
	if recorder.Wait(); errors.Is(err, errCaughtUp) || watchCtx.Err() != nil {
		return ctx.Err()
	}
	return wrapError(err, "watch the origin")
}

func (w *worker) acquireKeySlot(ctx context.Context) (release func(), err error) {
	return w.service.budgets.keySlots.Acquire(ctx, w.origin.owner, 1)
}

func (w *worker) recordBatch(kind feedKind, batch *pendingBatch) {
	w.tracker.UpdateState(func(current *progress) {
		if kind == uploadFeed {
			current.UploadCursor = batch.cursor
		} else if current.Cursor, current.Error = batch.cursor, ""; !batch.caughtUpAt.IsZero() {
			current.CaughtUpAt = w.service.options.Clock().Add(-time.Since(batch.caughtUpAt)).UTC()
		}
	})
}

// retryStep calls step until it succeeds, it fails with finalCode, or ctx ends.
func (w *worker) retryStep(ctx context.Context, finalCode wire.Code, step func() error) error {
	for attempt := 0; ; attempt++ {
		err := step()
		if err == nil || wire.GetCode(err) == finalCode {
			return err
		} else if ctx.Err() == nil {
			w.recordFailure(err)
		}
		if err := clock.Sleep(ctx, minRetryDelay+clock.ComputeBackoff(attempt, minRetryDelay, maxRetryDelay)); err != nil {
			return err
		}
	}
}

// copyKey returns once a quorum of the standby holds the version of changed or a higher one, or ctx has ended.
func (w *worker) copyKey(ctx context.Context, changed wire.ListItem) {
	_ = w.retryStep(ctx, wire.CodeOK, func() error {
		err := errRowRemoved
		if changed.Version != object.MaxVersion {
			err = w.tryCopyOnce(ctx, &changed)
		}
		if errors.Is(err, errRowRemoved) {
			err = w.removeRowAfterHead(ctx, changed.Key)
		}
		return wrapError(err, fmt.Sprintf("copy key %q", getObjectKey(changed.Key)))
	})
}

// tryCopyOnce is tryCopyKey, but runs one attempt at a key at a time. An attempt copies the origin's current entry, and so serves all
// changes that have waited for it. The watch and a head may also both need an archive row.
func (w *worker) tryCopyOnce(ctx context.Context, changed *wire.ListItem) error {
	for {
		copied, err, _ := w.attempts.Do(changed.Key, func() (any, error) { return w.tryCopyKey(ctx, changed) })
		if err != nil || !copied.(object.Version).IsBelow(changed.Version) {
			return err
		}
	}
}

// tryCopyKey copies the origin's current entry of the key of changed. The changes of that key up to the returned version need
// no further copy. For the tombstone of an archive row it returns errRowRemoved.
func (w *worker) tryCopyKey(ctx context.Context, changed *wire.ListItem) (object.Version, error) {
	local, bucket := w.service.options.Dispatcher, w.getRoot().Name
	if changed.Size >= minCheckedSize {
		if held, err := w.readStandbyEntry(ctx, changed.Key); err != nil || !held.Version.IsBelow(changed.Version) {
			return held.Version, err
		}
	}
	inlineSize, budget := changed.Size, w.service.budgets.headBytes
	if object.IsArchiveKey(changed.Key) {
		budget = w.service.budgets.bufferedBytes
	}
	if inlineSize > object.MaxInlineSize {
		inlineSize = 0
	}
	releaseBytes, err := budget.Acquire(ctx, w.origin.owner, inlineSize)
	if err != nil {
		return object.Version{}, err
	}
	defer releaseBytes()
	found, err := w.origin.dispatcher.Export(ctx, w.origin.name, wire.ExportRequest{BucketID: w.origin.bucketID, Key: changed.Key})
	if err != nil {
		return object.Version{}, wrapError(err, "read from the origin")
	}
	entry := &found.Entry
	if entry.Version.IsZero() { // A forced recovery has lost the key, which the watch reports next.
		return changed.Version, nil
	} else if entry.Version == object.MaxVersion {
		return object.Version{}, errRowRemoved
	}
	if !entry.IsInline() {
		releaseBytes() // The chunks may wait for the same bytes.
		for _, extent := range entry.Extents {
			defer local.StartRenewals(ctx, bucket, getObjectKey(entry.Key), extent.Blob)(nil) // Another worker may need the chunks, so none is released.
		}
		if err := w.copyChunks(ctx, bucket, entry); err != nil {
			return object.Version{}, err
		}
	}
	store := w.importEntry
	if isVersionedHead(entry) {
		store = w.importHead
	}
	if err := store(ctx, bucket, entry, found.Body); err != nil {
		return object.Version{}, err
	}
	w.countCopy(1, len(found.Body))
	if entry.Version.IsBelow(changed.Version) { // A forced recovery has lost the change.
		return changed.Version, nil
	}
	return entry.Version, nil
}

func (w *worker) importEntry(ctx context.Context, bucket string, entry *object.Entry, inline []byte) error {
	return w.writeToStandby(ctx, len(inline), func() error {
		return w.service.options.Dispatcher.Import(ctx, bucket, wire.ImportRequest{BucketID: w.record.BucketID, Entry: *entry}, inline)
	})
}

// copyChunks stores the chunks of entry under their IDs. Once it has started, it fails only if ctx ends, or if the origin has
// reclaimed one, so an outage does not restart a large object.
func (w *worker) copyChunks(ctx context.Context, bucket string, entry *object.Entry) error {
	// The current object usually has the chunks of an archive row, and of a change of tags.
	if held, err := w.readStandbyEntry(ctx, getObjectKey(entry.Key)); err != nil || slices.Equal(held.Extents, entry.Extents) {
		return wrapError(err, "read from the standby")
	}
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(chunkConcurrency)
	for chunk, size := range entry.IterateChunks() {
		releaseSlot, err := w.service.budgets.chunkSlots.Acquire(ctx, w.origin.owner, 1)
		if err != nil {
			return cmp.Or(copies.Wait(), err)
		}
		copies.Go(func() error {
			defer releaseSlot()
			return w.retryStep(ctx, wire.CodeMissingChunk, func() error {
				err := w.origin.window.runTransfer(ctx, func() error { return w.tryCopyChunk(ctx, bucket, getObjectKey(entry.Key), chunk, size) })
				return wrapError(err, fmt.Sprintf("chunk %s of key %q", chunk, getObjectKey(entry.Key)))
			})
		})
	}
	return copies.Wait()
}

func (w *worker) tryCopyChunk(ctx context.Context, bucket, key string, chunk object.ChunkID, size int64) error {
	releaseBytes, err := w.service.budgets.bufferedBytes.Acquire(ctx, w.origin.owner, size)
	if err != nil {
		return err
	}
	defer releaseBytes()
	data, err := w.origin.dispatcher.GetWholeChunk(ctx, w.origin.name, key, chunk, size)
	if err != nil {
		return wrapError(err, "read from the origin")
	}
	if err = w.writeToStandby(ctx, int(size), func() error { return w.service.options.Dispatcher.PutChunk(ctx, bucket, key, chunk, data) }); err == nil {
		w.countCopy(0, int(size))
	}
	return err
}

// writeToStandby runs write within maxWrittenBytes.
func (w *worker) writeToStandby(ctx context.Context, byteCount int, write func() error) error {
	releaseBytes, err := w.service.budgets.writtenBytes.Acquire(ctx, w.origin.owner, int64(max(byteCount, minWriteWeight)))
	if err != nil {
		return err
	}
	defer releaseBytes()
	return wrapError(write(), "write to the standby")
}

func (w *worker) countCopy(changeCount, byteCount int) {
	w.service.changeCount.Add(uint64(changeCount))
	w.service.byteCount.Add(uint64(byteCount))
	w.tracker.UpdateState(func(current *progress) {
		current.ChangeCount += int64(changeCount)
		current.ByteCount += int64(byteCount)
	})
}

// readStandbyEntry returns an entry that a quorum holds, without its body. It may be a tombstone, or have the zero version.
func (w *worker) readStandbyEntry(ctx context.Context, key string) (*object.Entry, error) {
	return readEntry(ctx, w.service.options.Dispatcher, w.getRoot().Name, wire.ExportRequest{BucketID: w.record.BucketID, Key: key})
}

func (w *worker) readOriginEntry(ctx context.Context, key string) (*object.Entry, error) {
	return readEntry(ctx, w.origin.dispatcher, w.origin.name, wire.ExportRequest{BucketID: w.origin.bucketID, Key: key})
}

func readEntry(ctx context.Context, dispatcher *dispatch.Dispatcher, bucket string, request wire.ExportRequest) (*object.Entry, error) {
	request.IsHeadOnly = true
	found, err := dispatcher.Export(ctx, bucket, request)
	return &found.Entry, err
}
