package s3import

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// progressKey is not routed, and so stays in the bucket's root (R15).
	progressKey = object.SubscriptionPrefix + "import"
	// resultKey holds the final progress. A second worker may still overwrite progressKey with an earlier one.
	resultKey = progressKey + "-result"
	// A pass that has failures, or disagrees with the separate listing, is followed by another, up to maxPassCount.
	maxPassCount = 3
	// maxAttemptCount bounds the attempts of one pass at an object that fails in the source. Failures of this cluster do not count.
	maxAttemptCount = 3
	// maxPageAttemptCount bounds the requests with one continuation token, which may have expired. The listing then starts again.
	maxPageAttemptCount = 10
	// maxPendingCount bounds the objects that may finish before a large one.
	maxPendingCount   = 4096
	maxListedFailures = 10
	minRetryDelay     = 50 * time.Millisecond
	maxRetryDelay     = 5 * time.Second
	warningInterval   = time.Minute
)

// progress is the saved state of a worker.
type progress struct {
	adminapi.Import
	ImportID   uint64
	PassCount  int    // Of the passes that have ended.
	StartAfter string // The pass has handled every listed key up to this one.
	// Epoch is the highest of the bucket's partitions when the pass began. A forced recovery raises it, and may lose copied objects.
	Epoch uint64
	// EarlierCount is the highest number of objects that a listing of an earlier pass had.
	EarlierCount int64
	// The digests are the sums of hashKey over the handled objects and over the separate listing. A worker of an earlier release
	// drops them, together with HasDigests.
	HandledDigest, TotalDigest uint64
	HasDigests                 bool
}

func hashKey(listed SourceObject) uint64 { return xxh3.HashString(listed.Key) }

// loadProgress loads tracker with the saved progress, or with the result of the same import if that has ended.
func (s *Service) loadProgress(ctx context.Context, tracker *assignment.Tracker[progress], bucket string) error {
	result := assignment.NewTracker[progress](s.options.Dispatcher, resultKey)
	if err := cmp.Or(tracker.LoadState(ctx, bucket), result.LoadState(ctx, bucket)); err != nil {
		return err
	}
	tracker.UpdateState(func(current *progress) {
		if final := result.GetState(); final.ImportID == current.ImportID {
			*current = *final
		}
	})
	return nil
}

// worker runs the passes of one import. Two workers only download objects twice.
type worker struct {
	service  *Service
	record   *record
	tracker  *assignment.Tracker[progress]
	warnings rate.Sometimes
}

func newWorker(service *Service, known *record) *worker {
	return &worker{service: service, record: known, tracker: assignment.NewTracker[progress](service.options.Dispatcher, progressKey),
		warnings: rate.Sometimes{Interval: warningInterval}}
}

func (w *worker) getRoot() *routing.Config {
	return w.service.options.Directory.GetConfig(w.record.BucketID)
}

// retryStep calls step until it succeeds or ctx ends.
func (w *worker) retryStep(ctx context.Context, step func() error) error {
	for attempt := 0; ; attempt++ {
		err := step()
		if err == nil {
			return nil
		} else if ctx.Err() == nil {
			w.tracker.UpdateState(func(current *progress) { current.Error = err.Error() })
			w.warnings.Do(func() {
				w.service.options.Logger.Warn("an import failed and will be retried", "bucket", w.getRoot().Name, "error", err)
			})
		}
		if err := clock.Sleep(ctx, minRetryDelay+clock.ComputeBackoff(attempt, minRetryDelay, maxRetryDelay)); err != nil {
			return err
		}
	}
}

