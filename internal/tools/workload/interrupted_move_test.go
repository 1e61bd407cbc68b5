package workload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

func TestInterruptedMoveLeavesThePlannedNodeAfterTheCopyHasMovedAway(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, NodeCount: 7})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	for _, holder := range []string{"node-4", "node-7"} { // The planned destination, and another node of the zone.
		t.Run(holder, func(t *testing.T) {
			workload := parseWorkload(t, noSpeedLimits+`
duration = "200ms"
rate = 20
mix = { get = 1 }
buckets = [{ name = "moved", objects = 20, size = { mean = 1000 }, nodes = ["node-1", "node-2", "node-3"] }]
clients = [{ count = 1 }]
events = [
  { at = "0s", action = "move", bucket = "moved", node = "node-1", to = "node-4" },
  { at = "0s", action = "kill", node = "backfill-source", bucket = "moved" },
]`)
			options := Options{Target: Target{Cluster: cluster.File}, RunID: "run" + holder[len("node-"):], Directory: t.TempDir(), HasExternalFaults: true,
				Phases: []string{PhasePreload, PhaseRun}, Shard: Shard{Count: 1}}
			observer := &run{Options: options, workload: workload}
			require.NoError(t, observer.connectCluster())
			defer observer.pool.Close()
			name := options.RunID + "-moved"
			getRecordedVersion := func() uint64 {
				if configs, err := observer.admin.ListConfigs(t.Context(), name); err == nil && len(configs) > 0 {
					return configs[0].Version
				}
				return 0
			}
			options.Logf = func(format string, arguments ...any) {
				if strings.HasSuffix(fmt.Sprintf(format, arguments...), "Plan: at 0s for 0s: move "+name+" from node-1 to node-4") {
					_, err := observer.admin.MoveBucket(t.Context(), adminapi.MoveRequest{Name: name, From: "node-1", To: routing.NodeID(holder)})
					assert.NoError(t, err)
					assert.Eventually(t, func() bool { return getRecordedVersion() > 1 }, time.Minute, 10*time.Millisecond)
				}
			}
			summary, err := Run(t.Context(), workload, options)
			require.NoError(t, err)
			require.Equal(t, "moved from node-1 to node-4", summary.Load.Events[0].Detail)
			require.ErrorContains(t, summary.GetError(), "node node-1 ", "no process injects the fault")
			const versionsPerMove = 3
			require.Greater(t, getRecordedVersion(), uint64(2*versionsPerMove), "the copy must have moved away and back")
		})
	}
}
