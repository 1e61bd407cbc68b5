package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// errUnsafeToStop gives the process exit code 2, which tells a script that a later attempt may succeed.
var errUnsafeToStop = errors.New("not safe to stop")

func newSafeToStopCommand() *cobra.Command {
	var timeout time.Duration
	cmd := newAdminCommand("safe-to-stop NODE_ID...", "Exit with 0 if every bucket keeps a quorum without these nodes, and with 2 if not",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			if timeout < 0 {
				return fmt.Errorf("--wait is %s, expected a positive duration", timeout)
			}
			var nodeIDs []routing.NodeID
			for _, argument := range arguments {
				nodeIDs = append(nodeIDs, routing.NodeID(argument))
			}
			check, err := waitForSafeStop(cmd, admin, nodeIDs, timeout)
			if err != nil {
				return err
			}
			if check.IsSafe {
				return printMessage(cmd, check, "safe to stop %s", joinNames(nodeIDs))
			}
			return errors.Join(printResult(cmd, check, func(io.Writer) {}),
				fmt.Errorf("%w %s, because of %s: %s", errUnsafeToStop, joinNames(nodeIDs), formatCount(check.UnsafeCount, "partition"), check.Reason))
		})
	cmd.Flags().DurationVar(&timeout, "wait", 0, "repeat the check for up to `duration`, until it passes")
	return cmd
}

// waitForSafeStop returns the first check that passes, or else one that begins after timeout.
func waitForSafeStop(cmd *cobra.Command, admin *adminapi.Client, nodeIDs []routing.NodeID, timeout time.Duration) (check *adminapi.StopCheck, err error) {
	if timeout > 0 {
		ctx, cancel := context.WithTimeout(cmd.Context(), timeout)
		defer cancel()
		reporter := newWaitReporter(cmd)
		err = admin.WaitForSafeStop(ctx, nodeIDs, func(current *adminapi.StopCheck) {
			check = current
			reporter.showProgress(0, formatCount(check.UnsafeCount, "partition")+" without a quorum", check.Reason)
		})
		if reporter.close(); err == nil || ctx.Err() == nil {
			return check, err
		}
	}
	return admin.CheckStop(cmd.Context(), nodeIDs)
}
