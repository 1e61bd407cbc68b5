package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func newBucketCommand() *cobra.Command {
	return newGroupCommand("bucket", "Create, inspect, move, split, repair and replicate buckets",
		newBucketCreateCommand(),
		newAdminCommand("list", "List the buckets", listBuckets),
		newBucketShowCommand(),
		newAdminCommand("delete NAME", "Delete an empty bucket", deleteBucket),
		newVersioningCommand(),
		newLifecycleCommand(),
		newQuotaCommand(),
		newBucketMoveCommand(),
		newBucketSplitCommand(),
		newAdminCommand("abort-move NAME", "Abort the moves and splits of a bucket", abortMove),
		newAdminCommand("verify NAME", "List every copy separately, and fail unless they match", verifyBucket),
		newForceRecoverCommand(),
		newBucketReplicateCommand(),
		newBucketPromoteCommand(),
		newBucketImportCommand(),
		newAdminCommand("detach NAME", "Make a standby, or a bucket that was handed over, accept writes independently", detachBucket))
}

func newBucketCreateCommand() *cobra.Command {
	var nodeIDs []string
	var partitionBy string
	cmd := newAdminCommand("create NAME", "Create a bucket", func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
		request := adminapi.CreateBucketRequest{Name: arguments[0], NodeIDs: convertNodeIDs(nodeIDs), PartitionBy: adminapi.Partitioning(partitionBy)}
		config, err := admin.CreateBucket(cmd.Context(), request)
		if err != nil {
			return err
		}
		return printConfirmation(cmd, config, "created bucket %s: %s", config.Name, describeSources(config.Sources))
	})
	cmd.Flags().StringSliceVar(&nodeIDs, "nodes", nil, "the three `NODE_ID`s that hold the copies (default: the cluster chooses)")
	cmd.Flags().StringVar(&partitionBy, "partition-by", string(adminapi.PartitionByRange), "`SCHEME` by which the bucket splits: range (of keys) or hash (of each key)")
	return cmd
}

func convertNodeIDs(names []string) (nodeIDs []routing.NodeID) {
	for _, name := range names {
		nodeIDs = append(nodeIDs, routing.NodeID(name))
	}
	return nodeIDs
}

func listBuckets(cmd *cobra.Command, admin *adminapi.Client, _ []string) error {
	buckets, err := admin.ListBuckets(cmd.Context())
	if err != nil {
		return err
	}
	return printResult(cmd, buckets, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tVERSION\tHEALTH\tOBJECTS\tSIZE\tPARTITIONS\tNODES")
		for _, bucket := range buckets {
			fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%d\t%s\n", bucket.Name, bucket.Version, bucket.Health,
				formatContentColumns(&bucket.Condition), bucket.PartitionCount, describeNodes(bucket.NodeIDs))
		}
	})
}

// maxListedNodeCount bounds the nodes that one row of a table names.
const maxListedNodeCount = 10

func describeNodes(nodeIDs []routing.NodeID) string {
	if len(nodeIDs) > maxListedNodeCount {
		return formatCount(len(nodeIDs), "node")
	}
	return joinNames(nodeIDs)
}

func deleteBucket(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	if err := admin.DeleteBucket(cmd.Context(), arguments[0]); err != nil {
		return err
	}
	return printConfirmation(cmd, map[string]any{"name": arguments[0], "deleted": true}, "deleted bucket %s", arguments[0])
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
	if verification.IsMatch && verification.PartitionCount > 1 {
		fmt.Fprintf(w, "\nthe copies of all %d partitions of %s match\n", verification.PartitionCount, verification.Name)
	} else if verification.IsMatch {
		fmt.Fprintf(w, "\nall %d copies of %s match at config version %d\n", len(verification.Copies), verification.Name, verification.Version)
	}
}
