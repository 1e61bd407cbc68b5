package cli

import (
	"fmt"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// waitReporter shows work that the cluster does by itself: a bar on a terminal, and a line each time the reason for a
// wait changes, so that a log also shows why nothing advances.
type waitReporter struct {
	cmd        *cobra.Command
	bar        *progressbar.ProgressBar
	lastReason string
}

const waitReporterSteps = 1000

func newWaitReporter(cmd *cobra.Command) *waitReporter {
	bar := progressbar.NewOptions(waitReporterSteps, append(getBarOptions(cmd), progressbar.OptionSetPredictTime(false))...)
	return &waitReporter{cmd: cmd, bar: bar}
}

func (r *waitReporter) showProgress(fraction float64, description, waitReason string) {
	if waitReason != "" && waitReason != r.lastReason {
		_ = r.bar.Clear()
		printNote(r.cmd, "waiting: %s", waitReason)
		r.lastReason = waitReason
	}
	// A full bar would count as finished and ignore later updates. Drawing errors do not concern the work.
	_ = r.bar.Set(min(max(int(fraction*waitReporterSteps), 0), waitReporterSteps-1))
	r.bar.Describe(escapeMessage(description))
}

func (r *waitReporter) updateWork(progress *adminapi.WorkProgress) {
	r.showProgress(1-progress.GetRemainingShare(), describeWork(progress), progress.WaitReason)
}

// close removes the bar.
func (r *waitReporter) close() { _ = r.bar.Finish() }

// finishWait removes the bar and returns err, with a reminder if the user interrupted the wait.
func (r *waitReporter) finishWait(err error, cancelCommand string) error {
	r.close()
	if err != nil && r.cmd.Context().Err() != nil {
		return fmt.Errorf("interrupted; the cluster goes on by itself. Run the same command to wait again, or `%s` to stop it", cancelCommand)
	}
	return err
}

func describeWork(progress *adminapi.WorkProgress) string {
	description := fmt.Sprintf("%d of %d moves done, %d running, %s to go", progress.TotalCount-progress.RemainingCount,
		progress.TotalCount, progress.MovingCount, formatBytes(progress.RemainingBytes))
	if progress.SecondsLeft > 0 {
		description += fmt.Sprintf(", about %s left", time.Duration(progress.SecondsLeft+1)*time.Second)
	}
	return description
}

// newProgressBar returns a bar on standard error, which is invisible unless that is a terminal. total is -1 if unknown.
func newProgressBar(cmd *cobra.Command, total int64, description string, isBytes bool) *progressbar.ProgressBar {
	if total == 0 {
		total = -1 // The library rejects every update of a bar whose maximum is 0.
	}
	return progressbar.NewOptions64(total, append(getBarOptions(cmd), progressbar.OptionSetDescription(description),
		progressbar.OptionShowBytes(isBytes), progressbar.OptionUseIECUnits(true), progressbar.OptionShowCount())...)
}

func getBarOptions(cmd *cobra.Command) []progressbar.Option {
	return []progressbar.Option{
		progressbar.OptionSetWriter(cmd.ErrOrStderr()),
		progressbar.OptionSetVisibility(isTerminal(cmd.ErrOrStderr())),
		progressbar.OptionSetWidth(20),
		progressbar.OptionThrottle(100 * time.Millisecond),
		progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionClearOnFinish(),
	}
}

// progressWriter advances a bar by the bytes written to it. Unlike the bar itself it never fails, as when a file grows
// beyond the bar's total.
type progressWriter struct{ bar *progressbar.ProgressBar }

func (w progressWriter) Write(data []byte) (int, error) {
	_ = w.bar.Add(len(data))
	return len(data), nil
}
