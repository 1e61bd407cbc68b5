package workload

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

func TestProcessesShareARunAndAreCheckedAsOne(t *testing.T) {
	directory := t.TempDir()
	workloadPath, summaryPath := filepath.Join(directory, "workload.toml"), filepath.Join(directory, "summary.json")
	require.NoError(t, os.WriteFile(workloadPath, []byte(mixedWorkload+`events = [{ at = "1s", action = "kill", node = "busiest", duration = "1s" }]`), 0o600))
	output, err := exec.CommandContext(t.Context(), binaryPath, "bench", workloadPath, "--processes", "3", "--nodes", "3", "--duration", "2500ms",
		"--flat", "--size-factor", "0.5", "--dir", directory, "--summary", summaryPath).CombinedOutput()
	require.NoError(t, err, string(output))
	summary, err := report.ReadFile(summaryPath)
	require.NoError(t, err)
	require.Len(t, summary.LoadShards, 3)
	require.InDelta(t, 750, summary.Load.Total.GetCount(), 120)
	require.Zero(t, summary.Check.ForeignKeyCount)
	require.Greater(t, summary.Load.Events[0].Affected.GetCount(), summary.Load.Total.GetCount()/2, "all shards count the fault")
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, remaining, 2)
}
