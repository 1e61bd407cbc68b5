package storage

import (
	"math/rand/v2"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// IsEntryInMemory reports whether GetEntry would find the row of key, or its absence, without the index.
func (s *Store) IsEntryInMemory(source routing.SourceID, key string) bool {
	var buffer [128]byte
	keyspace := s.getSourceState(source).keyspace
	cacheKey := appendKeyspaceKey(buffer[:0], keyspace, subtableLive, key)
	return object.IsInstanceKey(key) || s.keyFilter.Load().isAbsent(keyspace, cacheKey) || s.entryCache.Contains(cacheKey)
}

// TryGetEntry is GetEntry for a key for which IsEntryInMemory holds. isKnown is false in every other case.
func (s *Store) TryGetEntry(source routing.SourceID, key string) (stored Stored, isKnown bool, err error) {
	var row operation
	state := s.getSourceState(source)
	if _, isKnown := s.lookupInMemory(entryName{source, state.keyspace, key}, &row); !isKnown || s.readerCount.Load()&closedFlag != 0 {
		return stored, false, nil
	}
	stored, err = buildStored(&row, key, state, s.getDurableValue)
	return stored, true, err
}

// IsEntryAbsent reports whether the key filter proves that source has no durable entry of key. For a new key that is cheaper
// than TryGetEntry.
func (s *Store) IsEntryAbsent(source routing.SourceID, key string) bool {
	name := entryName{source, s.getSourceState(source).keyspace, key}
	return !object.IsInstanceKey(key) && s.keyFilter.Load().isAbsent(name.keyspace, name.appendCacheKey(make([]byte, 0, 128)))
}

// maxNonBlockingBodySize is copied and verified in about the time that a hand-off to a worker takes.
const maxNonBlockingBodySize = 128 << 10

// TryReadEntry is ReadEntry for an undamaged inline body of at most maxNonBlockingBodySize. It uses only the caches and the page
// cache, so it never waits for the disk. isRead is false in every other case, errors included.
func (s *Store) TryReadEntry(source routing.SourceID, key string, selected object.Range) (stored Stored, body []byte, isRead bool) {
	return s.TryReadEntryInto(nil, source, key, selected)
}

// One in bodyAdmissionInterval bodies that could be read into a caller's buffer enters the body cache instead. A popular body
// soon enters, and one that is read once rarely costs an allocation.
const bodyAdmissionInterval = 16

// TryReadEntryInto is TryReadEntry without an allocation. If the body is not cached and getBuffer is not nil, it reads into
// the result of getBuffer, which must have a capacity of size.
func (s *Store) TryReadEntryInto(getBuffer func(size int) []byte, source routing.SourceID, key string, selected object.Range) (stored Stored, body []byte, isRead bool) {
	row := new(operation)
	_, isKnown := s.lookupInMemory(entryName{source, s.getSourceState(source).keyspace, key}, row)
	if !isKnown || row.IsDamaged || !row.Entry.IsInline() || row.Entry.Size > maxNonBlockingBodySize || s.readerCount.Load()&closedFlag != 0 {
		return stored, nil, false
	}
	stored = Stored{Entry: row.Entry, Sequence: row.Sequence}
	if stored.Key = key; row.Entry.Size == 0 {
		return stored, nil, true
	}
	body, isHit := s.bodyCache.Get(row.Sequence)
	if !isHit {
		if getBuffer == nil || rand.N(bodyAdmissionInterval) == 0 {
			body, getBuffer = make([]byte, row.Entry.Size), nil
		} else {
			body = getBuffer(int(row.Entry.Size))[:row.Entry.Size]
		}
		if !s.log.TryReadAt(body, row.Position) || !row.verifyBlocks(body, 0) {
			return stored, nil, false
		}
		if getBuffer == nil {
			s.cacheBody(row, body)
		}
	}
	return stored, slices.Clip(selected.Slice(body)), true
}
