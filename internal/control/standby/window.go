package standby

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// windowSlotCount is divided among the chunks in transit. A chunk takes 1 to maxChunkSlotCount of the slots.
	windowSlotCount   = 64
	maxChunkSlotCount = windowSlotCount / 2
	targetTransitTime = time.Second
)

// chunkWindow keeps as many chunks in transit from an origin as its link carries in targetTransitTime, so that none times out in
// the link's queue. It is safe for concurrent use.
type chunkWindow struct {
	entrance       *semaphore.Weighted // Only its holder waits for slots, so every chunk uses a recent chunkSlotCount.
	slots          *semaphore.Weighted
	chunkSlotCount atomic.Int64
}

func newChunkWindow() *chunkWindow {
	return &chunkWindow{entrance: semaphore.NewWeighted(1), slots: semaphore.NewWeighted(windowSlotCount)}
}

// runTransfer calls transfer once the window has room, and adapts the window to its duration.
func (w *chunkWindow) runTransfer(ctx context.Context, transfer func() error) error {
	if err := w.entrance.Acquire(ctx, 1); err != nil {
		return err
	}
	slotCount := max(w.chunkSlotCount.Load(), 1)
	err := w.slots.Acquire(ctx, slotCount)
	if w.entrance.Release(1); err != nil {
		return err
	}
	defer w.slots.Release(slotCount)
	startedAt := time.Now()
	err = transfer()
	w.chunkSlotCount.Store(min(slotCount*int64(time.Since(startedAt))/int64(targetTransitTime), maxChunkSlotCount))
	return err
}
