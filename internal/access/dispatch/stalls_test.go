package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestReadsLeaveASourceOnlyWhileItStallsMoreThanAnother(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.config.SetCells(map[routing.NodeID]routing.CellID{"a": 1, "b": 2, "c": 1})
		dispatcher := cluster.createDispatcher(Options{})
		countReads := func(inputDelays map[string]time.Duration) map[string]int {
			cluster.script = func(sent sentRequest) scriptedAnswer { return scriptedAnswer{inputDelay: inputDelays[sent.address]} }
			for range 300 {
				measureGet(t, dispatcher)
				time.Sleep(time.Millisecond)
			}
			return countByAddress(cluster.takeRequests(wire.MethodGet))
		}
		const high, low = 4 * time.Millisecond, 300 * time.Microsecond
		countReads(nil)
		counts := countReads(map[string]time.Duration{"a": high, "b": low, "c": low})
		require.Equal(t, 1, counts["a"], "its first answer reports the delay")
		require.Zero(t, counts["b"])

		time.Sleep(time.Minute)
		counts = countReads(map[string]time.Duration{"a": high, "b": high, "c": high})
		require.Greater(t, min(counts["a"], counts["c"]), 75, "the report has expired, and no source is better")
	})
}
