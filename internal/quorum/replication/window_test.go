package replication

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// countAdmittedBatches returns how many batches the window admits at once.
func countAdmittedBatches(window *batchWindow, isChunk bool) int64 {
	var admittedCount atomic.Int64
	for range 100 {
		go func() {
			defer window.acquireSlot(0, isChunk)()
			admittedCount.Add(1)
			time.Sleep(time.Second)
		}()
	}
	defer time.Sleep(time.Hour)
	synctest.Wait()
	return admittedCount.Load()
}

func TestWindowOfChunksGrowsOnlyWhileTheyAreFast(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		window := newBatchWindow()
		require.EqualValues(t, batchConcurrency, countAdmittedBatches(window, true))
		window.recordChunk(maxFastChunkDuration / 2)
		require.EqualValues(t, batchConcurrency<<fastChunkLevel, countAdmittedBatches(window, true))
		require.EqualValues(t, batchConcurrency, countAdmittedBatches(window, false))
		window.recordChunk(maxFastChunkDuration)
		require.EqualValues(t, batchConcurrency, countAdmittedBatches(window, true))
	})
}
