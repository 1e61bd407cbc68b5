package main

import (
	"bytes"
	"image/color"
	"math"
	"os"
	"strconv"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/plotutil"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/dustin/go-humanize"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const (
	chartWidth  = 10 * vg.Inch
	legendWidth = 1.5 * vg.Inch
	panelHeight = 2 * vg.Inch
	padding     = 0.15 * vg.Inch
	// failureMillis is where a latency axis shows a p99 that is infinite, or above 10 s.
	failureMillis = 10_000
)

func init() { plot.DefaultFont.Variant = "Sans" }

// listIntegerTicks returns up to nine ticks from 0 to maximum.
func listIntegerTicks(_, maximum float64) (ticks []plot.Tick) {
	step := 1.0
	for index := 0; maximum/step > 8; index++ {
		step *= [...]float64{2, 2.5, 2}[index%3]
	}
	for value := 0.0; value <= maximum; value += step {
		ticks = append(ticks, plot.Tick{Value: value, Label: humanize.Commaf(value)})
	}
	return ticks
}

func createPanel(xLabel, yLabel string) *plot.Plot {
	panel := plot.New()
	panel.X.Label.Text, panel.Y.Label.Text = xLabel, yLabel
	panel.X.Min, panel.Y.Min = 0, 0
	panel.X.Tick.Marker, panel.Y.Tick.Marker = plot.TickerFunc(listIntegerTicks), plot.TickerFunc(listIntegerTicks)
	panel.Y.Label.Padding = padding
	panel.Legend.XOffs, panel.Legend.YOffs, panel.Legend.ThumbnailWidth = legendWidth, panelHeight/3, 3*padding
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{Y: 225}, color.Gray{Y: 225}
	panel.Add(grid)
	return panel
}

func createLatencyPanel(xLabel, yLabel string) *plot.Plot {
	panel := createPanel(xLabel, yLabel)
	ticks := plot.ConstantTicks{{Value: failureMillis, Label: "failed"}}
	for millis := 1; millis < failureMillis; millis *= 10 {
		ticks = append(ticks, plot.Tick{Value: float64(millis), Label: strconv.Itoa(millis)})
	}
	panel.Y.Scale, panel.Y.Tick.Marker, panel.Y.Min, panel.Y.Max = plot.LogScale{}, ticks, 1, 100
	return panel
}

// appendP99 adds no point if latency is empty.
func appendP99(points plotter.XYs, x float64, latency *report.Latency) plotter.XYs {
	if p99 := latency.GetQuantile(0.99); p99 > 0 {
		return append(points, plotter.XY{X: x, Y: math.Min(float64(p99)/float64(time.Millisecond), failureMillis)})
	}
	return points
}

func addPoints(panel *plot.Plot, name string, styleIndex int, radius vg.Length, points plotter.XYs) {
	if len(points) > 0 {
		scatter := &plotter.Scatter{XYs: points, GlyphStyle: draw.GlyphStyle{Color: getColor(styleIndex), Radius: radius, Shape: draw.CircleGlyph{}}}
		panel.Add(scatter)
		panel.Legend.Add(name, scatter)
	}
}

func addLine(panel *plot.Plot, name string, styleIndex int, radius vg.Length, points plotter.XYs) {
	panel.Add(&plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: getColor(styleIndex), Width: 1}})
	addPoints(panel, name, styleIndex, radius, points)
}

func getColor(styleIndex int) color.Color {
	return plotutil.DarkColors[(2+styleIndex)%len(plotutil.DarkColors)]
}

// writePanels draws panels below each other.
func writePanels(path string, panels []*plot.Plot) error {
	image := vgsvg.New(chartWidth, panelHeight*vg.Length(len(panels)))
	canvas := draw.New(image)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	var rows [][]*plot.Plot
	for _, panel := range panels {
		rows = append(rows, []*plot.Plot{panel})
	}
	tiles := draw.Tiles{Rows: len(rows), Cols: 1, PadY: padding, PadTop: padding, PadBottom: padding, PadLeft: padding, PadRight: padding + legendWidth}
	for index, row := range plot.Align(rows, tiles, canvas) {
		panels[index].Draw(row[0])
	}
	var document bytes.Buffer
	if _, err := image.WriteTo(&document); err != nil {
		return err
	}
	return os.WriteFile(path, bytes.ReplaceAll(document.Bytes(), []byte("Liberation Sans"), []byte("Liberation Sans,Arial,sans-serif")), 0o666)
}
