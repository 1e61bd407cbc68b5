// Package restore makes the versions that a bucket had at some time current again (docs/reference/versioning.md).
package restore

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	workerCount  = 384
	attemptCount = 5
	// pageSize is large, because the pages are listed in sequence, and each of their round trips queues behind the workers' requests.
	pageSize = wire.MaxListLimit / 2
	// maxFailureCount ends a restore that would fail for most keys. Fewer failures leave only their own keys as they are.
	maxFailureCount = 100
)

// Action is what a restore does to one key.
type Action string

// Actions.
const (
	ActionKeep    Action = "keep"    // The key is as it was at the time.
	ActionRestore Action = "restore" // It gets a copy of its version of the time.
	ActionDelete  Action = "delete"  // It had no object at the time, and gets a delete marker.
	ActionSkip    Action = "skip"    // It has been written since the restore began.
	ActionUnknown Action = "unknown" // Its version of the time may be gone, so it stays as it is.
)

// Step is the action on one key.
type Step struct {
	Key       string `json:"key"`
	Action    Action `json:"action"`
	VersionID string `json:"version_id,omitempty"` // Of the object that the key had at the time.
	id        object.Version
	// openHead is the Version of a kept head that an interrupted write from before the restore may still replace, or zero.
	openHead object.Version
}

// Counts are the keys by their actions.
type Counts struct {
	RestoredCount int64 `json:"restored"`
	DeletedCount  int64 `json:"deleted"`
	KeptCount     int64 `json:"kept"`
	SkippedCount  int64 `json:"skipped"`
	UnknownCount  int64 `json:"unknown,omitempty"`
}

func (c *Counts) addKey(action Action) {
	switch action {
	case ActionRestore:
		c.RestoredCount++
	case ActionDelete:
		c.DeletedCount++
	case ActionKeep:
		c.KeptCount++
	case ActionSkip:
		c.SkippedCount++
	case ActionUnknown:
		c.UnknownCount++
	}
}

// CountKeys returns the sum of the counts.
func (c *Counts) CountKeys() int64 {
	return c.RestoredCount + c.DeletedCount + c.KeptCount + c.SkippedCount + c.UnknownCount
}

// Restore describes one restore. Any number of runs may share it, one after another or at the same time.
type Restore struct {
	Dispatcher     *dispatch.Dispatcher
	Bucket, Prefix string
	At             time.Time
	ResumeID       uint64 // The result of GetID in an earlier run, or 0.
	// StateVersion is set by Check from ResumeID, or by Start. Only Plan accepts 0.
	StateVersion uint64
	bucketTag    uint64
}

// Check returns an error unless the restore can run.
func (r *Restore) Check(ctx context.Context) error {
	if r.At.Unix() <= 0 || r.At.After(time.Now()) {
		return wire.NewError(wire.CodeInvalid, "time %s is not between 1970 and now", r.At.Format(time.RFC3339))
	}
	config, err := r.Dispatcher.ReadState(ctx, r.Bucket)
	switch {
	case err != nil:
		return err
	case config.Settings.Versioning != routing.VersioningEnabled:
		return wire.NewError(wire.CodeInvalid, "a restore needs versioning, which is %s in bucket %s", config.Settings.Versioning, r.Bucket)
	}
	return r.resolveID(config)
}

// Plan calls visit, until it fails, with the step of each key in order and the counts up to it. It changes nothing. After the
// last key it may return ErrIncomplete.
func (r *Restore) Plan(ctx context.Context, visit func(Step, Counts) error) (counts Counts, err error) {
	config, err := r.Dispatcher.GetState(ctx, r.Bucket)
	if err != nil {
		return counts, err
	}
	getHistoryStart, firstUnknownKey := createHistoryClock(&config.Settings, r.Prefix), ""
	for history, err := range r.iterateHistories(ctx) {
		if err != nil {
			return counts, err
		}
		step := r.createStep(config, history, getHistoryStart())
		if step.Action == ActionUnknown {
			firstUnknownKey = cmp.Or(firstUnknownKey, step.Key)
		}
		counts.addKey(step.Action)
		if err := visit(step, counts); err != nil {
			return counts, err
		}
	}
	return counts, r.checkCompleteness(&config.Settings, getHistoryStart(), counts.UnknownCount, firstUnknownKey)
}

func (r *Restore) createStep(config *routing.Config, history *keyHistory, historyStart time.Time) Step {
	head, step := history.head.VersionState, Step{Key: history.head.Key, Action: ActionDelete}
	isUnknown := history.hasGap() && (history.hasLaterNull || r.At.Before(historyStart))
	if found := history.found.VersionState; !isUnknown && history.found.IsVersion() && !found.IsMarker {
		step.Action, step.id, step.VersionID = ActionRestore, found.ID, found.FormatID(step.Key)
	}
	switch isWrittenSince := r.StateVersion != 0 && head.IsWrittenSince(uint64(config.GetBucketID()), r.StateVersion); {
	case !isUnknown && head.HasContentOf(step.id):
		if step.Action = ActionKeep; history.head.IsArchived && !isWrittenSince {
			step.openHead = history.head.Version
		}
	case isWrittenSince:
		step.Action = ActionSkip
	case isUnknown:
		step.Action = ActionUnknown
	}
	return step
}

// Run executes the steps, and calls onProgress after each one, never concurrently. After an error, another run continues.
func (r *Restore) Run(ctx context.Context, onProgress func(Counts)) (counts Counts, err error) {
	var mutex sync.Mutex
	var failures []error
	record := func(step Step, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			failures = append(failures, fmt.Errorf("key %q: %w", step.Key, err))
			return
		}
		counts.addKey(step.Action)
		onProgress(counts)
	}
	steps := make(chan Step, pageSize) // The workers stay busy while the next page is listed.
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for step := range steps {
				record(r.executeStep(ctx, step))
			}
		})
	}
	_, err = r.Plan(ctx, func(step Step, _ Counts) error {
		steps <- step
		mutex.Lock()
		defer mutex.Unlock()
		if len(failures) >= maxFailureCount {
			return failures[0]
		}
		return nil
	})
	close(steps)
	if workers.Wait(); len(failures) > 0 {
		err = fmt.Errorf("%d keys have failed, the first with %w", len(failures), failures[0])
	}
	return counts, err
}

// executeStep returns step with the action that it has had.
func (r *Restore) executeStep(ctx context.Context, step Step) (Step, error) {
	if step.Action != ActionRestore && step.Action != ActionDelete && step.openHead.IsZero() {
		return step, nil
	}
	reply, err := retryCall(ctx, func() (wire.ChangeVersionReply, error) {
		return r.Dispatcher.ChangeVersion(ctx, r.Bucket,
			wire.ChangeVersionRequest{Key: step.Key, ID: step.id, Action: wire.RestoreVersion, StateVersion: r.StateVersion, HeadVersion: step.openHead})
	})
	if reply.IsSkipped {
		step.Action = ActionSkip
	}
	return step, err
}

// retryCall runs call up to attemptCount times, while its error is transient.
func retryCall[Result any](ctx context.Context, call func() (Result, error)) (Result, error) {
	for attempt := 1; ; attempt++ {
		result, err := call()
		code := wire.GetCode(err)
		if code != wire.CodeOutcomeUnknown && code != wire.CodeUnavailable && code != wire.CodeOverloaded || attempt == attemptCount ||
			clock.Sleep(ctx, clock.ComputeBackoff(attempt, 100*time.Millisecond, 2*time.Second)) != nil {
			return result, err
		}
	}
}
