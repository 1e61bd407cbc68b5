package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/restore"
)

func newRestoreCommand() *cobra.Command {
	var at string
	var isDryRun bool
	var resumeID uint64
	cmd := newObjectCommand("restore BUCKET[/PREFIX]", "Make the versions of an earlier time current again", func(cmd *cobra.Command, session *objectSession, _ []string) (err error) {
		job := &restore.Restore{Dispatcher: session.Dispatcher, Bucket: session.bucket, Prefix: session.key, StateVersion: resumeID}
		if job.At, err = parsePastTime(at, time.Now()); err != nil {
			return fmt.Errorf("--at %q: %w", at, err)
		} else if _, isAbsolute := parseAbsoluteTime(at, time.Local); resumeID != 0 && !isAbsolute {
			return fmt.Errorf("--resume needs the date and time that the restore has printed, not --at %q", at)
		} else if err := job.Check(cmd.Context()); err != nil {
			return err
		} else if isDryRun {
			return runUntilCancelled(cmd.Context(), func() error { return printRestorePlan(cmd, job) })
		}
		if err := job.Start(cmd.Context(), session.admin); err != nil {
			return err
		}
		return runRestore(cmd, job)
	})
	cmd.Flags().StringVar(&at, "at", "", "the `time` to return to, such as 14:05, -90m or 2027-01-31T14:05:00Z")
	cmd.Flags().BoolVar(&isDryRun, "dry-run", false, "print what would change, and change nothing")
	cmd.Flags().Uint64Var(&resumeID, "resume", 0, "continue the interrupted restore with this `ID`")
	requireFlag(cmd, "at")
	return cmd
}

// parsePastTime reads a date and time, the last occurrence of a time of day, or a negative duration from now.
func parsePastTime(text string, now time.Time) (time.Time, error) {
	text = strings.TrimSpace(text)
	if offset, err := time.ParseDuration(text); err == nil && offset < 0 {
		return now.Add(offset), nil
	} else if instant, isValid := parseAbsoluteTime(text, now.Location()); isValid {
		return instant, nil
	} else if timeOfDay, isValid := parseTimeOfDay(text); isValid {
		return findNextOccurrence(timeOfDay, now).AddDate(0, 0, -1), nil
	}
	return time.Time{}, errors.New("expected a time of day (14:05), a negative duration (-90m), a local time (2027-01-31T14:05) " +
		"or an RFC 3339 time (2027-01-31T14:05:00Z)")
}

// printRestorePlan prints one line for each key that would change, and then the counts.
func printRestorePlan(cmd *cobra.Command, job *restore.Restore) error {
	output := bufio.NewWriter(cmd.OutOrStdout())
	encoder, isJSON := json.NewEncoder(output), isJSON(cmd)
	counts, err := job.Plan(cmd.Context(), func(step restore.Step, _ restore.Counts) (err error) {
		switch {
		case step.Action == restore.ActionKeep:
		case isJSON:
			err = encoder.Encode(step)
		default:
			_, err = fmt.Fprintf(output, "%s\t%s\n", step.Action, escapeText(step.Key))
		}
		return err
	})
	if err = errors.Join(err, output.Flush()); err == nil {
		printNote(cmd, "would restore %d keys to %s, delete %d, keep %d and skip %d", counts.RestoredCount, formatTime(job.At), counts.DeletedCount, counts.KeptCount, counts.SkippedCount)
	}
	return err
}

func runRestore(cmd *cobra.Command, job *restore.Restore) error {
	resumeFlags := fmt.Sprintf("--at %s --resume %d", job.At.UTC().Format(time.RFC3339Nano), job.StateVersion)
	printNote(cmd, "if this restore is interrupted, run it again with %s", resumeFlags)
	bar := newProgressBar(cmd, -1, "restoring", false)
	ctx, cancel := context.WithCancel(cmd.Context())
	var counting sync.WaitGroup
	if isTerminal(cmd.ErrOrStderr()) { // A listing overtakes the restore, and gives the bar its total.
		counting.Go(func() {
			if counts, err := job.Plan(ctx, func(restore.Step, restore.Counts) error { return nil }); err == nil {
				bar.ChangeMax64(counts.CountKeys() + 1)
			}
		})
	}
	counts, err := job.Run(ctx, func(restore.Counts) { _ = bar.Add(1) }) // Drawing errors do not concern the work.
	cancel()
	counting.Wait()
	if _ = bar.Finish(); err != nil {
		return fmt.Errorf("%w; %d keys are done; continue with %s", err, counts.CountKeys(), resumeFlags)
	}
	return printConfirmation(cmd, counts, "restored %d keys to %s, deleted %d, kept %d, and skipped %d that were written meanwhile",
		counts.RestoredCount, formatTime(job.At), counts.DeletedCount, counts.KeptCount, counts.SkippedCount)
}
