package cli

import (
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/server"
)

func newLimitsCommand() *cobra.Command {
	var values adminapi.Limits
	var shouldSplit, shouldMove bool
	cmd := newAdminCommand("limits", "Show or change the limits on moves and automatic splits, also while they run", func(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
		request := adminapi.LimitsRequest{
			MovesPerNode:         getIfChanged(cmd, "moves-per-node", values.MovesPerNode),
			BytesPerSecond:       getIfChanged(cmd, "bandwidth", values.BytesPerSecond),
			AreSplitsDisabled:    getIfChanged(cmd, "auto-split", !shouldSplit),
			AreLoadMovesDisabled: getIfChanged(cmd, "auto-move", !shouldMove),
			SplitBytes:           getIfChanged(cmd, "split-bytes", values.SplitBytes),
			SplitObjects:         getIfChanged(cmd, "split-objects", values.SplitObjects),
			SplitLoad:            getIfChanged(cmd, "split-load", values.SplitLoad),
		}
		limits, err := admin.UpdateLimits(cmd.Context(), request)
		if err != nil {
			return err
		}
		return selectPrinter(request != adminapi.LimitsRequest{})(cmd, limits, func(w io.Writer) { printLimits(w, limits) })
	})
	flags := cmd.Flags()
	flags.IntVar(&values.MovesPerNode, "moves-per-node", 0, "`count` of concurrent automatic moves and splits per node; 0 pauses them")
	flags.Var((*server.ByteSize)(&values.BytesPerSecond), "bandwidth", "backfill bytes per second into each node, such as 100MiB; 0 for no limit")
	flags.BoolVar(&shouldSplit, "auto-split", false, "split large and hot partitions; --auto-split=false disables that")
	flags.BoolVar(&shouldMove, "auto-move", false, "move copies off overloaded nodes; --auto-move=false disables that")
	flags.Var((*server.ByteSize)(&values.SplitBytes), "split-bytes", "size above which a partition splits, such as 10GiB; 0 for the default")
	flags.Int64Var(&values.SplitObjects, "split-objects", 0, "`count` of objects above which a partition splits; 0 for the default")
	flags.Int64Var(&values.SplitLoad, "split-load", 0, "`reads` per second above which a partition splits, a write counting as 5; 0 for the default")
	for _, name := range []string{"bandwidth", "split-bytes"} {
		flags.Lookup(name).DefValue = "" // An omitted flag changes nothing, so help shows no default.
	}
	return cmd
}

func getIfChanged[Value any](cmd *cobra.Command, flagName string, value Value) *Value {
	if !cmd.Flags().Changed(flagName) {
		return nil
	}
	return &value
}

func printLimits(w io.Writer, limits *adminapi.Limits) {
	printLimit := func(name string, value int64, text, zeroText string) {
		if value == 0 {
			text = zeroText
		}
		fmt.Fprintf(w, "%s:\t%s\n", name, text)
	}
	fmt.Fprintf(w, "moves per node:\t%d\n", limits.MovesPerNode)
	printLimit("bandwidth per node", limits.BytesPerSecond, formatBytes(limits.BytesPerSecond)+"/s", "unlimited")
	fmt.Fprintf(w, "auto-split:\t%t\nauto-move:\t%t\n", !limits.AreSplitsDisabled, !limits.AreLoadMovesDisabled)
	printLimit("split bytes", limits.SplitBytes, formatBytes(limits.SplitBytes), "default (1/16 of the median disk, at most 64 GiB)")
	printLimit("split objects", limits.SplitObjects, strconv.FormatInt(limits.SplitObjects, 10), "default (300000)")
	printLimit("split load", limits.SplitLoad, fmt.Sprintf("%d reads/s", limits.SplitLoad), "default (relative to the mean load of a node)")
}
