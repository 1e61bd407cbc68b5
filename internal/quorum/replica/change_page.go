package replica

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// Each list of a page has up to maxChangeBytes, of which a row takes its key and changeRowOverheadBytes.
	maxChangeBytes         = 256 << 10
	changeRowOverheadBytes = 128
	// A page ends after maxChangeScanCount reads of changeScanRows feed rows, however few it has selected.
	changeScanRows     = 2048
	maxChangeScanCount = 32
)

// changeSignal wakes the watchers of one replica. Without a watcher, a change costs one atomic addition and one load.
type changeSignal struct {
	count atomic.Uint64
	next  atomic.Pointer[nextChange]
}

type nextChange struct {
	ctx    context.Context
	cancel context.CancelFunc
}

func (s *changeSignal) recordChange() {
	s.count.Add(1)
	if next := s.next.Load(); next != nil && s.next.CompareAndSwap(next, nil) {
		go next.cancel() // The group commit must not spend time on each watcher.
	}
}

// SubscribeToChange returns a context that ends at the next change of the replica's content or config, and
// the wire.ChangePage.ChangeCount that this change will raise.
func (r *Replica) SubscribeToChange() (changed context.Context, changeCount uint64) {
	for {
		if next := r.changes.next.Load(); next != nil {
			return next.ctx, r.changes.count.Load()
		}
		ctx, cancel := context.WithCancel(context.Background())
		r.changes.next.CompareAndSwap(nil, &nextChange{ctx, cancel})
	}
}

// ReadChangePage is a source's part in the first step of a watch's round (R20). The positions come from a client, so
// unlike ReadFeed it takes them as no evidence of a restore.
func (r *Replica) ReadChangePage(config *routing.Config, request *wire.ChangePageRequest) (*wire.ChangePage, error) {
	page := &wire.ChangePage{ChangeCount: r.changes.count.Load()}
	return page, r.readFenced(config.Version, func(sourceID routing.SourceID) error {
		head, position := r.registry.store.GetSummary(sourceID).Head, wire.FindCursor(request.Positions, sourceID)
		if position.Head <= head {
			page.StartSequence = GetResumeSequence(position, sourceID, r.registry.identity)
		}
		page.Cursor = wire.Cursor{SourceID: sourceID, Incarnation: r.registry.identity.Incarnation, Sequence: page.StartSequence, Head: head}
		if page.Synced = r.ListSyncedCursors()[1:]; request.IsHeadOnly || !r.registry.IsVoter(config) {
			return nil
		}
		// A value leaves the accepted ones only after its entry has entered the feed, so this order misses none.
		page.Accepted, page.HasAllAccepted = r.listAcceptedChanges(sourceID, request)
		isEnd, err := r.appendChangeRows(page, request)
		page.IsComplete = page.HasAllAccepted && isEnd
		return err
	})
}

func isWatchedKey(request *wire.ChangePageRequest, key string) bool {
	isSelected := key != "" && (!object.IsHiddenKey(key) || request.IncludesArchive && object.IsArchiveKey(key))
	if request.IsForUploads {
		isSelected = object.IsUploadKey(key)
	}
	return isSelected && strings.HasPrefix(key, request.Prefix) && request.Interval.ContainsKey(key)
}

func (r *Replica) listAcceptedChanges(sourceID routing.SourceID, request *wire.ChangePageRequest) (changes []wire.ChangeRow, isComplete bool) {
	byteCount := 0
	for _, value := range r.registry.store.ListAccepted(sourceID) {
		if isWatchedKey(request, value.Key) {
			if byteCount += len(value.Key) + changeRowOverheadBytes; byteCount > maxChangeBytes {
				return changes, false
			}
			changes = append(changes, wire.ChangeRow{Key: value.Key, Version: value.Base.GetSuccessor()})
		}
	}
	return changes, true
}

// appendChangeRows advances page.Cursor. It omits the rows that were imported from behind another end-page position.
func (r *Replica) appendChangeRows(page *wire.ChangePage, request *wire.ChangePageRequest) (isEnd bool, err error) {
	endPositions := slices.DeleteFunc(slices.Clone(request.Positions), func(position wire.Cursor) bool { return position.Sequence < position.Head })
	cursor, byteCount := &page.Cursor, 0
	for range maxChangeScanCount {
		feed, err := r.registry.store.ReadFeed(cursor.SourceID, cursor.Sequence, changeScanRows)
		if err != nil {
			return false, err
		}
		cursor.Head = feed.Head
		for _, row := range feed.Rows {
			if isWatchedKey(request, row.Key) && !r.registry.origins.isCovered(row.Sequence, endPositions) {
				if byteCount += len(row.Key) + changeRowOverheadBytes; byteCount > maxChangeBytes {
					return false, nil
				}
				page.Rows = append(page.Rows, wire.ChangeRow{Key: row.Key, Version: row.Version, Sequence: row.Sequence})
			}
			cursor.Sequence = row.Sequence
		}
		if feed.IsEnd {
			cursor.Sequence = feed.Head
			return true, nil
		}
	}
	return false, nil
}

// ReadKeyStates is a source's part in the second step of a watch's round (R20).
func (r *Replica) ReadKeyStates(request *wire.FetchRequest) (*wire.KeyStatesReply, error) {
	reply := &wire.KeyStatesReply{States: make([]wire.KeyState, len(request.Keys))}
	return reply, r.readFenced(request.ConfigVersion, func(sourceID routing.SourceID) error {
		for index, key := range request.Keys {
			stored, err := r.registry.store.GetEntry(sourceID, key)
			if err != nil {
				return err
			}
			stored.Key = ""
			reply.States[index] = wire.KeyState{Change: wire.NewChange(&stored.Entry), Sequence: stored.Sequence}
		}
		return nil
	})
}
