package replica

import (
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Item is an entry with its whole inline body.
type Item struct {
	Entry     *object.Entry
	Body      []byte
	Retention time.Duration // See wire.FetchedEntry.
}

// ErrHeldDamaged means that the source has a higher version of the key, but damaged, so it holds neither.
var ErrHeldDamaged = wire.NewError(wire.CodeUnavailable, "the stored entry is damaged")

// Apply stores each item that is above the held version, under the fence of version. It returns nil once every item,
// or a higher version, is durable. If chunks are missing it stores the other items and returns *storage.MissingChunksError.
func (r *Replica) Apply(version uint64, items ...Item) error {
	return r.Import(version, wire.Cursor{}, items...)
}

// Import is Apply for items that another source holds at or before origin in its feed.
func (r *Replica) Import(version uint64, origin wire.Cursor, items ...Item) error {
	return r.applyItems(version, origin, items, r.registry.getImportClass)
}

// cacheEntries loads what the write of entry will look up, so that the index is not read under the append lock.
func (r *Replica) cacheEntries(entry *object.Entry) error {
	for _, key := range r.listUncachedKeys(entry) {
		if _, err := r.registry.store.GetEntry(r.GetSourceID(), key); err != nil {
			return err
		}
	}
	return nil
}

// applyItems is Import with the least storage.WriteClass of each key.
func (r *Replica) applyItems(version uint64, origin wire.Cursor, items []Item, getClass func(*routing.Config, string) storage.WriteClass) error {
	var missing storage.MissingChunksError
	var isHeldDamaged bool
	var appliedTo routing.SourceID
	byteCount := 0
	for _, item := range items {
		if err := r.cacheEntries(item.Entry); err != nil {
			return err
		}
		r.archiveReplacedHead(item.Entry)
		byteCount += item.Entry.Msgsize() + len(item.Body)
	}
	err := r.updateFenced(version, byteCount, func(transaction *storage.Transaction, sourceID routing.SourceID) error {
		appliedTo = sourceID
		firstSequence := transaction.GetLastSequence() + 1
		for _, item := range items {
			transaction.AllowClass(getClass(r.pending.Config, item.Entry.Key))
			err := r.applyItem(transaction, sourceID, item)
			if missingChunks, isMissing := errors.AsType[*storage.MissingChunksError](err); isMissing {
				missing.Chunks = append(missing.Chunks, missingChunks.Chunks...)
			} else if errors.Is(err, ErrHeldDamaged) {
				isHeldDamaged = true
			} else if err != nil {
				return err
			}
		}
		firstSequence = max(firstSequence, r.ownRowSequence+1)
		if lastSequence := transaction.GetLastSequence(); origin.SourceID != 0 && lastSequence+1 >= firstSequence+minOriginRows {
			transaction.OnCommit(func() { r.registry.origins.addOrigin(importOrigin{firstSequence, lastSequence, origin}) })
		}
		transaction.OnCommit(r.markChanged)
		return nil
	})
	switch {
	case err != nil:
		return err
	case len(missing.Chunks) > 0:
		return &missing
	case isHeldDamaged:
		return ErrHeldDamaged
	}
	r.imported.addItems(appliedTo, items, r.registry.importedSlots)
	return nil
}

// TryApplyAsync is Apply for one small inline item of storage.ClassBody whose key needs no lookup in the index. It does not wait for
// the disk, and calls done as storage.Store.TryUpdateAsync does. In every other case it does nothing and returns false.
func (r *Replica) TryApplyAsync(version uint64, item Item, done func(error)) (isStarted bool) {
	store, entry := r.registry.store, item.Entry
	if len(item.Body) >= bulkUpdateBytes || !entry.IsInline() || object.IsHiddenKey(entry.Key) || !r.isWriteInMemory(entry) {
		return false
	}
	return store.TryUpdateAsync(func(transaction *storage.Transaction) error {
		if err := r.checkFence(r.pending, version); err != nil {
			return err
		}
		transaction.OnCommit(r.markChanged)
		return r.applyItem(transaction, r.pending.SourceID, item)
	}, done)
}

func (r *Replica) applyItem(transaction *storage.Transaction, sourceID routing.SourceID, item Item) error {
	if err := checkKey(r.pending.Config, item.Entry.Key); err != nil {
		return err
	}
	entry := item.Entry
	key, base, isInstance := object.ParseInstanceKey(entry.Key)
	if !isInstance {
		key = entry.Key
	} else if isOpen, err := isInstanceOpen(transaction, sourceID, key, base); !isOpen {
		return err
	}
	transaction.SelectReservation(sourceID, key)
	held, err := transaction.GetEntry(sourceID, entry.Key)
	if err != nil {
		return err
	}
	values := transaction.GetAccepted(sourceID, entry.Key)
	if err := r.storeRowTombstones(transaction, sourceID, entry, &held.Entry, values); err != nil {
		return err
	}
	switch isApplied, err := transaction.PutEntry(sourceID, entry, item.Body); {
	case err != nil:
		return err
	case !isApplied && held.IsDamaged:
		return ErrHeldDamaged
	case isApplied:
		transaction.RetainBlobs(sourceID, entry, item.Retention)
		if transaction.ReleaseSpace(sourceID, entry); !isInstance {
			r.closeInstances(transaction, held.Version, entry, values)
		}
	}
	return nil
}

// RollBack replaces damaged by replacement, which has a lower version, or the zero version to leave no entry. It does
// nothing if the entry has been stored again since damaged was read.
func (r *Replica) RollBack(version uint64, damaged *storage.Stored, replacement Item) error {
	return r.updateFenced(version, len(replacement.Body), func(transaction *storage.Transaction, sourceID routing.SourceID) error {
		held, err := transaction.GetEntry(sourceID, damaged.Key)
		if err != nil || !held.IsDamaged || held.Sequence != damaged.Sequence {
			return err
		}
		transaction.OnCommit(r.markChanged)
		transaction.AllowClass(storage.ClassQuorum)
		r.imported.setSource(0, false, r.registry.importedSlots)
		if err := transaction.RemoveEntry(sourceID, damaged.Key); err != nil || replacement.Entry.Version.IsZero() {
			return err
		}
		_, err = transaction.PutEntry(sourceID, replacement.Entry, replacement.Body)
		return err
	})
}

// ApplyChunk stores a chunk under the fence of version. The store verifies its size and checksum. lifetime is that of
// the blob on the source of an import, or 0 for a full one.
func (r *Replica) ApplyChunk(version uint64, chunk object.ChunkID, checksum uint32, body []byte, lifetime time.Duration) error {
	return r.ApplyChunkOfClass(version, chunk, checksum, body, lifetime, storage.ClassBody)
}

// ApplyChunkOfClass is ApplyChunk for a chunk that may use the space of class.
func (r *Replica) ApplyChunkOfClass(version uint64, chunk object.ChunkID, checksum uint32, body []byte, lifetime time.Duration, class storage.WriteClass) error {
	return r.applyChunk(version, chunk, checksum, body, nil, lifetime, class)
}

// applyChunk computes the checksums of body, unless known has them, before it takes the append lock.
func (r *Replica) applyChunk(version uint64, chunk object.ChunkID, checksum uint32, body []byte, known *object.BlockChecksums, lifetime time.Duration,
	class storage.WriteClass) error {
	computed := object.ResolveChecksums(body, known)
	return r.updateFenced(version, len(body), func(transaction *storage.Transaction, sourceID routing.SourceID) error {
		transaction.OnCommit(r.markChanged)
		transaction.AllowClass(max(class, r.registry.getImportClass(r.pending.Config, "")))
		_, err := transaction.ImportChunk(sourceID, chunk, checksum, body, &computed, lifetime)
		return err
	})
}

// IsLacking reports whether this copy needs row: it holds neither that chunk, nor that version or a higher one undamaged.
func (r *Replica) IsLacking(row *wire.FeedRow) (bool, error) {
	store, sourceID := r.registry.store, r.GetSourceID()
	if row.Key == "" {
		isHeld, err := store.HasChunk(sourceID, row.Chunk)
		return !isHeld, err
	}
	if r.imported.hasVersion(row.Key, row.Version) {
		return false, nil
	}
	if key, base, isInstance := object.ParseInstanceKey(row.Key); isInstance {
		if held, err := store.GetEntry(sourceID, key); err != nil || base.IsBelow(held.Version) {
			return false, err
		}
	}
	held, err := store.GetEntry(sourceID, row.Key)
	return NeedsVersion(&held, row.Version), err
}

// NeedsVersion reports whether storing version would replace held.
func NeedsVersion(held *storage.Stored, version object.Version) bool {
	return held.Version.IsBelow(version) || held.IsDamaged && held.Version == version
}

// GetEntry returns the durable entry of key under the fence of version.
func (r *Replica) GetEntry(version uint64, key string) (stored storage.Stored, err error) {
	err = r.readFenced(version, func(sourceID routing.SourceID) (err error) {
		stored, err = r.registry.store.GetEntry(sourceID, key)
		return err
	})
	return stored, err
}

// TryGetEntry is GetEntry for a key whose row is in memory. isKnown is false in every other case.
func (r *Replica) TryGetEntry(version uint64, key string) (stored storage.Stored, isKnown bool) {
	err := r.readFenced(version, func(sourceID routing.SourceID) (err error) {
		stored, isKnown, err = r.registry.store.TryGetEntry(sourceID, key)
		return err
	})
	return stored, isKnown && err == nil
}

// ReadEntry is GetEntry with byteRange of the inline body. A damaged entry has IsDamaged set and no body.
func (r *Replica) ReadEntry(version uint64, key string, byteRange object.Range) (stored storage.Stored, body []byte, err error) {
	err = r.readFenced(version, func(sourceID routing.SourceID) (err error) {
		if stored, body, err = r.registry.store.ReadEntry(sourceID, key, byteRange); errors.Is(err, storage.ErrDamaged) {
			stored, err = r.registry.store.GetEntry(sourceID, key)
			stored.IsDamaged, body = true, nil
		}
		return err
	})
	return stored, body, err
}

// TryReadEntry is ReadEntry for an undamaged entry that needs no disk access. isRead is false in every other case.
func (r *Replica) TryReadEntry(version uint64, key string, byteRange object.Range) (stored storage.Stored, body []byte, isRead bool) {
	return r.TryReadEntryInto(nil, version, key, byteRange)
}

// TryReadEntryInto is TryReadEntry, whose body may be a part of the result of getBuffer. It calls that at most once.
func (r *Replica) TryReadEntryInto(getBuffer func(size int) []byte, version uint64, key string, byteRange object.Range) (stored storage.Stored, body []byte, isRead bool) {
	err := r.readFenced(version, func(sourceID routing.SourceID) error {
		stored, body, isRead = r.registry.store.TryReadEntryInto(getBuffer, sourceID, key, byteRange)
		return nil
	})
	return stored, body, isRead && err == nil
}

// ReadChunk returns byteRange of a chunk: CodeNotFound if this copy lacks it, and CodeMissingChunk if it is damaged.
func (r *Replica) ReadChunk(chunk object.ChunkID, byteRange object.Range) ([]byte, error) {
	return r.ReadChunkInto(nil, chunk, byteRange)
}

// ReadChunkInto is ReadChunk, whose result is a part of buffer if that is large enough.
func (r *Replica) ReadChunkInto(buffer []byte, chunk object.ChunkID, byteRange object.Range) ([]byte, error) {
	body, err := r.registry.store.ReadChunkInto(buffer, r.GetSourceID(), chunk, byteRange)
	return body, r.describeChunkError(chunk, err)
}

func (r *Replica) describeChunkError(chunk object.ChunkID, err error) error {
	switch {
	case errors.Is(err, storage.ErrChunkNotFound):
		return wire.NewError(wire.CodeNotFound, "node %s lacks chunk %s", r.registry.nodeID, chunk)
	case errors.Is(err, storage.ErrDamaged):
		return wire.NewError(wire.CodeMissingChunk, "chunk %s is damaged on node %s", chunk, r.registry.nodeID)
	}
	return err
}

// Scan returns one page of this copy's rows under the request's fence.
func (r *Replica) Scan(request *wire.ScanRequest) (*wire.ScanReply, error) {
	config, err := r.resolveFence(request.Fence)
	if err != nil {
		return nil, err
	}
	reply := new(wire.ScanReply)
	return reply, r.readFenced(request.ConfigVersion, func(sourceID routing.SourceID) (err error) {
		options := storage.ScanOptions{Prefix: request.Prefix, Delimiter: request.Delimiter, StartAfter: request.StartAfter,
			Limit: request.Limit, IncludeTombstones: request.IncludeAll, IncludeHidden: request.IncludeAll, IncludeVersions: request.IncludeVersions,
			Interval: config.GetIntervalFrom(max(request.From, config.Interval.Start)), ExcludeUnrouted: config.IsView(), IsBackground: request.IncludeAll}
		reply.AcceptedKeys, reply.HasMoreAcceptedKeys = r.registry.listAcceptedKeys(sourceID, &options)
		if len(request.TombstonesAfter) > 0 {
			reply.Rows, reply.IsTruncated, err = r.findUnsyncedTombstones(sourceID, options, request)
		} else {
			options.ExcludedKeys = request.DeletedKeys
			reply.Rows, reply.IsTruncated, err = r.registry.store.Scan(sourceID, options)
		}
		reply.Synced, reply.Fingerprint = r.ListSyncedCursors(), r.registry.store.GetSummary(sourceID).Fingerprint
		reply.QuorumSequence, reply.LastDeletedAt = r.getQuorumSequence(sourceID), r.registry.store.GetLastDeletedAt(sourceID)
		reply.Rows, reply.IsTruncated = limitRows(reply.Rows, reply.IsTruncated)
		return err
	})
}

// maxFetchBytes ends a FetchReply early. One more entry of any size still fits into a frame.
const maxFetchBytes = 2 << 20

// Fetch returns the current entries of a prefix of the request's keys, and their concatenated inline bodies.
func (r *Replica) Fetch(request *wire.FetchRequest) (*wire.FetchReply, [][]byte, error) {
	var entries []storage.Stored
	var bodies [][]byte
	origin := wire.Cursor{Incarnation: r.registry.identity.Incarnation}
	err := r.readFenced(request.ConfigVersion, func(sourceID routing.SourceID) (err error) {
		origin.SourceID = sourceID
		entries, bodies, err = r.registry.store.ReadEntries(sourceID, request.Keys, maxFetchBytes)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	reply := &wire.FetchReply{Entries: make([]wire.FetchedEntry, len(entries)), Origin: origin}
	for index := range entries {
		reply.Entries[index] = wire.FetchedEntry{Entry: entries[index].Entry, IsDamaged: entries[index].IsDamaged}
		if reply.Entries[index].Retention, err = r.registry.store.GetRetention(origin.SourceID, &entries[index].Entry); err != nil {
			return nil, nil, err
		}
		reply.Origin.Sequence = max(reply.Origin.Sequence, entries[index].Sequence)
	}
	return reply, bodies, nil
}

// SplitFetched pairs the entries of reply with their bodies, and verifies the checksums. The Entry of a damaged item is nil.
func SplitFetched(reply *wire.FetchReply, bodies []byte) ([]Item, error) {
	if len(reply.Entries) == 0 {
		return nil, wire.NewError(wire.CodeInternal, "node %s sent no entries", reply.NodeID)
	}
	items := make([]Item, len(reply.Entries))
	for index := range reply.Entries {
		fetched := &reply.Entries[index]
		if fetched.IsDamaged {
			continue
		}
		items[index].Entry, items[index].Retention = &fetched.Entry, fetched.Retention
		if fetched.Entry.IsInline() {
			size := min(max(fetched.Entry.Size, 0), int64(len(bodies)))
			items[index].Body, bodies = bodies[:size:size], bodies[size:]
		}
		if err := fetched.Entry.ValidateContent(items[index].Body); err != nil {
			return nil, wire.NewError(wire.CodeInternal, "node %s sent an invalid entry for key %q: %v", reply.NodeID, fetched.Entry.Key, err)
		}
	}
	return items, nil
}
