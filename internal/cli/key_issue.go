package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

func newKeyIssueCommand() *cobra.Command {
	var grant auth.Grant
	var lifetime time.Duration
	var outputPath string
	cmd := newCommand("issue BUCKET", "Derive temporary credentials from the cluster file's access key, without contacting the cluster",
		func(cmd *cobra.Command, arguments []string) error {
			if !grant.MayRead && !grant.MayUpload {
				return fmt.Errorf("temporary credentials need a right: pass --read, --upload or both; see `%s --help`", cmd.CommandPath())
			} else if cmd.Flags().Changed("prefix") && grant.Prefix == "" { // An unset shell variable must not grant the whole bucket.
				return fmt.Errorf("--prefix is empty; omit it to grant all of bucket %q", arguments[0])
			} else if err := checkAbsent(outputPath); err != nil {
				return err
			}
			file, err := loadClusterFile(cmd)
			if err != nil {
				return err
			}
			grant.ParentKey, grant.Bucket = file.AccessKey, arguments[0]
			issued, err := auth.IssueCredentials(grant, file.SecretKey, lifetime)
			if err == nil && outputPath != "" {
				err = saveClientFile(cmd, issued.AccessKey, issued.SecretKey, issued.SessionToken, outputPath)
			}
			if err != nil {
				return err
			}
			return printResult(cmd, issued, func(w io.Writer) {
				fmt.Fprintf(w, "access key:\t%s\nsecret key:\t%s\nsession token:\t%s\nrights:\t%s\nexpires:\t%s\n",
					issued.AccessKey, issued.SecretKey, issued.SessionToken, &grant, formatTime(issued.ExpiresAt))
			})
		})
	cmd.Flags().StringVar(&grant.Prefix, "prefix", "", "limit the credentials to keys that start with `text`, which usually ends with /")
	cmd.Flags().BoolVar(&grant.MayRead, "read", false, "allow reading, listing and watching")
	cmd.Flags().BoolVar(&grant.MayUpload, "upload", false, "allow storing objects, but not deleting them")
	cmd.Flags().DurationVar(&lifetime, "lifetime", time.Hour, "`duration` until the credentials expire, at most 168h")
	cmd.Flags().StringVar(&outputPath, "output", "", "also write a new cluster `file` that uses the credentials")
	return cmd
}
