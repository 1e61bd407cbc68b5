package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestQuietClientConnectsToACellSourceOfABucketThatItKeepsUsing(t *testing.T) {
	for name, test := range map[string]struct {
		hints                  *wire.Hints
		interval               time.Duration
		connectionLimit        int
		expectedForwardedCount int
	}{
		"idle nodes":     {&wire.Hints{MayConnect: true}, 4 * time.Second, 4, 4},
		"no hint":        {nil, 4 * time.Second, 4, 20},
		"busy source":    {&wire.Hints{MayConnect: true, Loads: []uint8{0, 0, maxDialedLoad}}, 4 * time.Second, 4, 20},
		"rare requests":  {&wire.Hints{MayConnect: true}, time.Minute, 4, 20},
		"pool of size 1": {&wire.Hints{MayConnect: true}, 4 * time.Second, 1, 20},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
				cluster.config.SetCells(map[routing.NodeID]routing.CellID{"a": 1, "b": 2, "c": 1})
				cluster.hints = test.hints
				dispatcher := cluster.createDispatcher(Options{ConnectionLimit: test.connectionLimit})
				for range 20 {
					measureGet(t, dispatcher)
					time.Sleep(test.interval)
				}
				counts := countByAddress(cluster.takeRequests(wire.MethodGet))
				require.Equal(t, test.expectedForwardedCount, counts["h"])
				require.Equal(t, 20-test.expectedForwardedCount, max(counts["a"], counts["c"]))
			})
		})
	}
}
