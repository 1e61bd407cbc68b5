package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"text/tabwriter"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// result holds the runs of one workload on one system.
type result struct {
	workloadName, systemName string
	loads                    []*report.Load
}

// formatRange returns the median of metric over the runs, and its range if there are several.
func (r *result) formatRange(precision int, metric func(*report.Load) float64) string {
	var values []float64
	for _, load := range r.loads {
		values = append(values, metric(load))
	}
	slices.Sort(values)
	format := func(index int) string { return strconv.FormatFloat(values[index], 'f', precision, 64) }
	if len(values) == 1 {
		return format(0)
	}
	return fmt.Sprintf("%s (%s-%s)", format((len(values)-1)/2), format(0), format(len(values)-1))
}

func (r *result) computeMaximum(metric func(*report.Load) float64) (maximum float64) {
	for _, load := range r.loads {
		maximum = max(maximum, metric(load))
	}
	return maximum
}

func countSuccesses(load *report.Load) float64 { return float64(load.Total.GetSuccessCount()) }

// printResults writes one row per result. The last five columns are those of the worst run.
func printResults(output io.Writer, results []*result) error {
	table := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	_, _ = fmt.Fprintln(table, "workload\tsystem\tops/s\tops/core-second\tread p99 ms\twrite p99 ms\tfailed\tRSS MB\tclient cores") // Flush reports errors.
	for _, r := range results {
		if len(r.loads) == 0 {
			continue
		}
		precision := 0
		if countSuccesses(r.loads[0]) < 1000*r.loads[0].ServerCoreSeconds {
			precision = 1
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.1f\t%.1f\t%.0f\t%.0f\t%.1f\n", r.workloadName, r.systemName,
			r.formatRange(0, func(l *report.Load) float64 { return countSuccesses(l) / l.Duration.Seconds() }),
			r.formatRange(precision, func(l *report.Load) float64 { return countSuccesses(l) / l.ServerCoreSeconds }),
			r.computeMaximum(func(l *report.Load) float64 { return min(l.Total.Reads.GetQuantile(0.99).Seconds()*1000, 99999) }),
			r.computeMaximum(func(l *report.Load) float64 { return min(l.Total.Writes.GetQuantile(0.99).Seconds()*1000, 99999) }),
			r.computeMaximum(func(l *report.Load) float64 { return float64(l.Total.GetCount()) - countSuccesses(l) }),
			r.computeMaximum(func(l *report.Load) float64 { return float64(l.MaxServerMemoryBytes) / 1e6 }),
			r.computeMaximum(func(l *report.Load) float64 { return l.GeneratorCoreSeconds / l.Duration.Seconds() }))
	}
	return table.Flush()
}
