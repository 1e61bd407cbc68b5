package webhook

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// A failed request is repeated after a delay that doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 30 * time.Second
	// confirmTimeout and confirmRetryDelay bound and space the attempts of confirmSettings.
	confirmTimeout    = 5 * time.Second
	confirmRetryDelay = time.Second
	// requestConcurrency bounds the requests of one subscription.
	requestConcurrency = 8
	// saveInterval bounds the events that are repeated after a crash.
	saveInterval    = time.Second
	warningInterval = time.Minute
	// Only maxBacklogCount of a target's workers hold a batch of over maxSmallBatchSize changes. That bounds the memory that
	// a dead receiver takes.
	maxBacklogCount   = 32
	maxSmallBatchSize = 64
	// idleLag is the age that the last complete round of an idle watch may reach.
	idleLag = wire.MaxChangeWait + 2*time.Second
)

var errNoBacklogSlot = errors.New("too many of the target's subscriptions hold a large batch")

// worker delivers the events of one subscription.
type worker struct {
	service      *Service
	subscription *subscription
	backlogSlots *semaphore.Weighted
	cancel       context.CancelFunc
	logger       *slog.Logger
	warnings     rate.Sometimes

	bucket                              string
	recreationCount                     uint32
	deliveredSeed                       uint64 // Selects this worker's events in the service's deliveredSet.
	cursor                              string
	isLoaded, isDirty, holdsBacklogSlot bool
	savedAt                             time.Time

	mutex      sync.Mutex
	caughtUpAt time.Time // Or when the worker started.
	pendingAt  time.Time // The time of the oldest change that is being delivered, or zero.
}

func newWorker(service *Service, known *subscription) *worker {
	return &worker{service: service, subscription: known, backlogSlots: service.backlogSlots[known.targetName], caughtUpAt: time.Now(),
		deliveredSeed: routing.DrawID[uint64](), logger: service.options.Logger.With("webhook", known.targetName), warnings: rate.Sometimes{Interval: warningInterval}}
}

// computeLag returns the age of the oldest undelivered change or, while the watch stalls, the time for which it has.
func (w *worker) computeLag() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lag := max(time.Since(w.caughtUpAt)-idleLag, 0)
	if !w.pendingAt.IsZero() {
		lag = max(lag, time.Since(w.pendingAt))
	}
	return lag
}

func (w *worker) logFailure(message string, err error) {
	w.warnings.Do(func() { w.logger.Warn(message, "bucket", w.bucket, "error", err) })
}

func computeRetryDelay(attempt int) time.Duration {
	return clock.AddJitter(min(minRetryDelay<<min(attempt, 16), maxRetryDelay))
}

// Run implements assignment.Worker.
func (w *worker) Run(ctx context.Context) {
	ctx, w.cancel = context.WithCancel(ctx)
	defer w.cancel()
	defer w.releaseBacklogSlot()
	for attempt := 0; ctx.Err() == nil; {
		if err := w.runWatch(ctx); errors.Is(err, errNoBacklogSlot) {
			w.holdsBacklogSlot = w.backlogSlots.Acquire(ctx, 1) == nil
		} else if wire.GetCode(err) == wire.CodeWrongCluster { // The bucket has been handed over, and every event is delivered.
			w.recordProgress(ctx, watch.Batch{Cursor: w.cursor, CaughtUpAt: time.Now()})
			_ = clock.Sleep(ctx, wire.MaxChangeWait)
		} else if ctx.Err() == nil {
			w.releaseBacklogSlot()
			w.logFailure("webhook cannot read the bucket's changes and will retry", err)
			_ = clock.Sleep(ctx, computeRetryDelay(attempt))
			attempt++
		}
	}
}

func (w *worker) releaseBacklogSlot() {
	if w.holdsBacklogSlot {
		w.holdsBacklogSlot = false
		w.backlogSlots.Release(1)
	}
}

func (w *worker) runWatch(ctx context.Context) error {
	root := w.service.options.Directory.GetConfig(w.subscription.bucketID)
	if root == nil {
		return fmt.Errorf("the directory has no bucket with ID %s", w.subscription.bucketID)
	}
	if w.bucket, w.recreationCount = root.Name, root.Settings.Site.RecreationCount; !w.isLoaded {
		if err := w.loadCursor(ctx); err != nil {
			return err
		}
	}
	options := watch.Options{Bucket: w.bucket, Cursor: w.cursor, IsFromBeginning: true,
		OnRetry: func(err error) { w.logFailure("webhook cannot read the bucket's changes and will retry", err) }}
	return watch.Run(ctx, w.service.options.Dispatcher, options, func(batch watch.Batch) error {
		if err := w.deliverChanges(ctx, batch.Changes); err != nil {
			return err
		}
		w.recordProgress(ctx, batch)
		return nil
	})
}

func (w *worker) loadCursor(ctx context.Context) (err error) {
	if w.cursor, err = w.service.loadCursor(ctx, w.bucket, w.subscription.id); wire.GetCode(err) == wire.CodeNotFound {
		err = w.restoreCursor(ctx)
	}
	w.isLoaded = err == nil
	return err
}

// restoreCursor replaces a missing entry, unless the subscription has ended. Only a forced recovery loses the entry. A worker
// without a cursor then starts at the beginning.
func (w *worker) restoreCursor(ctx context.Context) error {
	known := w.subscription
	record, err := w.service.buckets.Read(ctx, known.bucketID.String())
	if err != nil {
		return err
	}
	if root := w.service.options.Directory.GetConfigByName(w.bucket); record == nil || record.SubscriptionIDs[known.targetName] != known.id ||
		root == nil || root.PartitionID != known.bucketID {
		w.cancel()
		return context.Canceled
	}
	w.logger.Warn("the cursor of a webhook is missing, and is stored again", "bucket", w.bucket)
	return w.service.saveCursor(ctx, w.bucket, known.id, w.cursor, wire.IfAbsent)
}

