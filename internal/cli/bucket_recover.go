package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func newForceRecoverCommand() *cobra.Command {
	var request adminapi.ForceRecoverRequest
	var destroyed []string
	cmd := newAdminCommand("force-recover NAME", "Rebuild each partition that has no quorum from one copy; may lose writes",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			request.Name, request.Destroyed = arguments[0], convertNodeIDs(destroyed)
			reply, err := admin.ForceRecover(cmd.Context(), request)
			if err != nil {
				return err
			}
			if reply.IsStarted && reply.Config.Move != nil {
				if err := waitForMove(cmd, admin, reply.Config); err != nil {
					return err
				}
			}
			err = selectPrinter(reply.IsStarted)(cmd, reply, func(w io.Writer) { printRecoveries(w, reply.Partitions) })
			if !reply.IsStarted {
				return fmt.Errorf("nothing was changed; to accept the loss, run: %s --yes", request.FormatCommand())
			}
			for _, recovery := range reply.Partitions {
				if recovery.Error != "" {
					return fmt.Errorf("not every partition was recovered: %s", recovery.Error)
				}
			}
			return err
		})
	cmd.Flags().StringVar((*string)(&request.Survivor), "survivor", "", "`NODE_ID` of the copies to keep (default: the most complete one of each partition)")
	cmd.Flags().StringSliceVar(&destroyed, "destroyed", nil, "`NODE_ID`s that never return with their data; every other source (for _system: node) must answer")
	cmd.Flags().BoolVar(&request.IsConfirmed, "yes", false, "accept the loss; without it the command only states what may be lost")
	return cmd
}

func printRecoveries(w io.Writer, recoveries []adminapi.Recovery) {
	for index, recovery := range recoveries {
		if index > 0 {
			fmt.Fprintln(w)
		}
		if interval := (routing.Interval{Start: recovery.Start, End: recovery.End}); !interval.IsWhole() {
			fmt.Fprintf(w, "partition:\t%s\n", interval)
		}
		if recovery.Error != "" {
			fmt.Fprintf(w, "error:\t%s\n", escapeMessage(recovery.Error))
			continue
		}
		fmt.Fprintf(w, "survivor:\t%s (%s, %s)\n", recovery.Survivor, formatCount(recovery.ObjectCount, "object"), formatBytes(recovery.ByteCount))
		fmt.Fprintf(w, "abandoned:\t%s\nnew copies:\t%s\n", joinNames(recovery.Abandoned), joinNames(recovery.Destinations))
		fmt.Fprintf(w, "warning:\t%s\n", escapeMessage(recovery.Warning))
	}
}
