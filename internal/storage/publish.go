package storage

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/routing"
)

// memtableNodeBytes is the memtable's overhead for one row.
const memtableNodeBytes = 48

// publisher makes durable groups visible. It holds buffers that are reused between groups.
type publisher struct {
	keys      []string
	cacheRows []cacheRow
}

// cacheRow is a change of a live row or a tombstone, under its key in the entry cache.
type cacheRow struct {
	key   string
	value []byte
}

// publishGroup commits the rows of g and its checkpoint as one index batch, and updates the state in memory.
func (p *publisher) publishGroup(s *Store, g *group) error {
	if len(g.rows) == 0 && len(g.usageChanges) == 0 {
		return nil
	}
	batch := s.index.NewBatch()
	defer func() { _ = batch.Close() }() // Fails only if called twice.
	err := batch.Set([]byte{tableCheckpoint}, g.end.encode(s.identity.Salt), nil)

	// The memtable inserts ascending keys faster, because it resumes each search from the previous one.
	p.keys = slices.AppendSeq(p.keys[:0], maps.Keys(g.rows))
	slices.Sort(p.keys)
	clear(p.cacheRows)
	p.cacheRows = p.cacheRows[:0]
	for _, key := range p.keys {
		err = errors.Join(err, writeRow(batch, key, g.rows[key]))
		if key[0] == tableKeyspace && key[subtableOffset] == subtableLive {
			p.cacheRows = append(p.cacheRows, cacheRow{key, g.rows[key]})
		} else if key[0] == tableKeyspace && key[subtableOffset] == subtableTombstone {
			p.cacheRows = append(p.cacheRows, cacheRow{key[:subtableOffset] + string(rune(subtableLive)) + key[keyspacePrefixLength:], g.rows[key]})
		}
	}
	for _, prefix := range g.deletedPrefixes {
		err = errors.Join(err, batch.DeleteRange(prefix, computePrefixEnd(prefix), nil))
	}
	logBytes, usageErr := s.usage.applyChanges(g.usageChanges, batch)
	if err = errors.Join(err, usageErr); err != nil {
		return err
	}
	indexBytes := int64(batch.Len()) + int64(batch.Count())*memtableNodeBytes

	// Reads of the changed keys bypass the cache during the commit, so no read sees an old entry after a new one.
	filter := s.keyFilter.Load()
	for _, row := range p.cacheRows {
		filter.addKey(row.key)
		s.entryCache.BeginWrite([]byte(row.key))
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	for _, key := range p.keys {
		if key[0] == tableSource {
			s.publishSource([]byte(key), g.rows[key])
		}
	}
	// New rows enter the cache, because anti-entropy looks each of them up within a second.
	for _, row := range p.cacheRows {
		s.entryCache.EndWrite([]byte(row.key), row.value)
	}
	if filter.isFull() {
		s.resetKeyFilter(g.end.sequence)
	}
	s.usage.setEnd(g.end.position)
	return s.limitUnflushedData(indexBytes, logBytes)
}

func writeRow(batch *pebble.Batch, key string, value []byte) error {
	var deferred *pebble.DeferredBatchOp
	if value == nil {
		deferred = batch.DeleteDeferred(len(key))
	} else {
		deferred = batch.SetDeferred(len(key), len(value))
		copy(deferred.Value, value)
	}
	copy(deferred.Key, key)
	return deferred.Finish()
}

func (s *Store) publishSource(key, value []byte) {
	source := routing.SourceID(parseTableKey(key))
	if value == nil {
		s.sources.Delete(source)
		return
	}
	state := decodeSourceState(value)
	s.sources.Store(source, &state)
}
