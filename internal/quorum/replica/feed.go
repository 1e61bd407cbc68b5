package replica

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// feedPageRows keeps a page of the longest keys within one frame.
	feedPageRows = 3072
	// shortFeedPageRows applies on an ordinary connection, where a page must not delay other calls.
	shortFeedPageRows = 64
)

// ReadFeed returns the page that follows the request's cursor (R8). The cursor passes the rows outside the interval of
// the fenced config (R15), and those that the puller is known to hold.
func (r *Replica) ReadFeed(request *wire.FeedRequest, isBulk bool) (*wire.FeedReply, error) {
	config, err := r.resolveFence(request.Fence)
	if err != nil {
		return nil, err
	}
	reply := new(wire.FeedReply)
	if err := r.CheckCursors(append(request.Witnessed, request.Cursor)); err != nil {
		return nil, err
	}
	if request.IsCursorExchange {
		r.registry.AskWitnesses()
		reply.IsRestored = r.IsRestored(config)
		reply.Cursors, err = r.ListWitnessedCursors(config)
		return reply, err
	}
	if request.IsForSurvivor {
		r.fenceVotes(config.Version)
	}
	return reply, r.readFenced(request.ConfigVersion, func(sourceID routing.SourceID) error {
		if r.HasRowsOfEarlierEpoch() {
			return wire.NewError(wire.CodeUnavailable, "the copy of bucket %s on node %s predates a forced recovery", config.Name, r.registry.nodeID)
		}
		if r.IsBackupOfEarlierRelease() && !request.IsForSurvivor {
			return wire.NewError(wire.CodeUnavailable, "the lost copy of bucket %s on node %s predates the upgrade", config.Name, r.registry.nodeID)
		}
		reply.Cursor = wire.Cursor{SourceID: sourceID, Incarnation: r.registry.identity.Incarnation}
		summary := r.registry.store.GetSummary(sourceID)
		if len(request.Synced) > 0 { // The first is the puller's own head.
			syncedSequence := GetResumeSequence(wire.FindCursor(request.Synced, sourceID), sourceID, r.registry.identity)
			if summary.Fingerprint == request.Fingerprint {
				syncedSequence = summary.Head
			}
			r.RecordPeerSync(config, request.Synced[0], syncedSequence)
		}
		if summary.Fingerprint == request.Fingerprint {
			reply.Cursor.Sequence, reply.Cursor.Head, reply.IsEnd = summary.Head, summary.Head, true
			return nil
		}
		reply.Cursor.Sequence = GetResumeSequence(request.Cursor, sourceID, r.registry.identity)
		rowLimit := shortFeedPageRows
		if isBulk {
			rowLimit = feedPageRows
		}
		page, err := r.registry.store.ReadFeed(sourceID, reply.Cursor.Sequence, rowLimit)
		reply.Cursor.Head, reply.IsEnd, reply.Rows = page.Head, page.IsEnd, make([]wire.FeedRow, 0, len(page.Rows))
		for _, row := range page.Rows {
			isFed, err := r.isRowFed(config, sourceID, &row)
			if err != nil {
				return err
			}
			if reply.Cursor.Sequence = row.Sequence; isFed && !r.registry.origins.isCovered(row.Sequence, request.Synced) {
				reply.Rows = append(reply.Rows, wire.FeedRow{Key: row.Key, Version: row.Version, Chunk: row.Chunk, Size: row.Size})
			}
		}
		if page.IsEnd {
			reply.Cursor.Sequence = max(reply.Cursor.Sequence, page.Head)
		}
		return err
	})
}

// isRowFed reports whether the feed under config has row. A chunk does not name its key. So a split copies all that an
// upload or a download may need without an entry, and the child fetches the others together with their entries (R15).
func (r *Replica) isRowFed(config *routing.Config, sourceID routing.SourceID, row *storage.FeedRow) (bool, error) {
	if row.Key != "" || !config.IsView() {
		return row.Key == "" || config.HoldsKey(row.Key), nil
	}
	return r.registry.store.IsNeededWithoutEntry(sourceID, row.Chunk.Blob)
}

