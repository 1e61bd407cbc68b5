package storage

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/cache"
)

// This file finds the published row of an entry: in the entry cache, by the key filter, or in the index.

// entryName is the part of an entry's row that its reader already knows, and that the entry cache omits.
type entryName struct {
	source   routing.SourceID
	keyspace uint64
	key      string
}

func (n entryName) appendCacheKey(buffer []byte) []byte {
	return appendKeyspaceKey(buffer, n.keyspace, subtableLive, n.key)
}

// appendCacheKeyOfRow appends the key of an entry's or a record's row in the entry cache.
func appendCacheKeyOfRow(buffer, rowKey []byte) []byte {
	start := len(buffer)
	if buffer = append(buffer, rowKey...); isEntryRow(rowKey) {
		buffer[start+subtableOffset] = subtableLive
	}
	return buffer
}

func appendCacheValue(buffer []byte, row operation) []byte {
	row.Source, row.Keyspace, row.Entry.Key = 0, 0, ""
	buffer, _ = row.MarshalMsg(buffer) // Encoding into memory cannot fail.
	return buffer
}

// lookupInMemory sets row, which must be zero, if it is an accepted value, or the entry cache or the key filter knows it.
func (s *Store) lookupInMemory(name entryName, row *operation) (token cache.Token, isKnown bool) {
	if object.IsInstanceKey(name.key) {
		s.accepted.lookupRow(name, row, false)
		return token, true
	}
	var buffer [128]byte
	var err error
	cacheKey := name.appendCacheKey(buffer[:0])
	token, isHit := s.entryCache.Get(cacheKey, func(encoded []byte) {
		if len(encoded) > 0 {
			_, err = row.UnmarshalMsg(encoded)
			row.Source, row.Keyspace, row.Entry.Key = name.source, name.keyspace, name.key
		}
	})
	return token, err == nil && (isHit || name.keyspace == 0 || s.keyFilter.Load().isAbsent(name.keyspace, cacheKey))
}

// lookupEntry sets row, which must be zero, to the published row of name. A transaction passes isReader false: it runs
// while the index is open anyway, and does not fill the cache with a row that it is about to replace.
func (s *Store) lookupEntry(name entryName, row *operation, isReader bool) error {
	if !isReader && s.keyFilter.Load().isAbsent(name.keyspace, name.appendCacheKey(make([]byte, 0, 128))) {
		return nil // Most written keys are new, and the entry cache would cost a further miss of the CPU's cache.
	}
	token, isKnown := s.lookupInMemory(name, row)
	if isKnown {
		return nil
	}
	if isReader {
		if err := s.beginRead(); err != nil {
			return err
		}
		defer s.endRead()
	}
	// One iterator reads both subtables, because a write can move the key between them. Unlike DB.Get, it can also use
	// the Bloom filters of the last level.
	iterator, err := s.index.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	if err := errors.Join(seekEntryRow(iterator, iterator, name, row), iterator.Close()); err != nil || !isReader {
		return err
	}
	s.cacheEntry(name, token, row)
	return nil
}

func (s *Store) cacheEntry(name entryName, token cache.Token, row *operation) {
	var keyBuffer [128]byte
	var encoded []byte
	if row.exists() {
		encoded = appendCacheValue(make([]byte, 0, 512), *row)
	}
	s.entryCache.Fill(name.appendCacheKey(keyBuffer[:0]), token, encoded)
}

// seekEntryRow leaves row unchanged if the key is absent. live and tombstones share a snapshot, or are the same iterator.
func seekEntryRow(live, tombstones *pebble.Iterator, name entryName, row *operation) error {
	iterator, rowKey := live, buildKeyspaceKey(name.keyspace, subtableLive, name.key)
	if !live.SeekPrefixGE(rowKey) && live.Error() == nil {
		iterator, rowKey[subtableOffset] = tombstones, subtableTombstone
		tombstones.SeekPrefixGE(rowKey)
	}
	if !iterator.Valid() {
		return iterator.Error()
	}
	_, err := row.UnmarshalMsg(iterator.Value())
	return err
}
