package simulation

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A repair fetches the entry from the peers, and each fetch of a damaged entry asks for a repair there.
func TestRepairsOfLostChunkDoNotTriggerEachOther(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putDamagedObject(true)
		s.getMachine("a").wipeDisk()
		s.startMachines("a")
		time.Sleep(observationTime)
		var fetchCount atomic.Int64
		s.network.dropMessages(matchRequests(wire.MethodBackfill), func(*message) bool { return fetchCount.Add(1) < 0 })
		time.Sleep(10 * time.Second)
		require.Positive(s.t, fetchCount.Load())
		require.Less(s.t, fetchCount.Load(), int64(100))
		s.putOn("a", "b", "c")
		s.healCluster()
	})
}
