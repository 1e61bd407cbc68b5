package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload"
)

func newCheckCommand() *cobra.Command {
	var options history.Options
	var output summaryOutput
	cmd := newCommand("check HISTORY...", "Check histories against the five promises, or merge the summaries of shards", func(cmd *cobra.Command, paths []string) error {
		summary, err := workload.MergeFiles(cmd.Context(), paths, options, cmd.Flags().Changed("clock-error"))
		if err != nil {
			return err
		}
		return output.emitSummary(cmd, summary)
	})
	cmd.Long = cmd.Short + ".\n\nEach file is a history (bench --history), a sample of one (--history-sample) or a summary (bench --summary) of one run. The histories are checked as one."
	cmd.Flags().DurationVar(&options.ClockError, "clock-error", 0, "how far any recording machine's clock may be from the true time; required for several hosts")
	cmd.Flags().DurationVar(&options.SearchTimeout, "timeout", time.Minute, "limit on the search for one key; a timeout fails the check")
	output.addFlags(cmd)
	return cmd
}
