package assignment

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// saveInterval bounds the work that is repeated after a crash.
const saveInterval = time.Second

// Tracker holds the state of a job in memory, and saves it as JSON. It is safe for concurrent use.
type Tracker[State any] struct {
	dispatcher *dispatch.Dispatcher
	key        string

	mutex    sync.Mutex
	current  State
	isLoaded bool

	saveSlot *semaphore.Weighted // Guards saved. It is held during a write.
	saved    []byte
}

// NewTracker returns a Tracker of the hidden entry key.
func NewTracker[State any](dispatcher *dispatch.Dispatcher, key string) *Tracker[State] {
	return &Tracker[State]{dispatcher: dispatcher, key: key, saveSlot: semaphore.NewWeighted(1)}
}

// LoadState replaces the state with the saved one, or with the zero State if there is none.
func (t *Tracker[State]) LoadState(ctx context.Context, bucket string) error {
	var loaded State
	encoded, err := LoadState(ctx, t.dispatcher, bucket, t.key)
	if err == nil {
		err = json.Unmarshal(encoded, &loaded)
	}
	if err != nil && wire.GetCode(err) != wire.CodeNotFound {
		return fmt.Errorf("read the progress in bucket %s: %w", bucket, err)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.current, t.isLoaded = loaded, true
	return nil
}

// GetState returns a shallow copy of the state, or nil until LoadState has succeeded.
func (t *Tracker[State]) GetState() *State {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isLoaded {
		return nil
	}
	return new(t.current)
}

// UpdateState calls update, which must not block.
func (t *Tracker[State]) UpdateState(update func(*State)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	update(&t.current)
}

// SaveState writes nothing unless the state has been loaded, and has changed since the last call.
func (t *Tracker[State]) SaveState(ctx context.Context, bucket string) error {
	if err := t.saveSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.saveSlot.Release(1)
	current := t.GetState()
	encoded, err := json.Marshal(current)
	if err != nil || current == nil || bytes.Equal(encoded, t.saved) {
		return err
	}
	if err := SaveState(ctx, t.dispatcher, bucket, t.key, encoded, wire.Unconditional); err != nil {
		return fmt.Errorf("save the progress in bucket %s: %w", bucket, err)
	}
	t.saved = encoded
	return nil
}

// StartSaving calls SaveState once in each saveInterval in which getBucket allows it, until stop is called.
func (t *Tracker[State]) StartSaving(ctx context.Context, getBucket func() (bucket string, shouldSave bool)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var saver sync.WaitGroup
	saver.Go(func() {
		for clock.Sleep(ctx, saveInterval) == nil {
			if bucket, shouldSave := getBucket(); shouldSave {
				_ = t.SaveState(ctx, bucket) // The next call repeats it.
			}
		}
	})
	return func() {
		cancel()
		saver.Wait()
	}
}
