package coordinator

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// addUnsyncedTombstones adds to each voter's page its tombstones that another voter may lack. A listing that omits their
// keys must first make them durable on a quorum, as a read does (R4). It returns the voters that may lack more than one reply holds.
func (c *Coordinator) addUnsyncedTombstones(ctx context.Context, config *routing.Config, scan wire.ScanRequest,
	replies *peer.Replies[wire.ScanReply]) (routing.Set, error) {
	group, ctx := errgroup.WithContext(ctx)
	var outdatedVoters atomic.Uint32
	var tombstonePages [routing.MaxSourceCount]*wire.ScanReply
	for index := range replies.Voters.All() {
		page, request := replies.Messages[index], scan
		request.DeletedKeys = nil
		var laggingVoters routing.Set
		if request.TombstonesAfter, laggingVoters = selectLaggingCursors(config, replies, index); laggingVoters == 0 {
			continue
		}
		if page.IsTruncated {
			request.LastKey = page.Rows[len(page.Rows)-1].Key
		}
		group.Go(func() error {
			tombstones, _, err := peer.Call[wire.ScanReply](ctx, c.Caller, index, peer.Request{Config: config, Method: wire.MethodScan, Message: &request})
			if err != nil {
				return err
			}
			if tombstones.IsTruncated {
				outdatedVoters.Or(uint32(laggingVoters))
			}
			tombstonePages[index] = tombstones
			return nil
		})
	}
	err := group.Wait()
	for index, tombstones := range tombstonePages { // selectLaggingCursors needs all pages unchanged.
		if tombstones != nil {
			insertTombstones(replies.Messages[index], tombstones, &wire.ListRequest{Prefix: scan.Prefix, Delimiter: scan.Delimiter})
		}
	}
	return routing.Set(outdatedVoters.Load()), err
}

// selectLaggingCursors returns the voters that may lack some entries of the source at index, and their cursors on it.
func selectLaggingCursors(config *routing.Config, replies *peer.Replies[wire.ScanReply], index int) (cursors []wire.Cursor, voters routing.Set) {
	page, sourceID := replies.Messages[index], config.Sources[index].ID
	head := wire.FindCursor(page.Synced, sourceID)
	for otherIndex := range replies.Voters.All() {
		other := replies.Messages[otherIndex]
		cursor := wire.FindCursor(other.Synced, sourceID)
		// A tombstone that a quorum has stored is needed only to resolve a key that the other voter lists, which would cost a read.
		if (cursor.Incarnation != head.Incarnation || cursor.Sequence < page.QuorumSequence) && page.QuorumSequence > 0 && !hasFurtherKeys(other, page) {
			cursor = wire.Cursor{SourceID: sourceID, Incarnation: head.Incarnation, Sequence: page.QuorumSequence}
		}
		if other.Fingerprint != page.Fingerprint && (cursor.Incarnation != head.Incarnation || cursor.Sequence < head.Sequence) {
			cursors, voters = append(cursors, cursor), voters|routing.NewSet(otherIndex)
		}
	}
	return cursors, voters
}

// hasFurtherKeys reports whether other lists a key within the range of page that page does not list.
func hasFurtherKeys(other, page *wire.ScanReply) bool {
	rows := page.Rows
	for index := range other.Rows {
		key := other.Rows[index].Key
		for len(rows) > 0 && rows[0].Key < key {
			rows = rows[1:]
		}
		if len(rows) == 0 {
			return !page.IsTruncated
		} else if rows[0].Key != key {
			return true
		}
	}
	return false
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
