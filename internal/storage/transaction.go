package storage

import (
	"bytes"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Transaction is the argument of an Update function. It is valid only until that function returns.
type Transaction struct {
	store *Store
	group *group
	// isBulk keeps the written rows out of the entry cache, unless their keys are in it.
	isBulk bool
	// err is the first failure in the middle of a change. It aborts the transaction even if the function ignores it.
	err error
	// minimumClass is the last argument of AllowClass, and startBytes the charge of the group before the transaction.
	minimumClass WriteClass
	startBytes   int64
	// hasReservation is set while the operations belong to a key for which space is reserved.
	hasReservation bool
	// recentState is the state of recentSource, which each operation reads several times.
	recentSource routing.SourceID
	recentState  sourceState
	// undoCallbacks are the arguments of OnRollback, oldest first.
	undoCallbacks []func()
}

// MissingChunksError lists the chunks of an entry that its source does not hold undamaged.
type MissingChunksError struct{ Chunks []object.ChunkID }

func (e *MissingChunksError) Error() string {
	return fmt.Sprintf("%d chunks of the entry are missing: %v", len(e.Chunks), e.Chunks[:min(len(e.Chunks), 3)])
}

// OnCommit registers a function that runs in log order, after this and all earlier Updates are visible and before
// Update returns. It does not run if the transaction fails. It must not block or call Update.
func (t *Transaction) OnCommit(callback func()) {
	t.group.callbacks = append(t.group.callbacks, callback)
}

// OnRollback registers a function that runs under the append lock if the transaction fails, after those registered
// later. A transaction that changes memory outside the store must undo that change here.
func (t *Transaction) OnRollback(undo func()) { t.undoCallbacks = append(t.undoCallbacks, undo) }

// GetEntry returns the entry of key, whose Version is zero if there is none.
func (t *Transaction) GetEntry(source routing.SourceID, key string) (Stored, error) {
	state := t.getSourceState(source)
	row, err := t.getEntryRow(entryName{source, state.keyspace, key})
	if err != nil {
		return Stored{}, err
	}
	return buildStored(row, key, &state, t.getValue)
}

// PutEntry stores entry and its inline body under a new feed row, if the key holds a lower version or a damaged copy of
// the same one. It returns a *MissingChunksError, and changes nothing, unless source holds every chunk of the entry.
// It returns CodeDiskFull, and changes nothing, if the entry's WriteClass has no space. A stored entry removes the
// accepted values of its key whose bases are below it. The entry of an accepted value may omit its body; see ErrBodyRequired.
func (t *Transaction) PutEntry(source routing.SourceID, entry *object.Entry, body []byte) (isApplied bool, err error) {
	state := t.getSourceState(source)
	previous, err := t.getEntryRow(entryName{source, state.keyspace, entry.Key})
	order := entry.Version.Compare(previous.Entry.Version)
	if err != nil || order < 0 {
		return false, err
	}
	if err := t.checkChunks(state.keyspace, entry); err != nil {
		return false, err
	}
	if order == 0 && previous.exists() && !previous.IsDamaged {
		return false, nil
	}
	switch {
	case entry.Key == "" || entry.Version.IsZero():
		return false, fmt.Errorf("entry has key %q and version %v; neither may be empty", entry.Key, entry.Version)
	case len(body) > object.MaxInlineSize:
		return false, fmt.Errorf("inline body of %q has %d bytes; the limit is %d", entry.Key, len(body), object.MaxInlineSize)
	}
	o, values := &operation{Kind: kindEntry, Source: source, Entry: *entry}, t.GetAccepted(source, entry.Key)
	if shared := t.findSharedValue(o, values); shared != nil {
		isApplied, err = t.putSharingRow(o, previous, shared)
	} else if body != nil || o.getBodySize() == 0 {
		isApplied, err = t.putRow(o, body, previous, state.keyspace)
	} else {
		err = ErrBodyRequired
	}
	if err != nil {
		return false, err
	}
	t.removeSuperseded(o, values)
	return isApplied && t.err == nil, t.err
}

// PutChunk stores a chunk under a new feed row, unless source holds it undamaged. checksum is the CRC32C of body.
func (t *Transaction) PutChunk(source routing.SourceID, id object.ChunkID, checksum uint32, body []byte) (isApplied bool, err error) {
	return t.ImportChunk(source, id, checksum, body, nil, 0)
}

// ImportChunk is PutChunk for a chunk from another node. lifetime is the result of GetBlobLifetime there.
// computed may be nil; see object.ResolveChecksums.
func (t *Transaction) ImportChunk(source routing.SourceID, id object.ChunkID, checksum uint32, body []byte, computed *object.BlockChecksums,
	lifetime time.Duration) (isApplied bool, err error) {
	if len(body) == 0 || len(body) > object.ChunkSize {
		return false, fmt.Errorf("chunk %v has %d bytes, expected 1 to %d", id, len(body), object.ChunkSize)
	}
	keyspace := t.getSourceState(source).keyspace
	previous, err := t.getOperation(buildChunkKey(keyspace, id))
	if err != nil || previous.exists() && !previous.IsDamaged {
		return false, err
	}
	if lifetime <= 0 || lifetime > t.store.options.BlobLifetime {
		lifetime = t.store.options.BlobLifetime
	}
	entry := object.Entry{Key: encodeChunkID(id), Size: int64(len(body)), Checksum: checksum, ModifiedAt: int64(t.computeExpiry(lifetime))}
	return t.putChecksummedRow(&operation{Kind: kindChunk, Source: source, Entry: entry}, body, computed, previous, keyspace)
}

// putRow verifies body, assigns the next sequence to o and appends it. keyspace is 0 for a source without data.
func (t *Transaction) putRow(o *operation, body []byte, previous *operation, keyspace uint64) (isApplied bool, err error) {
	return t.putChecksummedRow(o, body, nil, previous, keyspace)
}

func (t *Transaction) putChecksummedRow(o *operation, body []byte, computed *object.BlockChecksums, previous *operation, keyspace uint64) (isApplied bool, err error) {
	checksums := object.ResolveChecksums(body, computed)
	checksum := checksums.Whole
	o.Data = checksums.Prefixes
	if int64(len(body)) != o.getBodySize() || checksum != o.Entry.Checksum {
		return false, fmt.Errorf("body of %q has %d bytes and checksum %08x, expected %d bytes and %08x",
			o.Entry.Key, len(body), checksum, o.getBodySize(), o.Entry.Checksum)
	}
	if err := t.checkOperationSpace(o, previous); err != nil {
		return false, err
	}
	t.group.header.Sequence++
	o.Sequence, o.Keyspace = t.group.header.Sequence, keyspace
	if keyspace == 0 {
		o.Keyspace = o.Sequence
	}
	t.countImportedBody(body)
	t.appendOperation(o, body, previous)
	return t.err == nil, t.err
}

// RemoveEntry forgets key and its feed row, without leaving a tombstone.
func (t *Transaction) RemoveEntry(source routing.SourceID, key string) error {
	previous, err := t.getEntryRow(entryName{source, t.getSourceState(source).keyspace, key})
	if err != nil {
		return err
	}
	t.removeRow(previous)
	return t.err
}

// removeRow appends the removal of an entry, chunk or record, if it exists.
func (t *Transaction) removeRow(row *operation) {
	if row.exists() {
		removal := t.buildRemoval(row)
		removal.Sequence = t.getSourceState(row.Source).Head
		t.appendOperation(&removal, nil, row)
	}
}

func (t *Transaction) buildRemoval(row *operation) operation {
	return operation{Kind: row.Kind, Source: row.Source, Keyspace: row.Keyspace, RemovalSegment: t.group.header.Position.GetSegment(),
		Entry: object.Entry{Key: row.Entry.Key}}
}

// GetRecord returns the value of a record, or nil if there is none.
func (t *Transaction) GetRecord(key string) ([]byte, error) {
	row, err := t.getOperation(buildRecordKey(key))
	if err != nil || !row.exists() {
		return nil, err
	}
	if row.Data == nil {
		return []byte{}, nil
	}
	return row.Data, nil
}

// PutRecord stores a small value of node state. Records belong to no source and appear in no feed.
func (t *Transaction) PutRecord(key string, value []byte) {
	previous, err := t.getOperation(buildRecordKey(key))
	if t.recordError(err) && (!previous.exists() || !bytes.Equal(previous.Data, value)) {
		t.appendOperation(&operation{Kind: kindRecord, Entry: object.Entry{Key: key}, Data: value}, nil, previous)
	}
}

// DeleteRecord removes a record, if it exists.
func (t *Transaction) DeleteRecord(key string) {
	if previous, err := t.getOperation(buildRecordKey(key)); t.recordError(err) {
		t.removeRow(previous)
	}
}

// DropSource forgets all entries and chunks of source in constant time. Their space is reclaimed in the background.
func (t *Transaction) DropSource(source routing.SourceID) {
	if keyspace := t.getSourceState(source).keyspace; keyspace != 0 {
		segment := t.group.header.Position.GetSegment()
		t.appendOperation(&operation{Kind: kindSource, Source: source, Keyspace: keyspace, RemovalSegment: segment}, nil, absentRow)
	}
}