// Run implements assignment.Worker.
func (w *worker) Run(ctx context.Context) {
	var c *copier
	err := w.retryStep(ctx, func() (err error) {
		if c, err = w.service.newCopier(w.record, w.record.getWorkerOwner(), w.service.budgets.workerChunkedBytes); err == nil {
			err = w.service.loadProgress(ctx, w.tracker, w.getRoot().Name)
		}
		return err
	})
	if err != nil {
		return
	}
	w.tracker.UpdateState(func(current *progress) {
		if current.ImportID != w.record.ImportID {
			*current = progress{ImportID: w.record.ImportID, Epoch: w.getEpoch(), HasDigests: true,
				Import: adminapi.Import{Source: w.record.describeSource(), State: adminapi.ImportRunning}}
		}
	})
	stopSaving := w.tracker.StartSaving(ctx, func() (bucket string, shouldSave bool) {
		root := w.getRoot()
		return root.Name, root.Settings.Site.ImportID == w.record.ImportID
	})
	for w.tracker.GetState().State == adminapi.ImportRunning && w.runPass(ctx, c) == nil {
		w.tracker.UpdateState(w.endPass)
	}
	if stopSaving(); w.tracker.GetState().State == adminapi.ImportRunning {
		return
	}
	_ = w.retryStep(ctx, func() error { // It fails only if ctx has ended, and another worker then repeats it.
		w.tracker.UpdateState(func(current *progress) {
			if current.State == adminapi.ImportDone {
				current.Error = ""
			}
		})
		if err := w.saveResult(ctx); err != nil || w.tracker.GetState().State != adminapi.ImportDone {
			return err
		}
		return w.service.endImport(ctx, w.record.BucketID, w.record.ImportID)
	})
}

// saveResult saves the progress too, because that identifies the bucket's last import.
func (w *worker) saveResult(ctx context.Context) error {
	bucket := w.getRoot().Name
	encoded, err := json.Marshal(w.tracker.GetState())
	if err == nil {
		err = assignment.SaveState(ctx, w.service.options.Dispatcher, bucket, resultKey, encoded, wire.Unconditional)
	}
	if err != nil {
		return fmt.Errorf("save the result in bucket %s: %w", bucket, err)
	}
	return w.tracker.SaveState(ctx, bucket)
}

func (w *worker) getEpoch() uint64 { return w.service.options.Directory.GetHighestEpoch(w.getRoot()) }

// endPass sets the state of the import, or prepares the next pass.
func (w *worker) endPass(current *progress) {
	var problem string
	switch epoch := w.getEpoch(); {
	case current.FailedCount > 0:
		problem = fmt.Sprintf("%d of the source's objects could not be copied", current.FailedCount)
	case current.HandledCount != current.TotalCount || current.HandledBytes != current.TotalBytes ||
		current.HasDigests && current.HandledDigest != current.TotalDigest:
		problem = fmt.Sprintf("two listings of the source differ, with %d and %d objects; stop its writers", current.HandledCount, current.TotalCount)
	case current.TotalCount < current.EarlierCount:
		problem = fmt.Sprintf("the source lists %d objects, but has listed %d before; stop its writers", current.TotalCount, current.EarlierCount)
	case current.Epoch != epoch:
		problem = "the bucket has had a forced recovery during the last pass"
	default:
		current.State = adminapi.ImportDone
		return
	}
	if current.PassCount++; current.PassCount == maxPassCount {
		current.State, current.Error = adminapi.ImportFailed, problem
		return
	}
	*current = progress{ImportID: current.ImportID, PassCount: current.PassCount, Epoch: w.getEpoch(), HasDigests: true,
		EarlierCount: max(current.EarlierCount, current.TotalCount, current.HandledCount),
		Import:       adminapi.Import{Source: current.Source, State: current.State, CopiedCount: current.CopiedCount, SizeOnlyCount: current.SizeOnlyCount}}
}

// pendingObject is an object that is being copied. outcome and err are valid once done is closed.
type pendingObject struct {
	listed  SourceObject
	done    chan struct{}
	outcome copyOutcome
	err     error
}