// GetResumeSequence returns the position after which cursor continues (R8). The cursor of an earlier incarnation
// resumes only if the log still holds everything that the source had when it produced the page: a rollback can undo an
// overwrite, and so move a row back behind the cursor.
func GetResumeSequence(cursor wire.Cursor, sourceID routing.SourceID, identity storage.Identity) uint64 {
	isIntact := cursor.Incarnation == identity.Incarnation || slices.ContainsFunc(identity.Lineage, func(end storage.IncarnationEnd) bool {
		return end.Incarnation == cursor.Incarnation && end.Sequence >= cursor.Head
	})
	if cursor.SourceID != sourceID || !isIntact {
		return 0
	}
	return cursor.Sequence
}

// GetCursor returns this source's position in the feed of the source peerID.
func (r *Replica) GetCursor(peerID routing.SourceID) wire.Cursor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cursors.SourceID != r.GetSourceID() {
		return wire.Cursor{}
	}
	return wire.FindCursor(r.cursors.Cursors, peerID)
}

// ListSyncedCursors returns wire.FeedRequest.Synced: this source's own head, and its last cursors of end pages. Any
// other cursor may have passed a row that an overwrite has moved ahead of it.
func (r *Replica) ListSyncedCursors() []wire.Cursor {
	sourceID := r.GetSourceID()
	synced := []wire.Cursor{{SourceID: sourceID, Incarnation: r.registry.identity.Incarnation, Sequence: r.registry.store.GetSummary(sourceID).Head}}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.cursors.SourceID == sourceID {
		synced = append(synced, r.endCursors...)
	}
	return synced
}

// recordEndCursor ignores a cursor that is not that of an end page. The caller holds the mutex.
func (r *Replica) recordEndCursor(cursor wire.Cursor) {
	if cursor.Sequence >= cursor.Head {
		others := slices.DeleteFunc(r.endCursors, func(other wire.Cursor) bool { return other.SourceID == cursor.SourceID })
		r.endCursors = slices.Insert(others[:min(len(others), routing.MaxSourceCount)], 0, cursor)
	}
}

// SetCursor stores cursor in memory. The data that it covers must be durable in this node's source under config.
func (r *Replica) SetCursor(config *routing.Config, cursor wire.Cursor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ownID := config.FindSource(r.registry.nodeID).ID
	if ownID != r.GetSourceID() {
		return
	}
	r.resetStaleCursors(ownID)
	r.recordEndCursor(cursor)
	if !slices.Contains(r.cursors.Cursors, cursor) {
		r.cursors.Cursors, r.areCursorsDirty = wire.ReplaceCursor(r.cursors.Cursors, config, cursor), true
		r.getLagTracker().advanceCursor(cursor, time.Now())
	}
}

// resetStaleCursors drops the cursors unless they are those of the source ownID. The caller holds the mutex.
func (r *Replica) resetStaleCursors(ownID routing.SourceID) {
	if r.cursors.SourceID != ownID {
		r.cursors, r.endCursors = cursorRecord{SourceID: ownID, DamageCount: r.registry.identity.DamageCount}, nil
	}
}

func (r *Replica) loadCursors(value []byte) error {
	var record cursorRecord
	_, err := record.UnmarshalMsg(value)
	if r != nil && record.DamageCount == r.registry.identity.DamageCount { // Untraced damage voids every cursor.
		r.cursors = record
		for _, cursor := range record.Cursors {
			r.recordEndCursor(cursor)
		}
	}
	return err
}

// SaveCursors persists the cursors that have changed. A cursor that is lost in a crash costs only a repeated scan.
func (r *Registry) SaveCursors() error {
	type record struct {
		key   string
		value []byte
	}
	var records []record
	for _, replica := range r.ListReplicas() {
		replica.mutex.Lock()
		if replica.areCursorsDirty {
			records = append(records, record{cursorPrefix + replica.partitionID.String(), wire.Encode(&replica.cursors)})
		}
		replica.areCursorsDirty = false
		replica.mutex.Unlock()
	}
	for batch := range slices.Chunk(records, installBatchSize) {
		err := r.store.Update(func(transaction *storage.Transaction) error {
			for _, record := range batch {
				transaction.PutRecord(record.key, record.value)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
