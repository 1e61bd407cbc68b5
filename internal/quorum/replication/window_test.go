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
func countAdmittedBatches(window *batchWindow, mayWiden bool) int64 {
	var admittedCount atomic.Int64
	for range 100 {
		go func() {
			defer window.acquireSlot(0, mayWiden)()
			admittedCount.Add(1)
			time.Sleep(time.Second)
		}()
	}
	defer time.Sleep(time.Hour)
	synctest.Wait()
	return admittedCount.Load()
}

func TestWindowWidensOnlyWhileBatchesAreFast(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		window := newBatchWindow()
		require.EqualValues(t, batchConcurrency, countAdmittedBatches(window, true))
		window.recordBatch(maxFastDuration / 2)
		require.EqualValues(t, batchConcurrency<<wideLevel, countAdmittedBatches(window, true))
		require.EqualValues(t, batchConcurrency, countAdmittedBatches(window, false))
		window.recordBatch(maxFastDuration)
		require.EqualValues(t, batchConcurrency, countAdmittedBatches(window, true))
	})
}
