package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/wire"
)

// A repair fetches the entry from the peers, and each fetch of a damaged entry asks for a repair there.
func TestRepairsOfLostChunkDoNotTriggerEachOther(t *testing.T) {
	runScenario(t, func(s *scenario) {
		put := s.newPut(testKey)
		put.isChunked = true
		s.writeOn(put, "a", "b", "c")
		for _, name := range []string{"a", "b", "c"} {
			s.corruptBody(name, put.content.splitBody()[0])
		}
		_, err := s.readVia()
		require.Error(s.t, err)
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		var fetchCount atomic.Int64
		s.network.dropMessages(matchRequests(wire.MethodBackfill), func(*message) bool { return fetchCount.Add(1) < 0 })
		time.Sleep(10 * time.Second)
		require.Positive(s.t, fetchCount.Load())
		require.Less(s.t, fetchCount.Load(), int64(100))
		s.putOn("b", "c", "d")
		s.healCluster()
	})
}
