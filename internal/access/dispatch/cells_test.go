package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestReadsGoToTheCellUntilOneOfItsSourcesFails(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.config.SetCells(map[routing.NodeID]routing.CellID{"a": 1, "b": 2, "c": 1})
		dispatcher := cluster.createDispatcher(Options{})
		countReads := func() map[string]int {
			for range 300 {
				measureGet(t, dispatcher)
				time.Sleep(time.Millisecond)
			}
			return countByAddress(cluster.takeRequests(wire.MethodGet))
		}
		counts := countReads()
		require.Zero(t, counts["b"])
		require.Greater(t, min(counts["a"], counts["c"]), 75)

		cluster.hints = &wire.Hints{Unreachable: routing.NewSet(0)}
		counts = countReads()
		require.Greater(t, min(counts["b"], counts["c"]), 75)
	})
}
