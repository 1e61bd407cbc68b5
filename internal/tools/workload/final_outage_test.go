package workload

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

func TestInjectPhaseStopsTwoCopiesAfterTheReadBack(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, NodeCount: 6})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	workload := parseWorkload(t, oneBucketWorkload+`duration = "500ms"`)
	options := Options{Target: Target{Cluster: cluster.File}, RunID: "outage", Directory: t.TempDir()}

	injectorOptions := options
	injectorOptions.Target.Local, injectorOptions.Phases, injectorOptions.FaultCommand = cluster, []string{PhaseInject}, "false"
	var injector errgroup.Group
	injector.Go(func() error {
		_, err := Run(t.Context(), workload, injectorOptions)
		return err
	})
	options.HasExternalFaults, options.HasFinalOutage = true, true
	summary, err := Run(t.Context(), workload, options)
	require.NoError(t, err)
	require.NoError(t, summary.GetError())
	require.NoError(t, injector.Wait())
	require.Equal(t, "held", summary.Check.GetStatus(history.PromiseConvergence))

	phases := map[string]report.Phase{}
	for _, phase := range summary.Phases {
		phases[phase.Name] = phase
	}
	require.EqualValues(t, 20*1000, phases[report.PhasePreload].ByteCount)
	require.False(t, phases[report.PhaseOutage].Start.Before(phases[report.PhaseReadBack].End))
	require.Subset(t, []string{"node-1", "node-2", "node-3"}, slices.Collect(maps.Keys(summary.Load.SlowRequests)))
}
