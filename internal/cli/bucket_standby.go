package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

func newBucketReplicateCommand() *cobra.Command {
	var originPath, originName string
	var shouldWait bool
	cmd := newAdminCommand("replicate NAME", "Copy a bucket of another cluster to a read-only standby and follow it, or show the lag",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			name := arguments[0]
			standby, err := startReplication(cmd, admin, name, originPath, originName)
			if err == nil && shouldWait {
				standby, err = waitForStandby(cmd, func(report func(*adminapi.Standby)) (*adminapi.Standby, error) {
					return admin.WaitForStandby(cmd.Context(), name, adminapi.StandbyCopying, report)
				})
			}
			if err != nil {
				return err
			}
			return selectPrinter(originPath != "")(cmd, standby, func(w io.Writer) { printStandby(w, standby) })
		})
	cmd.Flags().StringVar(&originPath, "from", "", "cluster `FILE` of the origin, whose key has the admin right on that bucket; without it the command only shows the state")
	cmd.Flags().StringVar(&originName, "origin-bucket", "", "`NAME` of the bucket in the origin's cluster (default: the same)")
	cmd.Flags().BoolVar(&shouldWait, "wait", false, "return only once the standby has caught up for the first time")
	return cmd
}

// startReplication only describes the standby if originPath is "".
func startReplication(cmd *cobra.Command, admin *adminapi.Client, name, originPath, originName string) (*adminapi.Standby, error) {
	if originPath == "" && (originName != "" || cmd.Flags().Changed("from")) {
		return nil, errors.New("--from must name the cluster file of the origin")
	} else if originPath == "" {
		return admin.GetStandby(cmd.Context(), name)
	}
	origin, err := clusterfile.Load(originPath)
	if err != nil {
		return nil, err
	}
	return admin.ReplicateBucket(cmd.Context(), adminapi.ReplicateRequest{Name: name, OriginName: cmp.Or(originName, name), Origin: *origin})
}

func waitForStandby(cmd *cobra.Command, wait func(report func(*adminapi.Standby)) (*adminapi.Standby, error)) (*adminapi.Standby, error) {
	reporter := newWaitReporter(cmd)
	defer reporter.close()
	return wait(func(standby *adminapi.Standby) {
		description := fmt.Sprintf("%s copied, %s", formatCount(standby.CopiedChangeCount, "change"), formatBytes(standby.CopiedByteCount))
		if standby.State == adminapi.StandbyPromoting {
			description += ", " + formatCount(standby.Promotion.VerifiedCount, "object") + " verified"
		}
		reporter.showProgress(0, description, standby.Error)
	})
}

func newBucketPromoteCommand() *cobra.Command {
	var request adminapi.PromoteRequest
	var isForced, isConfirmed, shouldAbort bool
	cmd := newAdminCommand("promote NAME", "Make a standby accept writes in place of its origin",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) (err error) {
			var standby *adminapi.Standby
			switch request.Name = arguments[0]; {
			case isConfirmed && !isForced:
				return errors.New("--yes needs --force")
			case isForced && !isConfirmed:
				return previewForcedPromotion(cmd, admin, request.Name)
			case isForced:
				standby, err = admin.ForcePromotion(cmd.Context(), request.Name)
			case shouldAbort:
				if standby, err = admin.AbortPromotion(cmd.Context(), request.Name); err == nil && standby.State.IsFinal() {
					fmt.Fprintf(cmd.ErrOrStderr(), "nothing was aborted: bucket %s is already %s\n", standby.Name, standby.State)
				}
			default:
				if _, err = admin.PromoteBucket(cmd.Context(), request); err == nil {
					standby, err = waitForStandby(cmd, func(report func(*adminapi.Standby)) (*adminapi.Standby, error) {
						return admin.WaitForPromotion(cmd.Context(), request.Name, report)
					})
				}
			}
			if err != nil {
				return err
			}
			return printChange(cmd, standby, func(w io.Writer) { printStandby(w, standby) })
		})
	cmd.Flags().DurationVar(&request.MaxRefusal, "max-refusal", adminapi.DefaultMaxRefusal, "longest `duration` for which the origin refuses requests in one attempt")
	cmd.Flags().BoolVar(&shouldAbort, "abort", false, "withdraw a promotion that has not committed")
	cmd.Flags().BoolVar(&isForced, "force", false, "do not wait for the origin's last writes, which are lost")
	cmd.Flags().BoolVar(&isConfirmed, "yes", false, "accept the loss; without it --force only states what may be lost")
	cmd.MarkFlagsMutuallyExclusive("abort", "force", "max-refusal")
	return cmd
}

