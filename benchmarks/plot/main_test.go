package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// createLoad returns a load whose second step has failures.
func createLoad() *report.Load {
	load := &report.Load{Duration: 2 * time.Second, NodeCount: 9, RateSteps: []float64{100, 200},
		Events: []report.Event{{Name: "server silent", Start: time.Second, End: 3 * time.Second}}}
	load.AllocateSeconds(2)
	for index := range 300 {
		load.Seconds[min(index/100, 1)].Reads.Record(time.Millisecond)
	}
	load.Seconds[1].Reads.FailureCount, load.AffectedSeconds[1].Reads.FailureCount = 5, 5
	return load
}

func TestRateWithFailuresDoesNotCountAsCarried(t *testing.T) {
	require.InDelta(t, 100, findCarriedRate(createLoad().ListSteps()), 0)
}

func TestChartsNameTheirSeries(t *testing.T) {
	summaryPath, chartPath := filepath.Join(t.TempDir(), "summary.json"), filepath.Join(t.TempDir(), "chart.svg")
	require.NoError(t, (&report.Summary{FormatVersion: report.FormatVersion, Load: createLoad()}).WriteFile(summaryPath))
	for chart, labels := range map[string][]string{"timeline": {"server silent", "unaffected", "failed"}, "scaling": {"9 servers"}} {
		require.NoError(t, drawChart([]string{chart, chartPath, summaryPath}))
		document, err := os.ReadFile(chartPath)
		require.NoError(t, err)
		for _, label := range labels {
			require.Contains(t, string(document), ">"+label+"<")
		}
	}
	require.ErrorContains(t, drawChart([]string{"scaling", summaryPath, summaryPath}), "usage", "a summary must not be overwritten")
}
