package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// fillWindow returns the number of slots that window grants, and the refusal that follows.
func fillWindow(t *testing.T, window *chunkWindow) (slotCount int, refusal *wire.Status) {
	for ; ; slotCount++ {
		if err := window.acquireSlot(t.Context(), new(routing.Config)); err != nil {
			return slotCount, wire.GetStatus(err)
		}
	}
}

func TestChunkWindowFollowsStoredChunks(t *testing.T) {
	for name, test := range map[string]struct {
		latency       time.Duration
		err           error
		expectedCount int
	}{
		"fast sources":   {time.Millisecond, nil, 2 * chunkBurstCount},
		"slow sources":   {targetChunkLatency, nil, chunkBurstCount + 1},
		"silent sources": {targetChunkLatency, wire.NewError(wire.CodeUnavailable, "no quorum"), chunkBurstCount},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				window := &chunkWindow{getSyncLatency: func() time.Duration { return time.Millisecond }}
				slotCount, _ := fillWindow(t, window)
				require.Equal(t, chunkBurstCount, slotCount)
				for range slotCount {
					window.releaseSlot(time.Now().Add(-test.latency), test.err)
				}
				slotCount, refusal := fillWindow(t, window)
				require.Equal(t, test.expectedCount, slotCount)
				require.Equal(t, test.err == nil, refusal.IsWriteLimit, "an upload repeats a chunk only while the sources store others")
			})
		})
	}
}

func TestSlowDiskExplainsUnansweredChunksForLimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const syncLatency = 500 * time.Millisecond
		window, sentAt := &chunkWindow{getSyncLatency: func() time.Duration { return syncLatency }}, time.Now()
		slotCount, _ := fillWindow(t, window)
		require.Equal(t, 1, slotCount)
		require.True(t, window.isQueueing(sentAt))
		time.Sleep(graceSyncCount * syncLatency)
		require.False(t, window.isQueueing(sentAt))
	})
}
