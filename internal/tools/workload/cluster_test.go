package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &binaryPath)) }

func parseWorkload(t *testing.T, document string) *spec.Workload {
	t.Helper()
	workload, err := spec.Parse("test.toml", []byte(document))
	require.NoError(t, err)
	return workload
}

// noSpeedLimits keeps the speed of the machine from deciding a test.
const noSpeedLimits = `
min_success_rate = 0
max_send_lag = "0s"
`

const mixedWorkload = noSpeedLimits + `
duration = "5s"
rate = 300
mix = { get = 4, recent_get = 2, range_get = 1, list = 0.5, upload = 2, overwrite = 1, conditional = 1, delete = 1 }
buckets = [
  { name = "small", count = 3, objects = 20, size = { distribution = "lognormal", mean = 2000 }, key_pattern = "a b+é/{n}", key_skew = 0.99, share = 99 },
  { name = "large", objects = 2, size = { mean = 1_200_000 } },
]
clients = [
  { count = 10, share = 3, stale_fraction = 0.5, versions_behind = [1, 1000], slow_clock_fraction = 0.3, clock_lag = "1h" },
  { count = 2, protocol = "s3", attempt_timeout = "1s" },
]
`

func requireAllPromisesHeld(t *testing.T, result *history.Result) {
	t.Helper()
	for promise := range result.Verdicts {
		require.Equal(t, "held", result.GetStatus(history.Promise(promise)), result.String())
	}
}

// requirePromisesHeldWithoutOutage is for a cluster that bench did not start, of which it cannot stop two nodes.
func requirePromisesHeldWithoutOutage(t *testing.T, result *history.Result) {
	t.Helper()
	for promise, expected := range []string{"held", "held", "held", "held", "partly tested"} {
		require.Equal(t, expected, result.GetStatus(history.Promise(promise)), result.String())
	}
}

func TestRunWithMovesAndFaults(t *testing.T) {
	workload := parseWorkload(t, mixedWorkload+`
discard_timeout = "30s"
cluster = { nodes = 6, server_arguments = ["--discard-grace", "100ms"] }
events = [
  { at = "0s", action = "move", bucket = "hottest" },
  { at = "100ms", action = "move", bucket = "hottest", schedule_after = "300ms" },
  { at = "1s", action = "pause", node = "busiest", duration = "1s" },
  { at = "2s", action = "reconnect" },
  { at = "3s", action = "kill", node = "busiest", duration = "500ms" },
  { at = "4s", action = "viral", fraction = 0.5 },
  { at = "4s", action = "rate", factor = 2 },
]`)
	summary, err := Run(t.Context(), workload, Options{Binary: binaryPath, Directory: t.TempDir(), Logf: t.Logf})
	require.NoError(t, err)
	var text strings.Builder
	summary.Print(&text, true)
	require.NoError(t, summary.GetError(), text.String())
	requireAllPromisesHeld(t, summary.Check)
	require.Positive(t, summary.Check.LateStaleWriteCount)
	require.Len(t, summary.Load.Moves, 2)
	require.True(t, summary.Load.Moves[1].IsScheduled && summary.Load.Moves[1].IsDiscarded, text.String())
	for _, event := range summary.Load.Events {
		require.Positive(t, event.Affected.GetCount(), text.String())
	}
	for _, group := range summary.Load.ClientGroups {
		require.Positive(t, group.Traffic.Writes.GetSuccessCount(), text.String())
	}
	require.Greater(t, summary.Load.Seconds[4].GetCount(), summary.Load.Seconds[3].GetCount()*3/2)
}

func TestShardsAndPhasesMerge(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, NodeCount: 4})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	workload := parseWorkload(t, mixedWorkload+`events = [{ at = "0s", action = "move", bucket = "hottest" }]`)
	workload.Duration.Duration = 3 * time.Second
	const shardCount = 2
	directory, priorPaths := t.TempDir(), make([][]string, shardCount)
	for _, phase := range []string{PhasePreload, PhaseRun, PhaseVerify} {
		var shards errgroup.Group
		startAt := time.Now().Add(4 * time.Second)
		for index := range shardCount {
			shards.Go(func() error {
				path := filepath.Join(directory, fmt.Sprintf("%s-%d", phase, index))
				summary, err := Run(t.Context(), workload, Options{Target: Target{Cluster: cluster.File}, RunID: "split", Shard: Shard{index, shardCount},
					Phases: []string{phase}, StartAt: startAt, Directory: directory, HistoryPath: path + ".history", PriorHistoryPaths: priorPaths[index]})
				if err != nil {
					return err
				}
				priorPaths[index] = append(priorPaths[index], path+".history")
				return summary.WriteFile(path + ".json")
			})
		}
		require.NoError(t, shards.Wait(), phase)
	}
	for _, pattern := range []string{"*.json", "*.history", "run-*"} {
		paths, err := filepath.Glob(filepath.Join(directory, pattern))
		require.NoError(t, err)
		merged, err := MergeFiles(t.Context(), paths, history.Options{ClockError: time.Millisecond}, true)
		require.NoError(t, err)
		require.NoError(t, merged.GetError(), pattern)
		switch pattern {
		case "*.json":
			requirePromisesHeldWithoutOutage(t, merged.Check)
			require.InDelta(t, 900, merged.Load.Total.GetCount(), 150)
			require.Len(t, merged.Load.Moves, 1)
			require.Positive(t, merged.Check.ForeignKeyCount)
		case "*.history":
			requirePromisesHeldWithoutOutage(t, merged.Check)
			require.Zero(t, merged.Check.ForeignKeyCount)
		}
	}

	oneShard, err := MergeFiles(t.Context(), []string{filepath.Join(directory, "run-0.json")}, history.Options{}, false)
	require.NoError(t, err)
	require.ErrorContains(t, oneShard.GetError(), "cover only 1 of 2 shards")

	withFault := parseWorkload(t, mixedWorkload+`events = [{ at = "0s", action = "kill", node = "node-1", duration = "100ms" }]`)
	withFault.Duration.Duration = 200 * time.Millisecond
	options := Options{Target: Target{Cluster: cluster.File}, Directory: directory, Phases: []string{PhasePreload, PhaseRun}}
	_, err = Run(t.Context(), withFault, options)
	require.ErrorContains(t, err, "--external-faults")
	options.HasExternalFaults = true
	summary, err := Run(t.Context(), withFault, options)
	require.NoError(t, err)
	require.ErrorContains(t, summary.GetError(), "the fault was not injected")
}
