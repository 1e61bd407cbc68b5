package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func newBucketImportCommand() *cobra.Command {
	var source adminapi.ImportSource
	var shouldStop, shouldNotWait bool
	cmd := newAdminCommand("import NAME", "Copy a bucket of any S3 store while clients use this one, or follow such an import",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) (err error) {
			var current *adminapi.Import
			name, isStarted := arguments[0], cmd.Flags().Changed("from")
			switch {
			case isStarted:
				current, err = startImport(cmd, admin, name, source)
			case source != adminapi.ImportSource{}:
				return errors.New("--source-bucket, --region, --size-only and --skip-tags need --from")
			case shouldStop:
				current, err = admin.StopImport(cmd.Context(), name)
			default:
				current, err = admin.GetImport(cmd.Context(), name)
			}
			if err == nil && !shouldNotWait && current.State == adminapi.ImportRunning {
				current, err = waitForImport(cmd, admin, name)
			}
			if err != nil {
				return err
			}
			err = selectPrinter(isStarted || shouldStop)(cmd, current, func(w io.Writer) { printImport(w, current) })
			if current.State == adminapi.ImportFailed {
				return fmt.Errorf("the import of bucket %s is incomplete; repeat it with --from, or end it with --stop", name)
			}
			return err
		})
	cmd.Long = cmd.Short + ".\n\nThe source's credential comes from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_SESSION_TOKEN. Stop the source's writers first."
	cmd.Flags().StringVar(&source.Endpoint, "from", "", "`URL` of the S3 store; without it the command follows the running import")
	cmd.Flags().StringVar(&source.Bucket, "source-bucket", "", "`NAME` of the bucket in that store (default: the same)")
	cmd.Flags().StringVar(&source.Region, "region", "", "`REGION` in the signatures (default: the bucket's location)")
	cmd.Flags().BoolVar(&source.IsSizeOnly, "size-only", false, "check objects by size only, for a store whose ETags look like MD5s but are none")
	cmd.Flags().BoolVar(&source.ShouldSkipTags, "skip-tags", false, "import the objects without their tags, for a credential that may not read them")
	cmd.Flags().BoolVar(&shouldNotWait, "no-wait", false, "return at once; the import continues in the cluster")
	cmd.Flags().BoolVar(&shouldStop, "stop", false, "end the import without the objects that have not arrived")
	cmd.MarkFlagsMutuallyExclusive("from", "stop")
	return cmd
}

func startImport(cmd *cobra.Command, admin *adminapi.Client, name string, source adminapi.ImportSource) (*adminapi.Import, error) {
	source.Bucket = cmp.Or(source.Bucket, name)
	source.AccessKey, source.SecretKey, source.SessionToken = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SESSION_TOKEN")
	if source.AccessKey == "" || source.SecretKey == "" {
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to a key that may list and read the source")
	}
	return admin.StartImport(cmd.Context(), adminapi.ImportRequest{Name: name, Source: source})
}

func waitForImport(cmd *cobra.Command, admin *adminapi.Client, name string) (*adminapi.Import, error) {
	reporter := newWaitReporter(cmd)
	defer reporter.close()
	return admin.WaitForImport(cmd.Context(), name, func(current *adminapi.Import) {
		var fraction float64
		if current.IsTotalKnown {
			fraction = float64(current.HandledBytes+current.HandledCount) / float64(max(current.TotalBytes+current.TotalCount, 1))
		}
		reporter.showProgress(fraction, describeImportProgress(current), current.Error)
	})
}

func describeImportProgress(current *adminapi.Import) string {
	bound := "at least "
	if current.IsTotalKnown {
		bound = ""
	}
	return fmt.Sprintf("%d of %s%s, %s of %s", current.HandledCount, bound, formatCount(max(current.TotalCount, current.HandledCount), "object"),
		formatBytes(current.HandledBytes), formatBytes(max(current.TotalBytes, current.HandledBytes)))
}

func printImport(w io.Writer, current *adminapi.Import) {
	fmt.Fprintf(w, "source:\t%s\nstate:\t%s\nhandled:\t%s\n", escapeText(current.Source), current.State, describeImportProgress(current))
	fmt.Fprintf(w, "copied:\t%s, %d of them checked by size only\n", formatCount(current.CopiedCount, "object"), current.SizeOnlyCount)
	if current.Error != "" {
		fmt.Fprintf(w, "error:\t%s\n", escapeMessage(current.Error))
	}
	for _, failure := range current.Failures {
		fmt.Fprintf(w, "failed:\t%s\n", escapeMessage(failure))
	}
}
