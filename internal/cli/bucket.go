package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/routing"
)

func newBucketCommand() *cobra.Command {
	return newGroupCommand("bucket", "Create, inspect, move and repair buckets",
		newBucketCreateCommand(),
		newAdminCommand("list", "List the buckets", listBuckets),
		newBucketShowCommand(),
		newAdminCommand("delete NAME", "Delete an empty bucket", deleteBucket),
		newBucketMoveCommand(),
		newBucketSplitCommand(),
		newAdminCommand("abort-move NAME", "Return a moving bucket to its old sources", abortMove),
		newAdminCommand("verify NAME", "List every copy separately, and fail unless they match", verifyBucket),
		newForceRecoverCommand())
}

func newBucketCreateCommand() *cobra.Command {
	var nodeIDs []string
	var partitionBy string
	cmd := newAdminCommand("create NAME", "Create a bucket", func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
		request := adminapi.CreateBucketRequest{Name: arguments[0], PartitionBy: adminapi.Partitioning(partitionBy)}
		for _, nodeID := range nodeIDs {
			request.NodeIDs = append(request.NodeIDs, routing.NodeID(nodeID))
		}
		config, err := admin.CreateBucket(cmd.Context(), request)
		if err != nil {
			return err
		}
		return printMessage(cmd, config, "created bucket %s: %s", config.Name, describeSources(config.Sources))
	})
	cmd.Flags().StringSliceVar(&nodeIDs, "nodes", nil, "the three `NODE_ID`s that hold the copies (default: the cluster chooses)")
	cmd.Flags().StringVar(&partitionBy, "partition-by", string(adminapi.PartitionByRange), "`SCHEME` by which the bucket splits: range (of keys) or hash (of each key)")
	return cmd
}

func listBuckets(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
	buckets, err := admin.ListBuckets(cmd.Context())
	if err != nil {
		return err
	}
	return printResult(cmd, buckets, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tVERSION\tHEALTH\tOBJECTS\tSIZE\tNODES")
		for _, bucket := range buckets {
			fmt.Fprintf(w, "%s\t%d\t%s\t%d\t%s\t%s\n", bucket.Name, bucket.Version, bucket.Health, bucket.ObjectCount,
				formatBytes(bucket.ByteCount), joinNames(bucket.NodeIDs))
		}
	})
}

func newBucketShowCommand() *cobra.Command {
	var historyLimit int
	cmd := newAdminCommand("show NAME", "Show a bucket's config, write windows and copies",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			bucket, err := admin.ShowBucket(cmd.Context(), adminapi.ShowBucketRequest{Name: arguments[0], HistoryLimit: historyLimit})
			if err != nil {
				return err
			}
			return printResult(cmd, bucket, func(w io.Writer) { printBucket(w, bucket) })
		})
	cmd.Flags().IntVar(&historyLimit, "history", 0, "also show up to `count` of the newest configs, and their moves (--history=count)")
	cmd.Flags().Lookup("history").NoOptDefVal = "100"
	return cmd
}

func printBucket(w io.Writer, bucket *adminapi.Bucket) {
	fmt.Fprintf(w, "bucket:\t%s\nversion:\t%d (%s)\n", bucket.Name, bucket.Version, bucket.Status)
	fmt.Fprintf(w, "health:\t%s\n", describeCondition(&bucket.Condition))
	fmt.Fprintf(w, "content:\t%s, %s\n", formatCount(bucket.ObjectCount, "object"), formatBytes(bucket.ByteCount))
	fmt.Fprintf(w, "requests:\t%.0f/s, %s naming an old config\n", bucket.RequestRate, formatPercent(bucket.StaleShare))
	if bucket.Move != nil {
		fmt.Fprintf(w, "move:\t%s\n", describeMove(bucket.Move))
	}
	fmt.Fprintln(w, "\nNODE\tZONE\tSTATE\tWRITE FROM\tWRITE UNTIL\tCOPY")
	for _, source := range bucket.Sources {
		writeUntil := "-"
		if source.WriteUntil != nil {
			writeUntil = formatTime(*source.WriteUntil)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", source.NodeID, source.Zone, describeState(&source),
			formatTime(source.WriteFrom), writeUntil, describeCopy(source.Copy))
	}
	if bucket.HistoryError != "" {
		fmt.Fprintf(w, "\nhistory is unavailable: %s\n", escapeText(bucket.HistoryError))
	}
	if len(bucket.History) > 0 {
		fmt.Fprintln(w, "\nVERSION\tSTATUS\tSOURCES")
	}
	for _, config := range bucket.History {
		fmt.Fprintf(w, "%d\t%s\t%s\n", config.Version, config.Status, describeSources(config.Sources))
	}
	if len(bucket.Moves) > 0 {
		fmt.Fprintln(w, "\nREQUESTED\tMOVE")
	}
	for _, move := range bucket.Moves {
		fmt.Fprintf(w, "%s\t%s\n", formatTime(move.RequestedAt), describeMove(&move))
	}
}

