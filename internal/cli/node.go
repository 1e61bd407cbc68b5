package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "List, drain and remove nodes",
		newAdminCommand("list", "List the nodes", listNodes),
		newSafeToStopCommand(), newDrainCommand(),
		newAdminCommand("remove NODE_ID", "Retire a drained node", removeNode),
		newAdminCommand("confirm-disk NODE_ID", "Assert that a rebooted node's disk was not restored from an older image", confirmDisk))
}

func listNodes(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
	nodes, err := admin.ListNodes(cmd.Context())
	if err != nil {
		return err
	}
	return printResult(cmd, nodes, func(w io.Writer) { printNodes(w, nodes) })
}

func printNodes(w io.Writer, nodes []adminapi.Node) {
	fmt.Fprintln(w, "NODE\tZONE\tADDRESS\tSTATE\tCOPIES\tMOVES\tDATA\tUNREFERENCED\tDISK FREE\tREQUESTS/S\tVERSIONS")
	for _, node := range nodes {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s\t%.0f\t%s\n", node.ID, node.Zone, node.Address, strings.Join(listNodeStates(&node), ","),
			node.SourceCount, node.MoveCount, formatBytes(node.ByteCount), formatBytes(node.UnreferencedBytes), formatBytes(node.DiskFreeBytes), node.RequestRate,
			describeVersions(node.Versions))
	}
}

// listNodeStates returns the node's state, followed by each condition that needs an operator's attention.
func listNodeStates(node *adminapi.Node) []string {
	states := []string{string(node.State)}
	if node.IsDraining {
		states = append(states, "draining")
	}
	if node.RecoveringCount > 0 {
		states = append(states, "recovering")
	}
	if node.LaggingCount > 0 {
		states = append(states, "lagging")
	}
	if node.IsNearlyFull {
		states = append(states, "nearly-full")
	}
	if node.IsErasureOverdue {
		states = append(states, "erasure-overdue")
	}
	return states
}

func newDrainCommand() *cobra.Command {
	var request adminapi.DrainRequest
	var shouldNotWait bool
	cmd := newAdminCommand("drain NODE_ID", "Move every copy off a node, and return when it can be destroyed",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			request.NodeID, request.ShouldKeepSchedule = routing.NodeID(arguments[0]), !cmd.Flags().Changed("at")
			progress, err := admin.DrainNode(cmd.Context(), request)
			switch {
			case err != nil:
				return err
			case request.ShouldCancel:
				return printConfirmation(cmd, progress, "cancelled the drain of %s", request.NodeID)
			case shouldNotWait:
				return printConfirmation(cmd, progress, "draining %s: %s%s", request.NodeID, describeWork(&progress.WorkProgress), describeSchedule(progress.At))
			}
			printNote(cmd, "draining %s%s", request.NodeID, describeSchedule(progress.At))
			reporter := newWaitReporter(cmd)
			err = admin.WaitForDrain(cmd.Context(), request.NodeID, func(current *adminapi.DrainProgress) {
				progress = current
				reporter.updateWork(&current.WorkProgress)
			})
			if err := reporter.finishWait(err, "reelstore node drain "+arguments[0]+" --cancel"); err != nil {
				return err
			}
			return printConfirmation(cmd, progress, "%[1]s is drained; run `reelstore node remove %[1]s` and destroy it", request.NodeID)
		})
	addWorkFlags(cmd, &request.At, &shouldNotWait, &request.ShouldCancel)
	return cmd
}

func removeNode(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	if err := admin.RemoveNode(cmd.Context(), routing.NodeID(arguments[0])); err != nil {
		return err
	}
	return printConfirmation(cmd, map[string]any{"node_id": arguments[0], "removed": true}, "removed %s", arguments[0])
}

func confirmDisk(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	if err := admin.ConfirmDisk(cmd.Context(), routing.NodeID(arguments[0])); err != nil {
		return err
	}
	return printConfirmation(cmd, map[string]any{"node_id": arguments[0], "confirmed": true}, "confirmed the disk of %s", arguments[0])
}
