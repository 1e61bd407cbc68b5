package cli

import (
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/tools/workload"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

func newWorkloadCommands() []*cobra.Command {
	return []*cobra.Command{newBenchCommand(), newCheckCommand(), newDemoCommand()}
}

// summaryOutput holds the flags that say where a summary goes.
type summaryOutput struct {
	path               string
	shouldPrintSeconds bool
}

func (o *summaryOutput) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.path, "summary", "", "write the summary as JSON to `FILE`, for check to merge; compressed if it ends in .gz")
	cmd.Flags().BoolVar(&o.shouldPrintSeconds, "per-second", false, "also print a row for each second of the load")
}

// emitSummary prints and saves summary, and returns an error if the run failed.
func (o *summaryOutput) emitSummary(cmd *cobra.Command, summary *report.Summary) error {
	if err := printResult(cmd, summary, func(w io.Writer) { summary.Print(w, o.shouldPrintSeconds) }); err != nil {
		return err
	}
	if o.path != "" {
		if err := summary.WriteFile(o.path); err != nil {
			return err
		}
	}
	return summary.GetError()
}

func addRunFlags(cmd *cobra.Command, options *workload.Options, output *summaryOutput) {
	cmd.Flags().StringVar(&options.HistoryPath, "history", "", "keep the history in `FILE`")
	cmd.Flags().StringVar(&options.Directory, "dir", "", "existing `DIRECTORY` for temporary files and the data of a started cluster (default: the system's)")
	output.addFlags(cmd)
}

func runWorkload(cmd *cobra.Command, parsed *spec.Workload, options workload.Options, output *summaryOutput) error {
	if os.Getenv("GOGC") == "" {
		// Collections in the generator would show as latency of the servers. The ballast is never touched; it keeps a small
		// heap from being collected many times a second. A long run repays the page faults of a larger heap.
		debug.SetGCPercent(200)
		ballastBytes := 256 << 20
		if parsed.Duration.Duration <= time.Minute {
			ballastBytes = min(runtime.GOMAXPROCS(0)<<24, ballastBytes)
		}
		defer runtime.KeepAlive(make([]byte, ballastBytes))
	}
	options.Logf = func(format string, arguments ...any) { printNote(cmd, format, arguments...) }
	options.StartProgress = func(description string, total int64) (func(int64), func()) {
		bar := newProgressBar(cmd, total, description, false)
		return func(doneCount int64) { _ = bar.Set64(doneCount) }, func() { _ = bar.Finish() }
	}
	if output.path != "" && options.Shard.Count > 1 {
		options.OnLoadSummary = func(unchecked *report.Summary) { _ = unchecked.WriteFile(output.path) } // emitSummary reports a bad path.
	}
	summary, err := workload.Run(cmd.Context(), parsed, options)
	if err != nil {
		return err
	}
	printNote(cmd, "")
	return output.emitSummary(cmd, summary)
}
