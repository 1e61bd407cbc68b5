package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// maxNodeRowCount is the size of the largest cluster whose healthy nodes `cluster status` lists.
const maxNodeRowCount = 24

func newClusterCommand() *cobra.Command {
	return newGroupCommand("cluster", "Create, inspect and rebalance the cluster",
		newCommand("create-secret FILE", "Write a new cluster secret, which every node needs to join", createSecret),
		newInitCommand(), newRefreshCommand(), newRecoverKeyCommand(),
		newStatusCommand(), newRebalanceCommand(), newLimitsCommand(), newUpgradeCommand())
}

func newStatusCommand() *cobra.Command {
	var request adminapi.StatusRequest
	cmd := newAdminCommand("status", "Show what is down, degraded or moving, and why", func(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
		status, err := admin.GetStatus(cmd.Context(), request)
		if err != nil {
			return err
		}
		return printResult(cmd, status, func(w io.Writer) { printStatus(w, status) })
	})
	cmd.Flags().IntVar(&request.BucketLimit, "limit", 100, "show up to `count` of the buckets that need attention")
	return cmd
}

func printStatus(w io.Writer, status *adminapi.Status) {
	upCount := 0
	for _, node := range status.Nodes {
		if node.State == adminapi.NodeUp {
			upCount++
		}
	}
	fmt.Fprintf(w, "health:\t%s\nnodes:\t%d of %d up\n", status.Health, upCount, len(status.Nodes))
	fmt.Fprintf(w, "buckets:\t%d, plus %s (%d moving, %d degraded, %d waiting)\n",
		status.BucketCount, routing.SystemBucketName, status.MovingCount, status.DegradedCount, status.WaitingCount)
	fmt.Fprintf(w, "partitions:\t%d (%d splitting)\n", status.PartitionCount, status.SplittingCount)
	fmt.Fprintf(w, "content:\t%s, %s\n", formatCount(status.ObjectCount, "object"), formatBytes(status.ByteCount))
	fmt.Fprintf(w, "requests:\t%.0f/s, %s naming an old config\n", status.RequestRate, formatPercent(status.StaleShare))
	fmt.Fprintf(w, "version:\t%s\n", describeClusterVersion(status))
	fmt.Fprintf(w, "erasure:\t%s\n", describeErasure(status.Nodes))
	if status.ColocatedCount > 0 {
		fmt.Fprintf(w, "placement:\t%s in fewer zones or on fewer servers than possible, as in bucket %s; run reelstore cluster rebalance\n",
			formatCount(int64(status.ColocatedCount), "partition"), status.ColocatedBucket)
	}
	if !status.IsDirectoryAvailable {
		fmt.Fprintf(w, "directory:\tunavailable (on %s); what follows may be out of date\n", joinNames(status.SystemNodeIDs))
	}
	for _, drain := range status.Drains {
		description := "done"
		if !drain.IsDone {
			description = describeWaitingWork(&drain.WorkProgress)
		}
		fmt.Fprintf(w, "drain of %s:\t%s\n", drain.NodeID, description)
	}
	if status.Rebalance != nil {
		fmt.Fprintf(w, "rebalance:\t%s\n", describeWaitingWork(&status.Rebalance.WorkProgress))
	}

	nodes := status.Nodes
	if len(nodes) > maxNodeRowCount {
		nodes = slices.DeleteFunc(slices.Clone(nodes), func(node adminapi.Node) bool {
			return node.State == adminapi.NodeUp && len(listNodeStates(&node)) == 1
		})
	}
	if len(nodes) > 0 {
		fmt.Fprintln(w)
		printNodes(w, nodes)
	}
	if len(status.Standbys) > 0 {
		fmt.Fprintln(w)
		printStandbys(w, status.Standbys)
	}
	if len(status.Buckets) > 0 {
		fmt.Fprintln(w, "\nBUCKET\tNODES\tHEALTH")
	}
	for _, bucket := range status.Buckets {
		fmt.Fprintf(w, "%s\t%s\t%s\n", bucket.Name, describeNodes(bucket.NodeIDs), describeCondition(&bucket.Condition))
	}
}

func describeErasure(nodes []adminapi.Node) string {
	description, oldestSeconds, downCount := "no deleted bytes remain", int64(0), 0
	for _, node := range nodes {
		if node.State != adminapi.NodeUp {
			downCount++
		} else if node.UnerasedSeconds > oldestSeconds {
			oldestSeconds = node.UnerasedSeconds
			description = fmt.Sprintf("the oldest deleted bytes have remained for %s, on %s", time.Duration(oldestSeconds)*time.Second, node.ID)
		}
	}
	if downCount > 0 {
		description += "; unknown on " + formatCount(int64(downCount), "node")
	}
	return description
}

func describeWaitingWork(progress *adminapi.WorkProgress) string {
	if progress.WaitReason == "" {
		return describeWork(progress)
	}
	return describeWork(progress) + "; waiting: " + escapeText(progress.WaitReason)
}

func newRebalanceCommand() *cobra.Command {
	var request adminapi.RebalanceRequest
	var shouldNotWait bool
	cmd := newAdminCommand("rebalance", "Even out bytes and request load over the nodes", func(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
		plan, err := admin.Rebalance(cmd.Context(), request)
		switch {
		case err != nil:
			return err
		case request.ShouldCancel:
			return printConfirmation(cmd, map[string]any{"cancelled": true}, "cancelled the rebalance")
		}
		if err := selectPrinter(!request.IsDryRun)(cmd, plan, func(w io.Writer) { printPlan(w, plan, &request) }); err != nil {
			return err
		}
		if request.IsDryRun || shouldNotWait {
			return nil
		}
		// An empty plan waits too, because the moves of an earlier run may not have ended.
		reporter := newWaitReporter(cmd)
		err = admin.WaitForRebalance(cmd.Context(), func(progress *adminapi.RebalanceProgress) { reporter.updateWork(&progress.WorkProgress) })
		if err := reporter.finishWait(err, "reelstore cluster rebalance --cancel"); err != nil {
			return err
		}
		printNote(cmd, "the rebalance has ended")
		return nil
	})
	cmd.Flags().BoolVar(&request.IsDryRun, "dry-run", false, "print the plan and move nothing")
	addWorkFlags(cmd, &request.At, &shouldNotWait, &request.ShouldCancel)
	cmd.MarkFlagsMutuallyExclusive("dry-run", "cancel")
	return cmd
}

func printPlan(w io.Writer, plan *adminapi.RebalancePlan, request *adminapi.RebalanceRequest) {
	if request.IsDryRun && len(plan.Moves) > 0 {
		fmt.Fprintln(w, "BUCKET\tFROM\tTO\tSIZE")
		for _, move := range plan.Moves {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", move.Bucket, move.From, move.To, formatBytes(move.ByteCount))
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "plan:\t%s, %s%s\n", formatCount(plan.MoveCount, "move"), formatBytes(plan.ByteCount), describeSchedule(request.At))
	fmt.Fprintf(w, "bytes:\tlargest deviation from the mean %s now, %s afterwards\n", formatPercent(plan.Before.Bytes), formatPercent(plan.After.Bytes))
	fmt.Fprintf(w, "requests:\tlargest deviation from the mean %s now, %s afterwards\n", formatPercent(plan.Before.Requests), formatPercent(plan.After.Requests))
	for _, note := range plan.Notes {
		fmt.Fprintf(w, "note:\t%s\n", escapeText(note))
	}
}
