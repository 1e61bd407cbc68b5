package coordinator

import (
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// addUnsyncedTombstones adds to each voter's page its tombstones that another voter may lack. A listing that omits their
// keys must first make them durable on a quorum, as a read does (R4).
func (c *Coordinator) addUnsyncedTombstones(ctx context.Context, config *routing.Config, scan wire.ScanRequest, replies *peer.Replies[wire.ScanReply]) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := range replies.Voters.All() {
		page, request := replies.Messages[index], scan
		if request.TombstonesAfter = selectLaggingCursors(config, replies, index); len(request.TombstonesAfter) == 0 {
			continue
		}
		if page.IsTruncated {
			request.LastKey = page.Rows[len(page.Rows)-1].Key
		}
		group.Go(func() error {
			tombstones, _, err := peer.Call[wire.ScanReply](ctx, c.Caller, index, peer.Request{Config: config, Method: wire.MethodScan, Message: &request})
			if err == nil {
				insertTombstones(page, tombstones, &wire.ListRequest{Prefix: scan.Prefix, Delimiter: scan.Delimiter})
			}
			return err
		})
	}
	return group.Wait()
}

// selectLaggingCursors returns the cursors on the source at index of the voters that may lack some of its entries.
func selectLaggingCursors(config *routing.Config, replies *peer.Replies[wire.ScanReply], index int) (lagging []wire.Cursor) {
	page, sourceID := replies.Messages[index], config.Sources[index].ID
	head := wire.FindCursor(page.Synced, sourceID)
	for otherIndex := range replies.Voters.All() {
		other := replies.Messages[otherIndex]
		cursor := wire.FindCursor(other.Synced, sourceID)
		if other.Fingerprint != page.Fingerprint && (cursor.Incarnation != head.Incarnation || cursor.Sequence < head.Sequence) {
			lagging = append(lagging, cursor)
		}
	}
	return lagging
}

// insertTombstones merges the rows of tombstones into page. Like a scan, it keeps no row of a common prefix of request
// after the first live one.
func insertTombstones(page, tombstones *wire.ScanReply, request *wire.ListRequest) {
	if len(tombstones.Rows) == 0 {
		return
	}
	rows, position := slices.Concat(page.Rows, tombstones.Rows), ""
	slices.SortStableFunc(rows, func(a, b wire.Row) int { return strings.Compare(a.Key, b.Key) })
	page.Rows, page.IsTruncated = rows[:0], page.IsTruncated || tombstones.IsTruncated
	for _, row := range rows {
		if row.Key <= position || tombstones.IsTruncated && row.Key > tombstones.Rows[len(tombstones.Rows)-1].Key {
			continue
		}
		page.Rows, position = append(page.Rows, row), row.Key
		if prefix, isGrouped := request.GetCommonPrefix(row.Key); isGrouped && !row.IsTombstone {
			position = prefix + wire.AfterPrefix
		}
	}
}
