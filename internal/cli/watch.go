package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// retryNoteInterval spaces the notes of a watch that cannot reach its bucket.
const retryNoteInterval = 10 * time.Second

var errCaughtUp = errors.New("the watch has caught up")

// eventInfo is the JSON form of a change. The object is absent from a reset, and from the record of a cursor.
type eventInfo struct {
	Type string `json:"type"`
	*objectInfo
	Cursor string `json:"cursor,omitempty"`
}

func newWatchCommand() *cobra.Command {
	var options watch.Options
	var cursorPath string
	var shouldExit bool
	cmd := newObjectCommand("watch BUCKET[/PREFIX]", "Print the puts and deletes of keys as they happen", func(cmd *cobra.Command, session *objectSession, _ []string) error {
		if flags := cmd.Flags(); flags.Changed("cursor") && options.Cursor == "" && !options.IsFromBeginning {
			return errors.New("--cursor is empty; omit it to begin now, or add --from-beginning")
		} else if flags.Changed("cursor-file") && cursorPath == "" {
			return errors.New("--cursor-file is empty, expected a path")
		} else if cursorPath != "" {
			saved, err := os.ReadFile(cursorPath)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			options.Cursor = strings.TrimSpace(string(saved))
		}
		retryNotes, output := &rate.Sometimes{Interval: retryNoteInterval}, bufio.NewWriter(cmd.OutOrStdout())
		options.Bucket, options.Prefix = session.bucket, session.key
		options.OnRetry = func(err error) { retryNotes.Do(func() { printNote(cmd, "retrying: %s", escapeMessage(err.Error())) }) }
		err := runUntilCancelled(cmd.Context(), func() error {
			return watch.Run(cmd.Context(), session, options, func(batch watch.Batch) error {
				if err := printBatch(output, batch, isJSON(cmd)); err != nil {
					return err
				}
				if cursorPath != "" {
					if err := renameio.WriteFile(cursorPath, []byte(batch.Cursor+"\n"), 0o666, renameio.WithTempDir(filepath.Dir(cursorPath))); err != nil {
						return fmt.Errorf("save the cursor: %w", err)
					}
				}
				if shouldExit && !batch.CaughtUpAt.IsZero() {
					return errCaughtUp
				}
				return nil
			})
		})
		if errors.Is(err, errCaughtUp) || cmd.Context().Err() != nil && !shouldExit {
			return nil
		}
		return err
	})
	cmd.Flags().StringVar(&options.Cursor, "cursor", "", "resume after this `cursor`, which --json prints")
	cmd.Flags().StringVar(&cursorPath, "cursor-file", "", "resume from this `file` if it exists, and save the cursor in it after printing")
	cmd.Flags().BoolVar(&options.IsFromBeginning, "from-beginning", false, "without a cursor, first print the last change of every key")
	cmd.Flags().BoolVar(&shouldExit, "until-caught-up", false, "exit once every write from before the command has been printed")
	cmd.MarkFlagsMutuallyExclusive("cursor", "cursor-file")
	return cmd
}

// printBatch leaves errors to Flush, which returns the first.
func printBatch(output *bufio.Writer, batch watch.Batch, isJSON bool) error {
	encoder := json.NewEncoder(output)
	for _, change := range batch.Changes {
		info := describeItem(&change.ListItem)
		event := eventInfo{Type: change.Kind.String(), objectInfo: &info}
		if change.Kind != wire.ChangePut {
			info.ETag = ""
		}
		if change.Kind == wire.ChangeReset {
			event.objectInfo = nil
		}
		switch {
		case isJSON:
			_ = encoder.Encode(event)
		case event.objectInfo == nil:
			fmt.Fprintln(output, event.Type)
		default:
			fmt.Fprintf(output, "%s\t%s\n", event.Type, escapeText(info.Key))
		}
	}
	if isJSON {
		_ = encoder.Encode(eventInfo{Type: "cursor", Cursor: batch.Cursor})
	}
	return output.Flush()
}
