package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const (
	stepRadius = 3
	// minSuccessRate is the share of its operations that must succeed for a rate to count as carried.
	minSuccessRate = 0.999
)

// createScalingPanels shows the highest throughput of each cluster size, and its latency at each rate.
func createScalingPanels(loads []*report.Load) []*plot.Plot {
	stepsByNodeCount := map[int][]report.Step{}
	for _, load := range loads {
		stepsByNodeCount[load.NodeCount] = append(stepsByNodeCount[load.NodeCount], load.ListSteps()...)
	}
	sizes, latencies := createPanel("servers", "operations/s"), createLatencyPanel("offered operations/s", "read p99, ms")
	var carried plotter.XYs
	for styleIndex, nodeCount := range slices.Sorted(maps.Keys(stepsByNodeCount)) {
		steps := stepsByNodeCount[nodeCount]
		slices.SortFunc(steps, func(a, b report.Step) int { return cmp.Compare(a.OfferedRate, b.OfferedRate) })
		var points plotter.XYs
		for _, step := range steps {
			points = appendP99(points, step.OfferedRate, &step.Reads)
		}
		addLine(latencies, fmt.Sprintf("%d servers", nodeCount), styleIndex, stepRadius, points)
		if rate := findCarriedRate(steps); rate > 0 {
			carried = append(carried, plotter.XY{X: float64(nodeCount), Y: rate})
		}
	}
	sizes.Title.Text = fmt.Sprintf("Highest measured rate with %g%% success", 100*minSuccessRate)
	addLine(sizes, "succeeded", 0, stepRadius, carried)
	return []*plot.Plot{sizes, latencies}
}

func findCarriedRate(steps []report.Step) (rate float64) {
	for _, step := range steps {
		if float64(step.GetSuccessCount()) >= minSuccessRate*float64(step.GetCount()) {
			rate = max(rate, step.Goodput)
		}
	}
	return rate
}
