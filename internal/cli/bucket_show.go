package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func newBucketShowCommand() *cobra.Command {
	var request adminapi.ShowBucketRequest
	cmd := newAdminCommand("show NAME", "Show a bucket's partitions, configs, write windows and copies",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			if request.Name = arguments[0]; cmd.Flags().Changed("partition") {
				request.PartitionLimit = 1
			}
			bucket, err := admin.ShowBucket(cmd.Context(), request)
			if err != nil {
				return err
			}
			return printResult(cmd, bucket, func(w io.Writer) { printBucket(w, bucket) })
		})
	cmd.Flags().StringVar(&request.StartAt, "partition", "", "show only the partition that holds the routing `KEY`, with its copies")
	cmd.Flags().IntVar(&request.HistoryLimit, "history", 0, "also show up to `count` of the newest configs, with their moves and splits (--history=count)")
	cmd.Flags().Lookup("history").NoOptDefVal = "100"
	return cmd
}

func printBucket(w io.Writer, bucket *adminapi.Bucket) {
	fmt.Fprintf(w, "bucket:\t%s\n", bucket.Name)
	if bucket.IsPublicRead {
		fmt.Fprintln(w, "public:\tall objects and listings")
	} else if bucket.HasPolicy {
		fmt.Fprintln(w, "public:\twhat its S3 policy allows")
	}
	if bucket.Quota != (adminapi.Quota{}) {
		fmt.Fprintf(w, "quota:\t%s\n", describeQuota(bucket.Quota))
	}
	if bucket.IsImporting {
		fmt.Fprintln(w, "import:\tnot ended, so listings may be incomplete")
	}
	if bucket.Role != "" {
		fmt.Fprintf(w, "role:\t%s; writes belong to %s\n", bucket.Role, escapeText(bucket.PeerLocation))
	}
	if len(bucket.Partitions) > 1 {
		fmt.Fprintf(w, "partitions:\t%d, by %s (%s)\n", len(bucket.Partitions), bucket.PartitionBy, bucket.Status)
		printCondition(w, &bucket.Condition)
		printPartitions(w, bucket.Partitions)
		return
	}
	if interval := bucket.GetInterval(); !interval.IsWhole() || interval.IsHashed {
		fmt.Fprintf(w, "partition:\t%s, by %s\n", interval, bucket.PartitionBy)
	}
	fmt.Fprintf(w, "version:\t%d (%s)\n", bucket.Version, bucket.Status)
	printCondition(w, &bucket.Partitions[0].Condition)
	if bucket.Move != nil {
		fmt.Fprintf(w, "move:\t%s\n", describeMove(bucket.Move))
	}
	if bucket.Split != nil {
		fmt.Fprintf(w, "split:\t%s\n", describeSplit(bucket.Split))
	}
	printSources(w, "NODE", bucket.Sources)
	if bucket.Split != nil && bucket.Split.State == adminapi.MoveRunning {
		printSources(w, "SPLIT TO", bucket.Split.Sources)
	}
	printHistory(w, &bucket.Partition)
}

func printCondition(w io.Writer, condition *adminapi.Condition) {
	fmt.Fprintf(w, "health:\t%s\n", describeCondition(condition))
	if condition.IsCountUnknown {
		fmt.Fprintln(w, "content:\tunknown")
	} else {
		fmt.Fprintf(w, "content:\t%s, %s\n", formatCount(condition.ObjectCount, "object"), formatBytes(condition.ByteCount))
	}
	fmt.Fprintf(w, "requests:\t%.0f/s, %s naming an old config\n", condition.RequestRate, formatPercent(condition.StaleShare))
}

// formatContentColumns returns the OBJECTS and SIZE columns of a table.
func formatContentColumns(condition *adminapi.Condition) string {
	if condition.IsCountUnknown {
		return "unknown\tunknown"
	}
	return fmt.Sprintf("%d\t%s", condition.ObjectCount, formatBytes(condition.ByteCount))
}

func printPartitions(w io.Writer, partitions []adminapi.Partition) {
	fmt.Fprintln(w, "\nSTART\tVERSION\tOBJECTS\tSIZE\tREQUESTS/S\tSOURCES\tHEALTH")
	for _, partition := range partitions {
		fmt.Fprintf(w, "%q\t%d\t%s\t%.0f\t%s\t%s\n", partition.Start, partition.Version, formatContentColumns(&partition.Condition),
			partition.RequestRate, describeSources(partition.Sources), describeCondition(&partition.Condition))
	}
	for _, partition := range partitions {
		if len(partition.History) > 0 || partition.HistoryError != "" {
			fmt.Fprintf(w, "\npartition %s\n", partition.GetInterval())
			printHistory(w, &partition)
		}
	}
}

func printSources(w io.Writer, heading string, sources []adminapi.Source) {
	fmt.Fprintf(w, "\n%s\tZONE\tSTATE\tWRITE FROM\tWRITE UNTIL\tCOPY\n", heading)
	for _, source := range sources {
		writeUntil := "-"
		if source.WriteUntil != nil {
			writeUntil = formatTime(*source.WriteUntil)
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\n", source.NodeID, source.Zone, describeState(&source),
			formatTime(source.WriteFrom), writeUntil, describeCopy(source.Copy))
	}
}

func printHistory(w io.Writer, partition *adminapi.Partition) {
	if partition.HistoryError != "" {
		fmt.Fprintf(w, "\nhistory is unavailable: %s\n", escapeText(partition.HistoryError))
	}
	if len(partition.History) > 0 {
		fmt.Fprintln(w, "\nVERSION\tSTATUS\tSOURCES")
	}
	for _, config := range partition.History {
		sources := describeSources(config.Sources)
		if split := config.Split; split != nil && split.State == adminapi.MoveRunning {
			sources += fmt.Sprintf(", from %q on %s", split.Point, describeSources(split.Sources))
		}
		fmt.Fprintf(w, "%d\t%s\t%s\n", config.Version, config.Status, sources)
	}
	if len(partition.Moves) > 0 {
		fmt.Fprintln(w, "\nREQUESTED\tMOVE")
	}
	for _, move := range partition.Moves {
		fmt.Fprintf(w, "%s\t%s\n", formatTime(move.RequestedAt), describeMove(&move))
	}
	if len(partition.Splits) > 0 {
		fmt.Fprintln(w, "\nREQUESTED\tSPLIT")
	}
	for _, split := range partition.Splits {
		fmt.Fprintf(w, "%s\t%s\n", formatTime(split.RequestedAt), describeSplit(&split))
	}
}

func describeSplit(split *adminapi.Split) string {
	return fmt.Sprintf("at %q, %s", split.Point, describeTransfer(&split.Transfer))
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
