package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// listPageSize keeps a page of the longest keys within one frame.
const listPageSize = 2000

// pageReader returns the page of a listing that follows startAfter.
type pageReader func(startAfter string) (*wire.ListReply, error)

func newListCommand() *cobra.Command {
	var delimiter, sourceNodeID string
	var isLong bool
	cmd := newObjectCommand("ls BUCKET[/PREFIX]", "List the keys that start with a prefix", func(cmd *cobra.Command, session *objectSession, _ []string) error {
		readPage := func(startAfter string) (*wire.ListReply, error) {
			return session.List(cmd.Context(), session.bucket,
				dispatch.ListOptions{Prefix: session.key, Delimiter: delimiter, StartAfter: startAfter, Limit: listPageSize})
		}
		if cmd.Flags().Changed("source") {
			var err error
			if readPage, err = openCopy(cmd.Context(), session, routing.NodeID(sourceNodeID)); err != nil {
				return err
			}
		}
		printer := listPrinter{output: bufio.NewWriter(cmd.OutOrStdout()), isJSON: isJSON(cmd), isLong: isLong}
		return errors.Join(printer.printPages(readPage), printer.output.Flush())
	})
	cmd.Flags().StringVar(&delimiter, "delimiter", "", "group the keys that have this `text` after the prefix, as / does for directories")
	cmd.Flags().StringVar(&sourceNodeID, "source", "", "list only the copy on this `NODE_ID`, without a quorum")
	cmd.Flags().BoolVarP(&isLong, "long", "l", false, "also print the time, the size and the ETag")
	cmd.MarkFlagsMutuallyExclusive("delimiter", "source")
	return cmd
}

// openCopy returns a reader of the copy on nodeID, which must be a source in the bucket's newest config.
func openCopy(ctx context.Context, session *objectSession, nodeID routing.NodeID) (pageReader, error) {
	bucket, err := session.admin.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: session.bucket})
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(bucket.Sources, func(source adminapi.Source) bool { return source.NodeID == nodeID })
	if index < 0 {
		return nil, fmt.Errorf("node %q is not a source of the bucket, whose sources are %s", nodeID, describeSources(bucket.Sources))
	}
	return func(startAfter string) (*wire.ListReply, error) {
		ctx, cancel := context.WithTimeout(ctx, session.timeout)
		defer cancel()
		reply, err := dispatch.Inspect(ctx, session.transport, bucket.Sources[index].Address,
			wire.InspectRequest{PartitionID: bucket.PartitionID, Prefix: session.key, StartAfter: startAfter, Limit: listPageSize})
		if err != nil {
			return nil, err
		}
		if !reply.HasData {
			return nil, fmt.Errorf("node %s has discarded its copy", nodeID)
		}
		page := &wire.ListReply{IsTruncated: reply.IsTruncated}
		for _, row := range reply.Rows {
			page.Items = append(page.Items, row.ListItem)
		}
		return page, nil
	}, nil
}

// listPrinter writes a listing as it arrives, so that memory does not grow with the bucket. If the listing fails, the
// JSON array stays unclosed and cannot be mistaken for a complete one.
type listPrinter struct {
	output         *bufio.Writer
	isJSON, isLong bool
	itemCount      int
}

func (p *listPrinter) printPages(readPage pageReader) error {
	for startAfter, isTruncated := "", true; isTruncated; {
		page, err := readPage(startAfter)
		if err != nil {
			return err
		}
		for _, item := range page.Items {
			if err := p.printItem(&item); err != nil {
				return err
			}
			startAfter = item.Key
		}
		isTruncated = page.IsTruncated
	}
	switch {
	case p.isJSON && p.itemCount == 0:
		fmt.Fprintln(p.output, "[]")
	case p.isJSON:
		fmt.Fprintln(p.output, "\n]")
	}
	return nil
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
	return objectInfo{Key: item.Key, Size: item.Size, ETag: object.FormatETag(item.MD5, item.PartCount), Version: item.Version.String(),
		ModifiedAt: adminapi.DecodeTime(item.ModifiedAt)}
}
