package cli

import (
	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
)

func newBucketSplitCommand() *cobra.Command {
	var request adminapi.SplitRequest
	cmd := newAdminCommand("split NAME", "Divide a bucket into more partitions, without downtime",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			request.Name = arguments[0]
			progress, err := admin.SplitBucket(cmd.Context(), request, nil)
			if err != nil {
				return err
			}
			return printMessage(cmd, progress, "a partition of bucket %s starts at %q", request.Name, request.Key)
		})
	cmd.Flags().StringVar(&request.Key, "key", "", "start a partition at `KEY`")
	requireFlag(cmd, "key")
	return cmd
}
