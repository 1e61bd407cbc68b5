package main

import (
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg/draw"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const secondRadius = 1.3

func createTimelinePanels(load *report.Load) []*plot.Plot {
	reads, writes, throughput := createLatencyPanel("", "read p99, ms"), createLatencyPanel("", "write p99, ms"), createPanel("", "operations/s")
	for styleIndex, name := range []string{"unaffected", "affected"} {
		var readPoints, writePoints plotter.XYs
		for second := range load.Seconds {
			traffic := &load.AffectedSeconds[second]
			if name == "unaffected" {
				traffic = load.ComputeUnaffected(second)
			}
			readPoints, writePoints = appendP99(readPoints, float64(second)+0.5, &traffic.Reads), appendP99(writePoints, float64(second)+0.5, &traffic.Writes)
		}
		addPoints(reads, name, styleIndex, secondRadius, readPoints)
		addPoints(writes, name, styleIndex, secondRadius, writePoints)
	}
	var offered, completed plotter.XYs
	for second := range load.Seconds {
		offered = append(offered, plotter.XY{X: float64(second) + 0.5, Y: float64(load.Seconds[second].GetCount())})
		completed = append(completed, plotter.XY{X: float64(second) + 0.5, Y: float64(load.CompletionCounts[second])})
	}
	addLine(throughput, "offered", 2, secondRadius, offered)
	addLine(throughput, "succeeded", 0, secondRadius, completed)
	panels := []*plot.Plot{reads, writes, throughput}
	if len(load.Events) > 0 {
		panels = append(panels, createEventPanel(load.Events))
	}
	for _, panel := range panels {
		panel.X.Min, panel.X.Max = 0, load.Duration.Seconds()
	}
	panels[len(panels)-1].X.Label.Text = "seconds"
	return panels
}

// createEventPanel draws a bar for each event.
func createEventPanel(events []report.Event) *plot.Plot {
	panel := createPanel("", "")
	var names []string
	for _, event := range slices.Backward(events) {
		row := float64(len(names))
		ends := plotter.XYs{{X: event.Start.Seconds(), Y: row}, {X: event.End.Seconds(), Y: row}}
		panel.Add(&plotter.Line{XYs: ends, LineStyle: draw.LineStyle{Color: getColor(1), Width: 5}},
			&plotter.Scatter{XYs: ends, GlyphStyle: draw.GlyphStyle{Color: getColor(1), Radius: 2.5, Shape: draw.CircleGlyph{}}})
		names = append(names, event.Name)
	}
	panel.NominalY(names...)
	return panel
}
