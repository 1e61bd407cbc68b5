package standby

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// progressKey is not routed, and so stays in the standby's root (R15).
const progressKey = object.SubscriptionPrefix + "standby"

// progress is the saved state of a standby's worker. Every worker's cursor follows only copied changes, so one that goes back
// merely repeats some.
type progress struct {
	Cursor string
	// Epoch is the highest of the standby's partitions when Cursor began. A forced recovery raises it, and may lose copied entries.
	Epoch                  uint64
	CaughtUpAt             time.Time // See adminapi.Standby.
	ChangeCount, ByteCount int64
	Error                  string
	Origin                 string // The origin's location, which the bucket's settings lose in a final state.
	Promotion              adminapi.Promotion
	FinalState             adminapi.StandbyState
}

func (p *progress) computeLag(root *routing.Config, now time.Time) time.Duration {
	if p.CaughtUpAt.IsZero() {
		return max(now.Sub(time.Unix(0, root.Settings.CreatedAt)), 0)
	}
	return max(now.Sub(p.CaughtUpAt), 0)
}

// loadProgress returns the zero progress if none has been saved.
func (s *Service) loadProgress(ctx context.Context, bucket string) (loaded progress, err error) {
	encoded, err := assignment.LoadState(ctx, s.options.Dispatcher, bucket, progressKey)
	if wire.GetCode(err) == wire.CodeNotFound {
		return loaded, nil
	} else if err != nil {
		return loaded, wrapError(err, "read the progress of standby "+bucket)
	}
	if err := json.Unmarshal(encoded, &loaded); err != nil {
		return loaded, fmt.Errorf("decode the progress of standby %s: %w", bucket, err)
	}
	return loaded, nil
}

// progressTracker holds a worker's progress. It is safe for concurrent use.
type progressTracker struct {
	mutex    sync.Mutex
	current  progress
	isLoaded bool

	saveSlot *semaphore.Weighted // Guards saved. It is held during a write.
	saved    progress
}

// getProgress returns a copy, or nil until setLoaded has been called.
func (t *progressTracker) getProgress() *progress {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isLoaded {
		return nil
	}
	return new(t.current)
}

func (t *progressTracker) setLoaded(loaded progress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current, t.isLoaded = loaded, true
}

func (t *progressTracker) updateProgress(update func(*progress)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update(&t.current)
}

// saveProgress writes nothing unless the progress has changed.
func (t *progressTracker) saveProgress(ctx context.Context, service *Service, bucket string) error {
	if err := t.saveSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.saveSlot.Release(1)
	current := t.getProgress()
	if current == nil || *current == t.saved {
		return nil
	}
	encoded, err := json.Marshal(current)
	if err == nil {
		err = assignment.SaveState(ctx, service.options.Dispatcher, bucket, progressKey, encoded, wire.Unconditional)
	}
	if err == nil {
		t.saved = *current
	}
	return wrapError(err, "save the progress")
}
