package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func newBucketSplitCommand() *cobra.Command {
	var request adminapi.SplitRequest
	var shouldNotWait bool
	cmd := newAdminCommand("split NAME", "Divide a bucket into more partitions, without downtime",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) (err error) {
			var progress *adminapi.SplitProgress
			if request.Name = arguments[0]; shouldNotWait {
				progress, err = admin.StartSplit(cmd.Context(), request)
			} else {
				progress, err = splitAndWait(cmd, admin, request)
			}
			switch {
			case err != nil:
				return err
			case !progress.IsDone:
				return printConfirmation(cmd, progress, "splitting bucket %s: %s", request.Name, describeSplitProgress(progress))
			case request.Key != "":
				return printConfirmation(cmd, progress, "bucket %s has %s; one starts at %q", request.Name, formatCount(progress.ServingCount, "partition"), request.Key)
			}
			return printConfirmation(cmd, progress, "bucket %s has %s", request.Name, formatCount(progress.ServingCount, "partition"))
		})
	cmd.Flags().StringVar(&request.Key, "key", "", "start a partition at `KEY`; in a bucket that is partitioned by hash, at 16 hexadecimal digits")
	cmd.Flags().IntVar(&request.PartitionCount, "parts", 0, "split until the bucket has `COUNT` partitions of about equal size")
	addNoWaitFlag(cmd, &shouldNotWait)
	cmd.MarkFlagsOneRequired("key", "parts")
	cmd.MarkFlagsMutuallyExclusive("key", "parts")
	return cmd
}

func splitAndWait(cmd *cobra.Command, admin *adminapi.Client, request adminapi.SplitRequest) (*adminapi.SplitProgress, error) {
	reporter, totalCount := newWaitReporter(cmd), 1
	progress, err := admin.SplitBucket(cmd.Context(), request, func(progress *adminapi.SplitProgress) {
		totalCount = max(totalCount, progress.RemainingCount)
		reporter.showProgress(1-float64(progress.RemainingCount)/float64(totalCount), describeSplitProgress(progress), progress.WaitReason)
	})
	return progress, reporter.finishWait(err, "reelstore bucket abort-move "+request.Name)
}

func describeSplitProgress(progress *adminapi.SplitProgress) string {
	return fmt.Sprintf("%s, %s to go", formatCount(progress.ServingCount, "partition"), formatCount(progress.RemainingCount, "split"))
}
