package replication

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// At the least effort, one batch uses a processor while two more are on the network or in an fsync.
	batchConcurrency = 3
	// A transfer that may widen its window has that of wideLevel while its batches take less than maxFastDuration. The
	// additional ones then cannot bring them near their timeout.
	wideLevel       = 2
	maxFastDuration = 200 * time.Millisecond
)

// batchWindow limits the batches that one transfer has in flight.
type batchWindow struct {
	slots  *semaphore.Weighted
	isFast atomic.Bool // The last batch that was fetched took less than maxFastDuration.
}

func newBatchWindow() *batchWindow {
	return &batchWindow{slots: semaphore.NewWeighted(batchConcurrency << maxLevel)}
}

// acquireSlot waits until a batch may start at the regulator's level. It needs no context, because each batch ends promptly
// once that of the transfer has.
func (w *batchWindow) acquireSlot(level int, mayWiden bool) (release func()) {
	if mayWiden && w.isFast.Load() {
		level = max(level, wideLevel)
	}
	weight := int64(1) << (maxLevel - level)
	_ = w.slots.Acquire(context.Background(), weight) // The context never ends.
	return func() { w.slots.Release(weight) }
}

func (w *batchWindow) recordBatch(duration time.Duration) {
	w.isFast.Store(duration < maxFastDuration)
}
