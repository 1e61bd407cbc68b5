package workload

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// writePauseCommand returns the path of a script that pauses and resumes the nodes of cluster.
func writePauseCommand(t *testing.T, cluster *localcluster.Cluster) string {
	script := "#!/bin/sh\ncase $1/$2 in\n"
	for _, node := range cluster.GetFile().Nodes {
		script += fmt.Sprintf("pause/%[1]s) kill -STOP %[2]d;;\nresume/%[1]s) kill -CONT %[2]d;;\n", node.ID, node.PID)
	}
	path := filepath.Join(t.TempDir(), "fault")
	require.NoError(t, os.WriteFile(path, []byte(script+"*) exit 1\nesac\n"), 0o700))
	return path
}

func TestShardsAndInjectorCoordinateWithoutAStartTime(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, NodeCount: 7})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	workload := parseWorkload(t, strings.Replace(mixedWorkload, "count = 3,", "count = 12,", 1)+`events = [
  { at = "0s", action = "move", bucket = "hottest", to = "idlest" },
  { at = "0s", action = "drain", node = "any" },
  { at = "2s", action = "pause", node = "busiest", duration = "2500ms" },
]`)
	const shardCount = 3
	directory, priorPaths := t.TempDir(), make([][]string, shardCount)
	common := Options{Target: Target{Cluster: cluster.File}, RunID: "split", Directory: directory}
	runRound := func(round uint, phases ...string) *report.Summary {
		var shards errgroup.Group
		var summaryPaths []string
		for index := range shardCount {
			path, options := filepath.Join(directory, fmt.Sprintf("%d-%d", len(priorPaths[index])+1, index)), common
			options.Shard, options.Round, options.Phases, options.HasExternalFaults = Shard{index, shardCount}, round, phases, true
			options.HistoryPath, options.PriorHistoryPaths = path, priorPaths[index]
			summaryPaths, priorPaths[index] = append(summaryPaths, path+".gz"), append(priorPaths[index], path)
			shards.Go(func() error {
				summary, err := Run(t.Context(), workload, options)
				if err != nil {
					return err
				}
				return summary.WriteFile(path + ".gz")
			})
		}
		require.NoError(t, shards.Wait())
		merged, err := MergeFiles(t.Context(), summaryPaths, history.Options{}, false)
		require.NoError(t, err)
		require.NoError(t, merged.GetError())
		return merged
	}

	injectorOptions := common
	injectorOptions.Phases, injectorOptions.FaultCommand = []string{PhaseInject}, writePauseCommand(t, cluster)
	var injector errgroup.Group
	injector.Go(func() error {
		summary, err := Run(t.Context(), workload, injectorOptions)
		if err != nil {
			return err
		}
		return summary.GetError()
	})
	first := runRound(1)
	require.NoError(t, injector.Wait())
	requirePromisesHeldWithoutOutage(t, first.Check)
	require.Equal(t, 7, first.Load.SampledServerCount)
	require.Len(t, first.Load.Network.PeerCounts, 7)
	require.Positive(t, slices.Max(first.Load.Network.AcceptedCounts))
	require.Greater(t, first.Load.Network.PacketCount, first.Load.Network.PeerWriteCount)
	require.Positive(t, first.Load.Network.PeerWriteCount)
	var text strings.Builder
	first.Print(&text, true)
	require.Contains(t, text.String(), "The run counts")
	last, err := report.ReadFile(filepath.Join(directory, "1-2.gz"))
	require.NoError(t, err)
	for index, event := range first.Load.Events {
		require.Greater(t, event.End, event.Start, text.String())
		require.InDelta(t, event.End.Seconds(), last.Load.Events[index].End.Seconds(), 0.1, "shards 0 and 2 disagree on event %q", event.Name)
	}

	repeated := common
	repeated.Shard, repeated.Phases, repeated.HasExternalFaults = Shard{1, shardCount}, []string{PhaseRun}, true
	_, err = Run(t.Context(), workload, repeated)
	require.ErrorContains(t, err, "pass a new --round")

	workload.SetRateSteps([]float64{100, 400})
	workload.SetDuration(2 * time.Second)
	stepped := runRound(2, PhaseRun)
	require.InDelta(t, 100, stepped.Load.Seconds[0].GetCount(), 40)
	require.InDelta(t, 400, stepped.Load.Seconds[1].GetCount(), 80)
	verified := runRound(2, PhaseVerify)
	requirePromisesHeldWithoutOutage(t, verified.Check)
	require.Greater(t, verified.ReadBackCount, first.ReadBackCount)
}
