// Command plot draws SVG charts from summaries that `reelstore check --summary` has merged. docs/reference/bench.md has examples.
package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const usage = `usage: plot timeline OUTPUT.svg SUMMARY       p99 and throughput in each second, with the events
       plot scaling OUTPUT.svg SUMMARY...     throughput against cluster size`

func main() {
	if err := drawChart(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func drawChart(arguments []string) error {
	if len(arguments) < 3 || arguments[0] != "scaling" && (arguments[0] != "timeline" || len(arguments) > 3) || filepath.Ext(arguments[1]) != ".svg" {
		return errors.New(usage)
	}
	var loads []*report.Load
	for _, path := range arguments[2:] {
		summary, err := report.ReadFile(path)
		if err != nil {
			return err
		}
		if summary.Load == nil || len(summary.Load.CompletionCounts) == 0 {
			return fmt.Errorf("summary %s has no load figures for each second", path)
		}
		if len(summary.LoadShards) < summary.ShardCount {
			fmt.Fprintf(os.Stderr, "warning: summary %s covers %d of %d shards\n", path, len(summary.LoadShards), summary.ShardCount)
		}
		loads = append(loads, summary.Load)
	}
	if arguments[0] == "timeline" {
		return writePanels(arguments[1], createTimelinePanels(loads[0]))
	}
	return writePanels(arguments[1], createScalingPanels(loads))
}
