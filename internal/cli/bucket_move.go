package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func newBucketMoveCommand() *cobra.Command {
	var request adminapi.MoveRequest
	var shouldNotWait bool
	cmd := newAdminCommand("move NAME", "Move the copies of a bucket that one node holds to other nodes, without downtime",
		func(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
			request.Name = arguments[0]
			reporter := newWaitReporter(cmd)
			request.OnWait = func(reason string) { reporter.showProgress(0, "waiting", reason) }
			started, err := admin.MoveBucket(cmd.Context(), request)
			if reporter.close(); err != nil {
				return err
			}
			if shouldNotWait {
				return printMoves(cmd, started, describeSchedule(request.At))
			}
			if move := started.Move; len(started.Partitions) > 1 {
				printNote(cmd, "moving %d partitions of bucket %s from %s%s", len(started.Partitions), started.Name, move.From, describeSchedule(request.At))
			} else if move.State == adminapi.MoveRunning {
				printNote(cmd, "moving %s from %s to %s%s", started.Describe(), move.From, move.To, describeSchedule(request.At))
			}
			if err := waitForMove(cmd, admin, started); err != nil {
				return err
			}
			return printMoves(cmd, started, "")
		})
	cmd.Flags().StringVar((*string)(&request.From), "from", "", "`NODE_ID` that gives up its copies (required)")
	cmd.Flags().StringVar((*string)(&request.To), "to", "", "`NODE_ID` that receives the copies (default: the cluster chooses)")
	addScheduleFlag(cmd, &request.At)
	addNoWaitFlag(cmd, &shouldNotWait)
	requireFlag(cmd, "from")
	return cmd
}

// moveResult is the JSON output of `bucket move`. Its own record is that of the first partition.
type moveResult struct {
	Name string `json:"name"`
	*adminapi.Move
	Partitions []partitionMove `json:"partitions"`
}

type partitionMove struct {
	Start string `json:"start"`
	End   string `json:"end"`
	*adminapi.Move
}

func printMoves(cmd *cobra.Command, started *adminapi.Change, schedule string) error {
	result := moveResult{Name: started.Name, Move: started.Partitions[0].Move}
	for _, config := range started.Partitions {
		result.Partitions = append(result.Partitions, partitionMove{config.Start, config.End, config.Move})
	}
	return printChange(cmd, result, func(w io.Writer) {
		for _, config := range started.Partitions {
			description := describeMove(config.Move)
			if config.Move.State == adminapi.MoveRunning {
				description += schedule
			}
			fmt.Fprintf(w, "%s: %s\n", config.Describe(), description)
		}
	})
}

func addNoWaitFlag(cmd *cobra.Command, shouldNotWait *bool) {
	cmd.Flags().BoolVar(shouldNotWait, "no-wait", false, "return once the work has started")
}

func waitForMove(cmd *cobra.Command, admin *adminapi.Client, started *adminapi.Change) error {
	reporter := newWaitReporter(cmd)
	_, err := admin.WaitForMove(cmd.Context(), started, func(partition *adminapi.Partition, endedCount int) {
		phase, waitReason := "moving", ""
		for _, source := range partition.Sources {
			if source.NodeID == started.Partitions[endedCount].Move.To && source.Copy != nil {
				phase, waitReason = source.State+" "+source.Copy.Phase, source.Copy.Error+source.Copy.WaitReason
			}
		}
		if partition.Health == adminapi.HealthWaiting {
			waitReason = describeCondition(&partition.Condition)
		}
		if len(started.Partitions) > 1 {
			phase = fmt.Sprintf("partition %d of %d: %s", endedCount+1, len(started.Partitions), phase)
		}
		reporter.showProgress((float64(endedCount)+partition.MoveShare)/float64(len(started.Partitions)), phase, waitReason)
	})
	return reporter.finishWait(err, "reelstore bucket abort-move "+started.Name)
}

func abortMove(cmd *cobra.Command, admin *adminapi.Client, arguments []string) error {
	aborted, err := admin.AbortMove(cmd.Context(), arguments[0])
	if err != nil {
		return err
	}
	return printChange(cmd, aborted, func(w io.Writer) {
		if len(aborted.Partitions) == 0 {
			fmt.Fprintf(w, "cancelled the requested splits of bucket %s\n", aborted.Name)
		}
		for _, config := range aborted.Partitions {
			work := "move"
			if config.Move == nil || config.Split != nil && config.Split.RequestedAt.After(config.Move.RequestedAt) {
				work = "split"
			}
			fmt.Fprintf(w, "aborted the %s of %s; version %d: %s\n", work, config.Describe(), config.Version, describeSources(config.Sources))
		}
	})
}

func describeMove(move *adminapi.Move) string {
	return fmt.Sprintf("%s to %s, %s", move.From, move.To, describeTransfer(&move.Transfer))
}

func describeTransfer(transfer *adminapi.Transfer) string {
	switch transfer.State {
	case adminapi.MoveCommitted:
		return fmt.Sprintf("%s after %s, %s verified, %s", transfer.State, transfer.EndedAt.Sub(transfer.RequestedAt).Round(time.Millisecond),
			formatCount(transfer.VerifiedCount, "entry"), formatCount(transfer.GapCount, "gap"))
	case adminapi.MoveAborted:
		return fmt.Sprintf("%s: %s", transfer.State, escapeText(transfer.AbortReason))
	}
	return fmt.Sprintf("%s since %s", transfer.State, formatTime(transfer.RequestedAt))
}
