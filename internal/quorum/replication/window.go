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
	// A chunk costs little CPU time, so its disks and link need more in flight. While chunks take less than
	// maxFastChunkDuration, they have the window of fastChunkLevel, which then cannot bring them near their timeout.
	fastChunkLevel       = 2
	maxFastChunkDuration = 200 * time.Millisecond
)

// batchWindow limits the batches that one transfer has in flight.
type batchWindow struct {
	slots         *semaphore.Weighted
	hasFastChunks atomic.Bool // The last chunk that was fetched took less than maxFastChunkDuration.
}

func newBatchWindow() *batchWindow {
	return &batchWindow{slots: semaphore.NewWeighted(batchConcurrency << maxLevel)}
}

// acquireSlot waits until a batch may start at the regulator's level. It needs no context, because each batch ends promptly
// once that of the transfer has.
func (w *batchWindow) acquireSlot(level int, isChunk bool) (release func()) {
	if isChunk && w.hasFastChunks.Load() {
		level = max(level, fastChunkLevel)
	}
	weight := int64(1) << (maxLevel - level)
	_ = w.slots.Acquire(context.Background(), weight) // The context never ends.
	return func() { w.slots.Release(weight) }
}

func (w *batchWindow) recordChunk(duration time.Duration) {
	w.hasFastChunks.Store(duration < maxFastChunkDuration)
}