// runPass handles the source's objects from the saved position on, and counts them all meanwhile. It fails only if ctx ends.
func (w *worker) runPass(ctx context.Context, c *copier) error {
	var tasks sync.WaitGroup
	pending, slots := make(chan *pendingObject, maxPendingCount), semaphore.NewWeighted(maxObjectCount)
	tasks.Go(func() { _ = w.retryStep(ctx, func() error { return w.countObjects(ctx, c.source) }) })
	tasks.Go(func() {
		for copied := range pending {
			if <-copied.done; ctx.Err() == nil {
				w.tracker.UpdateState(copied.addToProgress)
			}
		}
	})
	startAfter := w.tracker.GetState().StartAfter
	_ = w.retryStep(ctx, func() error {
		for listed, err := range w.listObjects(ctx, c.source, startAfter) {
			if err == nil {
				err = slots.Acquire(ctx, 1)
			}
			if err != nil {
				return err
			}
			releaseNodeSlot, err := w.service.budgets.objectSlots.Acquire(ctx, c.owner, 1)
			if err != nil {
				return err
			}
			started := &pendingObject{listed: listed, done: make(chan struct{})}
			go func() {
				defer close(started.done)
				defer slots.Release(1)
				defer releaseNodeSlot()
				w.copyWithRetries(ctx, c, started)
			}()
			pending <- started
			startAfter = listed.Key
		}
		return nil
	})
	close(pending)
	tasks.Wait()
	return ctx.Err()
}

// listObjects yields the objects after startAfter, and ends after an error. It repeats the request of a page that has failed.
func (w *worker) listObjects(ctx context.Context, source Source, startAfter string) iter.Seq2[SourceObject, error] {
	return func(yield func(SourceObject, error) bool) {
		for query := (ListQuery{StartAfter: startAfter}); ; {
			page, err := w.listPageWithRetries(ctx, source, query)
			if err != nil {
				yield(SourceObject{}, err)
				return
			}
			for _, listed := range page.Objects {
				if !yield(listed, nil) {
					return
				}
			}
			if query.Token = page.NextToken; query.Token == "" {
				return
			}
		}
	}
}

func (w *worker) listPageWithRetries(ctx context.Context, source Source, query ListQuery) (page *ListPage, err error) {
	attemptCount := 0
	_ = w.retryStep(ctx, func() error { // It fails only after an attempt that has set err.
		if page, err = source.ListPage(ctx, query); err != nil {
			err = fmt.Errorf("list the source: %w", err)
		}
		if attemptCount++; attemptCount == maxPageAttemptCount {
			return nil
		}
		return err
	})
	return page, err
}

// countObjects sets the totals from one chain of continuation tokens. They reveal a resumed listing that has skipped keys.
func (w *worker) countObjects(ctx context.Context, source Source) error {
	if w.tracker.GetState().IsTotalKnown {
		return nil
	}
	var count, byteCount int64
	var digest uint64
	for listed, err := range w.listObjects(ctx, source, "") {
		if err != nil {
			return err
		}
		count, byteCount, digest = count+1, byteCount+listed.Size, digest+hashKey(listed)
		w.tracker.UpdateState(func(current *progress) { current.TotalCount, current.TotalBytes = count, byteCount })
	}
	w.tracker.UpdateState(func(current *progress) {
		current.TotalCount, current.TotalBytes, current.TotalDigest, current.IsTotalKnown = count, byteCount, digest, true
	})
	return nil
}

func (w *worker) copyWithRetries(ctx context.Context, c *copier, copied *pendingObject) {
	attemptCount := 0
	_ = w.retryStep(ctx, func() error {
		if copied.outcome, copied.err = c.copyObject(ctx, copied.listed); copied.err == nil {
			return nil
		}
		copied.err = fmt.Errorf("key %q: %w", copied.listed.Key, copied.err)
		if _, isOfCluster := errors.AsType[*wire.Status](copied.err); !isOfCluster {
			if attemptCount++; attemptCount == maxAttemptCount {
				return nil
			}
		}
		return copied.err
	})
}

func (p *pendingObject) addToProgress(current *progress) {
	current.StartAfter, current.Error = p.listed.Key, ""
	current.HandledCount, current.HandledBytes = current.HandledCount+1, current.HandledBytes+p.listed.Size
	current.HandledDigest += hashKey(p.listed)
	switch {
	case p.err != nil:
		if current.FailedCount++; len(current.Failures) < maxListedFailures {
			current.Failures = append(current.Failures, p.err.Error())
		}
	case p.outcome == outcomeSizeOnly:
		current.CopiedCount, current.SizeOnlyCount = current.CopiedCount+1, current.SizeOnlyCount+1
	case p.outcome == outcomeVerified:
		current.CopiedCount++
	}
}
