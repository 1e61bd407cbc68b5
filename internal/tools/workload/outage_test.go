package workload

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const oneBucketWorkload = noSpeedLimits + `
rate = 200
timeout = "1s"
mix = { get = 1, upload = 1 }
buckets = [{ name = "a", objects = 20, size = { mean = 1000 }, nodes = ["node-1", "node-2", "node-3"] }]
clients = [{ count = 4 }]
`

// runOnOwnCluster runs a workload on a cluster that bench did not start, so that only the timeline stops nodes.
func runOnOwnCluster(t *testing.T, document string) (load *report.Load, result *history.Result, text string) {
	t.Helper()
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	summary, err := Run(t.Context(), parseWorkload(t, oneBucketWorkload+document),
		Options{Target: Target{Cluster: cluster.File, Local: cluster}, Directory: t.TempDir()})
	require.NoError(t, err)
	var output strings.Builder
	summary.Print(&output, false)
	require.NoError(t, summary.GetError(), output.String())
	return summary.Load, summary.Check, output.String()
}

func TestOutageOfAMovedBucketIsCheckedAndReported(t *testing.T) {
	load, result, text := runOnOwnCluster(t, `
duration = "7s"
events = [
  { at = "0s", action = "move", bucket = "a", node = "node-1", to = "node-4" },
  { at = "4s", action = "kill", node = "node-2" },
  { at = "4s", action = "kill", node = "node-3" },
]`)
	require.Equal(t, "held", result.GetStatus(history.PromiseConvergence), text)
	failureCount := load.Excused.GetCount() - load.Excused.GetSuccessCount()
	require.Positive(t, failureCount, text)
	for _, traffic := range []*report.Traffic{&load.Total, &load.ClientGroups[0].Traffic, &load.Events[1].Affected} {
		require.GreaterOrEqual(t, traffic.GetCount()-traffic.GetSuccessCount(), failureCount, text)
	}
	require.Contains(t, text, "affected, with a quorum")
}

// While node-2 is paused, the wiped copy cannot sync from a quorum.
func TestWipeLastsUntilTheCopyHasRecovered(t *testing.T) {
	load, _, text := runOnOwnCluster(t, `
duration = "6s"
events = [
  { at = "0s", action = "pause", node = "node-2", duration = "4s" },
  { at = "500ms", action = "wipe", node = "node-3", duration = "100ms" },
]`)
	require.Greater(t, load.Events[1].End, 4*time.Second, text)
}

// No node can accept the move before the pauses end.
func TestMoveIsTimedFromItsRequest(t *testing.T) {
	events := `{ at = "2s", action = "move", bucket = "a", node = "node-1", to = "node-4" }`
	for number := 1; number <= 6; number++ {
		events += fmt.Sprintf(`, { at = "0s", action = "pause", node = "node-%d", duration = "4s" }`, number)
	}
	load, _, text := runOnOwnCluster(t, fmt.Sprintf("duration = \"6s\"\nevents = [%s]", events))
	move, event := load.Moves[0], &load.Events[len(load.Events)-1]
	require.Less(t, move.Start, 4*time.Second, text)
	require.Greater(t, move.Start+move.Duration, 4*time.Second, text)
	require.Equal(t, move.Duration, event.End-event.Start, text)
}

func TestOnlyFaultsThatLeaveNoQuorumAreOutages(t *testing.T) {
	r, target := &run{createdAt: time.Unix(0, 0)}, new(partition)
	r.loadStart.Store(&r.createdAt)
	// The source on a moves to d.
	for index, states := range [][]routing.State{
		{routing.StateActive, routing.StateActive, routing.StateActive},
		{routing.StateActive, routing.StateActive, routing.StateActive, routing.StatePending},
		{routing.StateLeaving, routing.StateActive, routing.StateActive, routing.StateJoining},
	} {
		config := &routing.Config{Version: uint64(index + 1)}
		for position, state := range states {
			config.Sources = append(config.Sources, routing.Source{NodeID: routing.NodeID("abcd"[position : position+1]), State: state})
		}
		if index > 0 {
			config.Move, config.Sources[3].WriteFrom = routing.MoveRecord{From: "a", To: "d", RequestedAt: 10}, int64(10*index)
		}
		target.configs.addConfig(seenConfig{config, int64(10 * index)})
	}
	target.Moves = target.configs.listMoves(0)
	require.Negative(t, r.findDependenceStart(target, []routing.NodeID{"a", "b"}))
	require.EqualValues(t, 20, r.findDependenceStart(target, []routing.NodeID{"b", "d"}))
	require.Greater(t, r.findDependenceStart(target, []routing.NodeID{"a", "d"}), time.Hour)

	certainPairs := slices.DeleteFunc([]string{"ab", "ad", "bc", "bd"}, func(pair string) bool {
		return !isOutageCertain(target, []routing.NodeID{routing.NodeID(pair[:1]), routing.NodeID(pair[1:])}, history.Outage{Start: 25, End: 30})
	})
	require.Equal(t, []string{"bc"}, certainPairs, "the move may have committed or been aborted unseen")
}
