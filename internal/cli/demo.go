package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/tools/demo"
	"github.com/reelhouse/reelstore/internal/tools/workload"
)

func newDemoCommand() *cobra.Command {
	var options workload.Options
	var output summaryOutput
	cmd := newCommand("demo", "Move buckets under load and faults on a local cluster, and check the promises", func(cmd *cobra.Command, _ []string) error {
		parsed, err := demo.CreateWorkload(runtime.GOMAXPROCS(0))
		if err != nil {
			return err
		}
		printNote(cmd, "The demo takes about a minute. It offers %.0f operations/s from clients of which 30%% are held stale, "+
			"splits and moves buckets, silences one server and kills another.", parsed.Rate)
		return runWorkload(cmd, parsed, options, &output)
	})
	addRunFlags(cmd, &options, &output)
	return cmd
}