func previewForcedPromotion(cmd *cobra.Command, admin *adminapi.Client, name string) error {
	standby, err := admin.GetStandby(cmd.Context(), name)
	if err != nil {
		return err
	}
	err = printResult(cmd, standby, func(w io.Writer) {
		if printStandby(w, standby); !standby.State.IsFinal() {
			printPossibleLoss(w, standby)
		}
	})
	if standby.State.IsFinal() {
		return err
	}
	return fmt.Errorf("nothing was changed; to accept the loss, run: reelstore bucket promote %s --force --yes", name)
}

func detachBucket(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	if err := admin.DetachBucket(cmd.Context(), arguments[0]); err != nil {
		return err
	}
	return printConfirmation(cmd, map[string]any{"name": arguments[0], "detached": true}, "bucket %s accepts writes, independently of any other cluster", arguments[0])
}

func formatLag(standby *adminapi.Standby) string {
	return time.Duration(standby.LagSeconds * float64(time.Second)).Round(100 * time.Millisecond).String()
}

func printStandby(w io.Writer, standby *adminapi.Standby) {
	fmt.Fprintf(w, "bucket:\t%s\norigin:\t%s\nstate:\t%s\n", standby.Name, escapeText(standby.Origin), standby.State)
	if !standby.State.IsFinal() {
		fmt.Fprintf(w, "lag:\t%s\n", formatLag(standby))
	}
	fmt.Fprintf(w, "copied:\t%s, %s\n", formatCount(standby.CopiedChangeCount, "change"), formatBytes(standby.CopiedByteCount))
	if standby.Error != "" {
		fmt.Fprintf(w, "error:\t%s\n", escapeMessage(standby.Error))
	}
	if standby.PromotionError != "" {
		fmt.Fprintf(w, "last promotion:\t%s\n", escapeMessage(standby.PromotionError))
	}
	if result := standby.Promotion; standby.State == adminapi.StandbyPromoted && result.RefusalSeconds > 0 {
		fmt.Fprintf(w, "verified:\t%s, %s\n", formatCount(result.VerifiedCount, "object"), formatCount(result.GapCount, "gap"))
		fmt.Fprintf(w, "refused for:\t%.2f s, in attempt %d\n", result.RefusalSeconds, result.FenceCount)
	}
	if count := standby.Promotion.OpenUploadCount; standby.State == adminapi.StandbyPromoted && count > 0 {
		fmt.Fprintf(w, "not copied:\t%s, which must start again\n", formatCount(count, "unfinished multipart upload"))
	}
	if standby.State == adminapi.StandbyForced {
		printPossibleLoss(w, standby)
	}
	if standby.IsOriginUnfenced {
		fmt.Fprintln(w, "warning:\tthe origin has not been fenced and may still accept writes; this cluster fences it as soon as it answers")
	}
}

func printPossibleLoss(w io.Writer, standby *adminapi.Standby) {
	if standby.CaughtUpAt.IsZero() {
		fmt.Fprintln(w, "may be lost:\tany object, because the first copy has not finished")
	} else {
		fmt.Fprintf(w, "may be lost:\tthe writes and deletes that the origin acknowledged after %s\n", formatTime(standby.CaughtUpAt))
	}
	if standby.Cursor != "" {
		fmt.Fprintf(w, "their keys:\tif the origin returns, run there: reelstore watch BUCKET --until-caught-up --cursor %s\n", standby.Cursor)
	}
}

func printStandbys(w io.Writer, standbys []adminapi.Standby) {
	fmt.Fprintln(w, "STANDBY\tSTATE\tLAG\tORIGIN\tERROR")
	for index := range standbys {
		standby := &standbys[index]
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\n", standby.Name, standby.State, formatLag(standby), escapeText(standby.Origin), escapeText(standby.Error))
	}
}