func describeCondition(condition *adminapi.Condition) string {
	description := string(condition.Health)
	if condition.MoveShare > 0 {
		description += ", " + formatPercent(condition.MoveShare) + " copied"
	}
	if condition.Reason != "" {
		description += ": " + escapeText(condition.Reason)
	}
	if condition.Command != "" {
		description += " (to end the wait: " + escapeText(condition.Command) + ")"
	}
	return description
}

func describeState(source *adminapi.Source) string {
	state := source.State
	if source.IsRecovering {
		state += "+recovering"
	}
	if source.IsLost {
		state += "+lost"
	}
	return state
}

func describeSources(sources []adminapi.Source) string {
	descriptions := make([]string, len(sources))
	for index, source := range sources {
		descriptions[index] = fmt.Sprintf("%s:%s", source.NodeID, describeState(&source))
	}
	return strings.Join(descriptions, " ")
}

func describeCopy(report *adminapi.Copy) string {
	switch {
	case report == nil:
		return "-"
	case report.Error != "":
		return "no report: " + escapeText(report.Error)
	}
	description := fmt.Sprintf("v%d, %s, %s", report.ConfigVersion, formatCount(report.ObjectCount, "object"), formatBytes(report.ByteCount))
	if report.UnreferencedBytes > 0 {
		description += ", " + formatBytes(report.UnreferencedBytes) + " unreferenced"
	}
	if report.Phase != "" {
		description += ", " + report.Phase
	}
	if report.WaitReason != "" {
		description += ": " + escapeText(report.WaitReason)
	}
	if report.Lag != "" {
		description += ", " + escapeText(report.Lag)
	}
	return description
}

func deleteBucket(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	if err := admin.DeleteBucket(cmd.Context(), arguments[0]); err != nil {
		return err
	}
	return printMessage(cmd, map[string]any{"name": arguments[0], "deleted": true}, "deleted bucket %s", arguments[0])
}

func verifyBucket(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	reporter := newWaitReporter(cmd)
	verification, err := admin.VerifyBucket(cmd.Context(), arguments[0], func(keyCount, totalCount int64) {
		reporter.showProgress(float64(keyCount)/float64(max(totalCount, 1)), fmt.Sprintf("%d of %d keys compared", keyCount, totalCount), "")
	})
	reporter.close()
	if err != nil {
		return err
	}
	err = printResult(cmd, verification, func(w io.Writer) { printVerification(w, verification) })
	switch {
	case verification.DifferenceCount > 0:
		return fmt.Errorf("the copies of bucket %s differ in %s", verification.Name, formatCount(verification.DifferenceCount, "key"))
	case !verification.IsMatch:
		return fmt.Errorf("not every copy of bucket %s could be listed", verification.Name)
	}
	return err
}

func printVerification(w io.Writer, verification *adminapi.Verification) {
	fmt.Fprintln(w, "NODE\tOBJECTS\tSIZE\tERROR")
	for _, listed := range verification.Copies {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", listed.NodeID, listed.ObjectCount, formatBytes(listed.ByteCount), escapeText(listed.Error))
	}
	for _, difference := range verification.Differences {
		fmt.Fprintf(w, "\n%s\n", escapeText(difference.Key))
		for _, nodeID := range slices.Sorted(maps.Keys(difference.Copies)) {
			fmt.Fprintf(w, "  %s\t%s\n", nodeID, difference.Copies[nodeID])
		}
	}
	if verification.IsMatch {
		fmt.Fprintf(w, "\nall %d copies of %s match at config version %d\n", len(verification.Copies), verification.Name, verification.Version)
	}
}

func newForceRecoverCommand() *cobra.Command {
	var request adminapi.ForceRecoverRequest
	cmd := newAdminCommand("force-recover NAME", "Rebuild a bucket that has no quorum from one copy; may lose writes",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			request.Name = arguments[0]
			reply, err := admin.ForceRecover(cmd.Context(), request)
			if err != nil {
				return err
			}
			if reply.IsStarted && reply.Config.Move != nil {
				if _, err := waitForMove(cmd, admin, reply.Config); err != nil {
					return err
				}
			}
			err = printResult(cmd, reply, func(w io.Writer) {
				fmt.Fprintf(w, "survivor:\t%s (%s, %s)\n", reply.Survivor, formatCount(reply.ObjectCount, "object"), formatBytes(reply.ByteCount))
				fmt.Fprintf(w, "abandoned:\t%s\nnew copies:\t%s\n", joinNames(reply.Abandoned), joinNames(reply.Destinations))
				fmt.Fprintf(w, "warning:\t%s\n", escapeMessage(reply.Warning))
			})
			if !reply.IsStarted {
				return errors.New("nothing was changed; repeat the command with --yes to accept the loss")
			}
			return err
		})
	cmd.Flags().StringVar((*string)(&request.Survivor), "survivor", "", "`NODE_ID` of the copy to keep (default: the most complete one)")
	cmd.Flags().BoolVar(&request.IsConfirmed, "yes", false, "accept the loss; without it the command only states what may be lost")
	return cmd
}