// recordProgress saves the cursor only for events and new sources, because the save itself advances the feed.
func (w *worker) recordProgress(ctx context.Context, batch watch.Batch) {
	w.mutex.Lock()
	if w.pendingAt = (time.Time{}); batch.CaughtUpAt.After(w.caughtUpAt) {
		w.caughtUpAt = batch.CaughtUpAt
	}
	w.mutex.Unlock()
	w.cursor, w.isDirty = batch.Cursor, w.isDirty || len(batch.Changes) > 0 || batch.HasNewSources
	if !w.isDirty || time.Since(w.savedAt) < saveInterval {
		return
	}
	err := w.service.saveCursor(ctx, w.bucket, w.subscription.id, w.cursor, wire.IfPresent)
	if wire.GetCode(err) == wire.CodeNotFound {
		err = w.restoreCursor(ctx)
	}
	// The cursor of a batch does not pass a change that was only accepted. That of a later batch does, so that no Flusher repeats it.
	if w.savedAt, w.isDirty = time.Now(), err != nil || len(batch.Changes) > 0; err != nil && ctx.Err() == nil {
		w.logFailure("webhook cannot save its cursor and will retry", err)
	}
}

// deliverChanges returns nil once the receiver has accepted every change that a rule selects.
func (w *worker) deliverChanges(ctx context.Context, changes []wire.Change) error {
	defer w.releaseBacklogSlot()
	var records []eventRecord
	var selected []*wire.Change
	var oldest time.Time
	for index := range changes {
		change := &changes[index]
		if change.Kind == wire.ChangeReset {
			w.logger.Warn("a forced recovery makes a webhook repeat the last event of each key of a partition", "bucket", w.bucket)
			w.deliveredSeed = routing.DrawID[uint64]()
		} else if w.service.delivered.containsEvent(w.deliveredSeed, change) {
			continue
		} else if ruleIndex := slices.IndexFunc(w.subscription.rules, func(rule Rule) bool { return rule.matchesChange(change) }); ruleIndex >= 0 {
			records = append(records, newEventRecord(w.bucket, w.recreationCount, w.subscription.rules[ruleIndex].ID, change))
			selected = append(selected, change)
			if writtenAt := estimateWriteTime(change); oldest.IsZero() || writtenAt.Before(oldest) {
				oldest = writtenAt
			}
		}
	}
	w.mutex.Lock()
	w.pendingAt = oldest
	w.mutex.Unlock()
	if len(records) > 0 && len(changes) > maxSmallBatchSize && !w.holdsBacklogSlot {
		if w.holdsBacklogSlot = w.backlogSlots.TryAcquire(1); !w.holdsBacklogSlot {
			return errNoBacklogSlot
		}
	}
	if len(records) > 0 {
		if err := w.waitForSettings(ctx); err != nil {
			return err
		}
	}
	var requests errgroup.Group
	requests.SetLimit(requestConcurrency)
	for body, recordCount := range encodeBodies(records) {
		requests.Go(func() error { return w.postUntilAccepted(ctx, body, recordCount) })
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	for _, change := range selected {
		w.service.delivered.addEvent(w.deliveredSeed, change)
	}
	return nil
}

// estimateWriteTime returns the present for a write that has left the current version in place, because that keeps its ModifiedAt.
func estimateWriteTime(change *wire.Change) time.Time {
	if !change.CurrentSince.IsZero() {
		return time.Now()
	}
	return time.Unix(0, change.ModifiedAt)
}

// waitForSettings repeats confirmSettings until the system bucket answers.
func (w *worker) waitForSettings(ctx context.Context) error {
	for {
		err := w.confirmSettings(ctx)
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		w.logFailure("webhook cannot confirm its rules and URL with the system bucket and will retry", err)
		_ = clock.Sleep(ctx, clock.AddJitter(confirmRetryDelay)) // The next attempt tests ctx.
	}
}

// confirmSettings brings the rules and the target that a quorum holds into this node's copy of the directory, so that no write
// after their replacement is posted under them (R21). It ends the worker if its rules were replaced.
func (w *worker) confirmSettings(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	known := w.subscription
	record, err := w.service.buckets.Read(ctx, known.bucketID.String())
	if err != nil {
		return err
	} else if record == nil || record.SubscriptionIDs[known.targetName] != known.id {
		w.cancel()
		return context.Canceled
	}
	_, err = w.service.targets.Read(ctx, known.targetName) // postUntilAccepted takes the result from the copy.
	return err
}

// postUntilAccepted looks the target up for each attempt, so that a new URL takes effect.
func (w *worker) postUntilAccepted(ctx context.Context, body []byte, recordCount int) error {
	service := w.service
	getTarget := func() (*Target, bool) { return service.targets.Get(w.subscription.targetName) }
	for attempt := 0; ; attempt++ {
		err := service.postInTurn(ctx, w.subscription.id, getTarget, body)
		if err == nil {
			service.requestCount.Add(1)
			service.eventCount.Add(uint64(recordCount))
			return nil
		} else if ctx.Err() == nil {
			service.failureCount.Add(1)
			w.logFailure("webhook delivery failed and will be retried", err)
		}
		if err := clock.Sleep(ctx, computeRetryDelay(attempt)); err != nil {
			return err
		}
	}
}
