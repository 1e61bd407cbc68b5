// Package restore makes the versions that a bucket had at some time current again (docs/reference/versioning.md).
package restore

import (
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
)

// Step is the action on one key.
type Step struct {
	Key       string `json:"key"`
	Action    Action `json:"action"`
	VersionID string `json:"version_id,omitempty"` // Of the object that the key had at the time.
	id        object.Version
}

// Counts are the keys by their actions.
type Counts struct {
	RestoredCount int64 `json:"restored"`
	DeletedCount  int64 `json:"deleted"`
	KeptCount     int64 `json:"kept"`
	SkippedCount  int64 `json:"skipped"`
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
	}
}

// CountKeys returns the sum of the counts.
func (c *Counts) CountKeys() int64 {
	return c.RestoredCount + c.DeletedCount + c.KeptCount + c.SkippedCount
}

// Restore describes one restore. Any number of runs may share it, one after another or at the same time.
type Restore struct {
	Dispatcher     *dispatch.Dispatcher
	Bucket, Prefix string
	At             time.Time
	// StateVersion is the result of adminapi.Client.StartRestore. Only Plan accepts 0.
	StateVersion uint64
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
	case r.StateVersion > config.StateVersion:
		return wire.NewError(wire.CodeInvalid, "restore %d of bucket %s has never been started", r.StateVersion, r.Bucket)
	}
	return nil
}

// Plan calls visit, until it fails, with the step of each key in order and the counts up to it. It changes nothing.
func (r *Restore) Plan(ctx context.Context, visit func(Step, Counts) error) (counts Counts, err error) {
	config, err := r.Dispatcher.GetState(ctx, r.Bucket)
	if err != nil {
		return counts, err
	}
	var head wire.ListItem // Of the key whose version of the time has not been found yet, or zero.
	finishKey := func(found *object.VersionState) error {
		if !head.IsVersion() {
			return nil
		}
		step := r.createStep(config, &head, found)
		head = wire.ListItem{}
		counts.addKey(step.Action)
		return visit(step, counts)
	}
	for item, err := range r.Dispatcher.IterateVersions(ctx, r.Bucket, dispatch.ListOptions{Prefix: r.Prefix, Limit: pageSize}) {
		if err == nil && item.Key != head.Key {
			err = finishKey(new(object.VersionState))
		}
		if item.IsLatest {
			head = item
		}
		if err == nil && item.VersionState.CreatedAt <= r.At.UnixNano() {
			err = finishKey(item.VersionState)
		}
		if err != nil {
			return counts, err
		}
	}
	err = finishKey(new(object.VersionState))
	return counts, err
}

// createStep returns the step of head's key, whose version at the time was found, or the zero state.
func (r *Restore) createStep(config *routing.Config, head *wire.ListItem, found *object.VersionState) Step {
	step := Step{Key: head.Key, Action: ActionDelete}
	if found.HasVersion() && !found.IsMarker {
		step.Action, step.id, step.VersionID = ActionRestore, found.ID, found.FormatID(head.Key)
	}
	if head.VersionState.HasContentOf(step.id) {
		step.Action = ActionKeep
	} else if r.StateVersion != 0 && head.VersionState.IsWrittenSince(uint64(config.GetBucketID()), r.StateVersion) {
		step.Action = ActionSkip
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
	if step.Action == ActionKeep || step.Action == ActionSkip {
		return step, nil
	}
	for attempt := 1; ; attempt++ {
		reply, err := r.Dispatcher.ChangeVersion(ctx, r.Bucket,
			wire.ChangeVersionRequest{Key: step.Key, ID: step.id, Action: wire.RestoreVersion, StateVersion: r.StateVersion})
		if reply.IsSkipped {
			step.Action = ActionSkip
		}
		code := wire.GetCode(err)
		if code != wire.CodeOutcomeUnknown && code != wire.CodeUnavailable && code != wire.CodeOverloaded || attempt == attemptCount ||
			clock.Sleep(ctx, clock.ComputeBackoff(attempt, 100*time.Millisecond, 2*time.Second)) != nil {
			return step, err
		}
	}
}
