package standby

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// modePollInterval separates a worker's looks at this node's copy of the directory.
	modePollInterval = 250 * time.Millisecond
	warningInterval  = time.Minute
)

var errFinished = errors.New("the bucket is no standby any more")

// worker copies one origin and performs its handover. Two workers are safe: copies keep their versions, and the origin's
// config decides the handover.
type worker struct {
	service  *Service
	record   *record // As at the start. The fields of the promotion may have changed.
	origin   *originClient
	tracker  *assignment.Tracker[progress]
	warnings rate.Sometimes
	attempts singleflight.Group // See tryCopyOnce.

	verifiedPromotionID uint64
	fencedAt            time.Time // When this worker requested its last fence.
}

func newWorker(service *Service, known *record) *worker {
	return &worker{service: service, record: known, tracker: service.newTracker(known.BucketID), warnings: rate.Sometimes{Interval: warningInterval}}
}

func (w *worker) getRoot() *routing.Config {
	return w.service.options.Directory.GetConfig(w.record.BucketID)
}

// mode holds what decides a worker's next step. A change of it ends the current step.
type mode struct {
	isStandby     bool
	epoch         uint64 // See progress.Epoch.
	promotionID   uint64
	maxRefusal    time.Duration
	finalState    adminapi.StandbyState
	copiesUploads bool
}

func (w *worker) getMode() (current mode) {
	root := w.getRoot()
	current.isStandby = root.Settings.Site.Role == routing.RoleStandby
	current.epoch = w.service.options.Directory.GetHighestEpoch(root)
	if known, isFound := w.service.records.Get(w.record.BucketID.String()); isFound {
		current.promotionID, current.maxRefusal, current.finalState = known.PromotionID, known.MaxRefusal, known.FinalState
		current.copiesUploads = known.CopiesUploads
		if known.JobID != w.record.JobID { // This worker is about to be replaced, and its OriginDetachCount may be outdated.
			current.promotionID = 0
		}
	}
	return current
}

// Run implements assignment.Worker.
func (w *worker) Run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer w.tracker.StartSaving(ctx, func() (bucket string, shouldSave bool) {
		root := w.getRoot()
		return root.Name, root.Settings.Site.Role == routing.RoleStandby
	})()
	for attempt := 0; ctx.Err() == nil; {
		switch err := w.runStep(ctx); {
		case errors.Is(err, errFinished):
			cancel()
		case err == nil:
			attempt = 0
		case ctx.Err() == nil:
			w.recordFailure(err)
			_ = clock.Sleep(ctx, minRetryDelay+clock.ComputeBackoff(attempt, minRetryDelay, maxRetryDelay))
			attempt++
		}
	}
	if w.origin != nil {
		w.origin.closeTransport()
	}
}

func (w *worker) recordFailure(err error) {
	w.service.failureCount.Add(1)
	w.tracker.UpdateState(func(current *progress) { current.Error = err.Error() })
	w.warnings.Do(func() {
		w.service.options.Logger.Warn("the replication to a standby failed and will be retried", "bucket", w.getRoot().Name, "error", err)
	})
}

// prepareStep connects to the origin and loads the progress, once.
func (w *worker) prepareStep(ctx context.Context, current mode) (err error) {
	root := w.getRoot()
	if w.tracker.GetState() == nil {
		if err := w.tracker.LoadState(ctx, root.Name); err != nil {
			return err
		}
	}
	w.tracker.UpdateState(func(known *progress) {
		if current.isStandby {
			known.Origin = root.Settings.Site.Location
		}
		if current.isStandby && known.Epoch < current.epoch {
			known.Cursor, known.UploadCursor, known.Epoch, known.CaughtUpAt, w.verifiedPromotionID = "", "", current.epoch, time.Time{}, 0
		}
	})
	if w.origin == nil {
		w.origin, err = w.service.connectToOrigin(w.record)
	}
	return err
}

// runStep does the work of the current mode, until that changes.
func (w *worker) runStep(ctx context.Context) (err error) {
	current := w.getMode()
	if err := w.prepareStep(ctx, current); err != nil {
		return err
	}
	if !current.isStandby || current.finalState != "" {
		return w.finishStandby(ctx)
	}
	stepCtx, cancelStep := context.WithCancel(ctx)
	watchCtx, cancelWatch := context.WithCancel(stepCtx)
	var monitor sync.WaitGroup
	monitor.Go(func() {
		defer cancelStep()
		for clock.Sleep(stepCtx, modePollInterval) == nil {
			next := w.getMode()
			if current.promotionID == 0 && next.promotionID != 0 { // The copies in flight finish first.
				cancelWatch()
				next.promotionID, next.maxRefusal, next.copiesUploads = 0, current.maxRefusal, current.copiesUploads
			}
			if next != current {
				return
			}
		}
	})
	var origin *adminapi.HandoverReply
	if current.promotionID != 0 {
		origin, err = w.promoteStandby(stepCtx, current)
	} else {
		err = w.copyChanges(stepCtx, watchCtx, false)
	}
	if wire.GetCode(err) == wire.CodeWrongCluster { // The origin may have committed a handover to this bucket, for another worker.
		if reply, describeErr := w.origin.handOver(stepCtx, adminapi.HandoverRequest{Step: adminapi.HandoverDescribe}); describeErr == nil && hasHandedOver(reply, w.record.BucketID) {
			if known, readErr := w.service.records.Read(stepCtx, w.record.BucketID.String()); readErr == nil && known != nil && known.FinalState != adminapi.StandbyForced {
				origin = reply
			}
		}
	}
	if stepCtx.Err() != nil {
		err = nil
	}
	cancelStep()
	cancelWatch()
	if monitor.Wait(); origin == nil {
		return err
	}
	return w.completeHandover(ctx, origin)
}

// finishStandby completes the change to a final state, and removes the record with the credential. It returns errFinished then.
func (w *worker) finishStandby(ctx context.Context) error {
	known, err := w.service.records.Read(ctx, w.record.BucketID.String()) // This node's copy may have the root's new role first.
	if err != nil {
		return err
	} else if known == nil {
		return errFinished
	}
	var fenceErr error
	if known.FinalState == adminapi.StandbyForced {
		fenceErr = w.service.forceHandover(ctx, w.origin, w.getRoot())
	}
	if err := w.service.openWithoutHandover(ctx, known); err != nil {
		return err
	}
	w.tracker.UpdateState(func(current *progress) {
		current.FinalState, current.Error = cmp.Or(known.FinalState, adminapi.StandbyPromoted), ""
	})
	if err := cmp.Or(w.tracker.SaveState(ctx, w.getRoot().Name), fenceErr); err != nil {
		return err
	}
	return cmp.Or(w.service.removeRecord(ctx, known.BucketID), errFinished)
}
