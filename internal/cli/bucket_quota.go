package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/server"
)

func newQuotaCommand() *cobra.Command {
	var maxBytes server.ByteSize
	var maxObjects int64
	cmd := newAdminCommand("quota NAME", "Show or change the limits on a bucket's bytes and objects",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			request := adminapi.QuotaRequest{Name: arguments[0]}
			if cmd.Flags().Changed("bytes") {
				request.MaxBytes = (*int64)(&maxBytes)
			}
			if cmd.Flags().Changed("objects") {
				request.MaxObjects = &maxObjects
			}
			if request.MaxBytes == nil && request.MaxObjects == nil {
				bucket, err := admin.ShowBucket(cmd.Context(), adminapi.ShowBucketRequest{Name: request.Name})
				if err != nil {
					return err
				}
				return printMessage(cmd, bucket.Quota, "%s", describeQuota(bucket.Quota))
			}
			quota, err := admin.SetQuota(cmd.Context(), request)
			if err != nil {
				return err
			}
			return printConfirmation(cmd, quota, "quota of %s: %s", request.Name, describeQuota(quota))
		})
	cmd.Flags().Var(&maxBytes, "bytes", "limit the `size` of the objects, noncurrent versions and uploaded parts; 0 removes the limit")
	cmd.Flags().Int64Var(&maxObjects, "objects", 0, "limit the `count` of current objects; 0 removes the limit")
	return cmd
}

func describeQuota(quota adminapi.Quota) string {
	bytes, objects := "any size", "any number of objects"
	if quota.MaxBytes > 0 {
		bytes = formatBytes(quota.MaxBytes)
	}
	if quota.MaxObjects > 0 {
		objects = formatCount(quota.MaxObjects, "object")
	}
	return fmt.Sprintf("%s, %s", bytes, objects)
}
