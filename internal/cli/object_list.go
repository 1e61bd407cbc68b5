package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// listPageSize keeps a page of the longest keys within one frame.
const listPageSize = 2000

func newListCommand() *cobra.Command {
	var delimiter, sourceNodeID string
	var isLong, includesVersions bool
	cmd := newObjectCommand("ls BUCKET[/PREFIX]", "List the keys that start with a prefix", func(cmd *cobra.Command, session *objectSession, _ []string) error {
		return runUntilCancelled(cmd.Context(), func() error {
			printer := listPrinter{output: bufio.NewWriter(cmd.OutOrStdout()), isJSON: isJSON(cmd), isLong: isLong}
			var err error
			if cmd.Flags().Changed("source") {
				err = session.admin.ListCopies(cmd.Context(), session.bucket, routing.NodeID(sourceNodeID), session.key, printer.printItem)
			} else if includesVersions {
				err = listVersions(cmd.Context(), session, delimiter, printer.printItem)
			} else {
				err = listObjects(cmd.Context(), session, delimiter, printer.printItem)
			}
			if err == nil {
				printer.printEnd()
			}
			return errors.Join(err, printer.output.Flush())
		})
	})
	cmd.Flags().StringVar(&delimiter, "delimiter", "", "group the keys that have this `text` after the prefix, as / does for directories")
	cmd.Flags().StringVar(&sourceNodeID, "source", "", "list only the copies on this `NODE_ID`, without a quorum")
	cmd.Flags().BoolVarP(&isLong, "long", "l", false, "also print the time, the size and the ETag")
	cmd.Flags().BoolVar(&includesVersions, "versions", false, "list every version and delete marker, from the newest of each key, with its time, size and ID")
	addSecretFileFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("versions", "source")
	cmd.MarkFlagsMutuallyExclusive("delimiter", "source")
	return cmd
}

func listObjects(ctx context.Context, session *objectSession, delimiter string, visit func(*wire.ListItem) error) error {
	for options := (dispatch.ListOptions{Prefix: session.key, Delimiter: delimiter, Limit: listPageSize}); ; {
		page, err := session.List(ctx, session.bucket, options)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			if err := visit(&item); err != nil {
				return err
			}
			options.StartAfter = item.Key
		}
		if !page.IsTruncated {
			return nil
		}
	}
}

func listVersions(ctx context.Context, session *objectSession, delimiter string, visit func(*wire.ListItem) error) error {
	for item, err := range session.IterateVersions(ctx, session.bucket, dispatch.ListOptions{Prefix: session.key, Delimiter: delimiter, Limit: listPageSize}) {
		if err == nil {
			err = visit(&item)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listPrinter writes a listing as it arrives, so that memory does not grow with the bucket. If the listing fails, the
// JSON array stays unclosed and cannot be mistaken for a complete one.
type listPrinter struct {
	output         *bufio.Writer
	isJSON, isLong bool
	itemCount      int
}

func (p *listPrinter) printEnd() {
	switch {
	case p.isJSON && p.itemCount == 0:
		fmt.Fprintln(p.output, "[]")
	case p.isJSON:
		fmt.Fprintln(p.output, "\n]")
	}
}

func (p *listPrinter) printItem(item *wire.ListItem) (err error) {
	p.itemCount++
	switch {
	case p.isJSON:
		separator := ","
		if p.itemCount == 1 {
			separator = "["
		}
		var encoded []byte
		if encoded, err = json.Marshal(describeItem(item)); err == nil {
			_, err = fmt.Fprintf(p.output, "%s\n  %s", separator, encoded)
		}
	case item.IsVersion():
		info, size := describeItem(item), strconv.FormatInt(item.Size, 10)
		if info.IsMarker {
			size = "delete-marker"
		}
		_, err = fmt.Fprintf(p.output, "%-20s  %13s  %-40s  %s\n", formatTime(info.ModifiedAt), size, info.VersionID, escapeText(info.Key))
	case p.isLong:
		info := describeItem(item)
		_, err = fmt.Fprintf(p.output, "%-20s  %13d  %-32s  %s\n", formatTime(info.ModifiedAt), info.Size, cmp.Or(info.ETag, "-"), escapeText(info.Key))
	default:
		_, err = fmt.Fprintln(p.output, escapeText(item.Key))
	}
	return err
}

func describeItem(item *wire.ListItem) objectInfo {
	if item.IsPrefix {
		return objectInfo{Key: item.Key, IsPrefix: true}
	}
	info := objectInfo{Key: item.Key, Size: item.Size, ETag: object.FormatETag(item.MD5, item.PartCount), Version: item.Version.String(),
		ModifiedAt: adminapi.DecodeTime(item.ModifiedAt)}
	if state := item.VersionState; state != nil {
		info.Version, info.VersionID, info.ModifiedAt = state.ID.String(), state.FormatID(item.Key), adminapi.DecodeTime(state.CreatedAt)
		if info.IsLatest, info.IsMarker = item.IsLatest, state.IsMarker; info.IsMarker {
			info.ETag = ""
		}
	}
	return info
}
