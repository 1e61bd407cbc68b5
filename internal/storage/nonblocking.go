package storage

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
)

// IsEntryInMemory reports whether GetEntry would find the row of key, or its absence, without the index.
func (s *Store) IsEntryInMemory(source routing.SourceID, key string) bool {
	var buffer [128]byte
	keyspace := s.getSourceState(source).keyspace
	cacheKey := appendKeyspaceKey(buffer[:0], keyspace, subtableLive, key)
	return s.entryCache.Contains(cacheKey) || s.keyFilter.Load().isAbsent(keyspace, cacheKey)
}

// TryReadEntry is ReadEntry for an undamaged inline body of at most one block. It uses only the caches and the page
// cache, so it never waits for the disk. isRead is false in every other case, errors included.
func (s *Store) TryReadEntry(source routing.SourceID, key string, selected object.Range) (stored Stored, body []byte, isRead bool) {
	var buffer [128]byte
	row, _, isKnown := s.lookupInMemory(s.getSourceState(source).keyspace, buffer[:0], key)
	if !isKnown || row.IsDamaged || !row.Entry.IsInline() || row.Entry.Size > blockSize || s.readerCount.Load()&closedFlag != 0 {
		return stored, nil, false
	}
	stored = Stored{Entry: row.Entry, Sequence: row.Sequence}
	if stored.Key = key; row.Entry.Size == 0 {
		return stored, nil, true
	}
	body, isHit := s.bodyCache.Get(row.Sequence)
	if !isHit {
		if body = make([]byte, row.Entry.Size); !s.log.TryReadAt(body, row.Position) || !row.verifyBlocks(body, 0) {
			return stored, nil, false
		}
		s.cacheBody(row, body)
	}
	return stored, slices.Clip(selected.Slice(body)), true
}
