package storage

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// memtableNodeBytes is the memtable's overhead for one row.
const memtableNodeBytes = 48

// publisher makes durable groups visible. It holds buffers that are reused between groups.
type publisher struct {
	changes   []*rowChange
	cacheRows []cacheRow
	cacheKey  []byte
	bundle    []byte
}

// cacheRow is a change of an entry or a record. A nil value only evicts it from the entry cache.
type cacheRow struct{ rowKey, value []byte }

// getCacheKey returns a slice that is valid until the next call.
func (p *publisher) getCacheKey(rowKey []byte) []byte {
	p.cacheKey = appendCacheKeyOfRow(p.cacheKey[:0], rowKey)
	return p.cacheKey
}

// publishGroup commits the rows of g and its checkpoint as one index batch, and updates the state in memory.
// writtenAt is when g was appended to the log, or later.
func (p *publisher) publishGroup(s *Store, g *group, writtenAt time.Time) error {
	if len(g.rows.changes) == 0 && len(g.usageChanges) == 0 {
		return nil
	}
	if g.prepaidTime > 0 {
		task := s.budget.StartTask(nil)
		defer s.budget.Charge(-g.prepaidTime)
		defer task.EndSlice()
	}
	batch := s.index.NewBatch()
	defer func() { _ = batch.Close() }() // Fails only if called twice.

	// The memtable inserts ascending keys faster, because it resumes each search from the previous one.
	p.changes = g.rows.listNewest(p.changes)
	// A large group is a sorted batch already, and the deletion of a prefix must follow the rows that it covers.
	limit := s.tuning.maxDeferredRows
	mayDefer := max(len(s.deferred.rows.changes), int(s.deferred.bundleCount)) < limit && len(p.changes) < limit/8 && g.importedCount < minImportGroupCount && len(g.deletedPrefixes) == 0
	err := p.writeChanges(s, g, batch, mayDefer)
	for _, prefix := range g.deletedPrefixes {
		err = errors.Join(err, batch.DeleteRange(prefix, computePrefixEnd(prefix), nil))
	}
	logBytes, usageErr := s.usage.applyChanges(g.usageChanges, writtenAt, batch)
	if err = errors.Join(err, usageErr); err != nil {
		return err
	}
	indexBytes := int64(batch.Len()) + int64(batch.Count())*memtableNodeBytes

	p.beginCacheWrites(s, g.rows)
	if err := p.commitBatch(s, g, batch, mayDefer); err != nil {
		return err
	}
	for _, row := range p.cacheRows {
		s.entryCache.EndWrite(p.getCacheKey(row.rowKey), row.value)
	}
	if s.keyFilter.Load().isFull() {
		s.resetKeyFilter(g.end.sequence)
	}
	s.usage.endBatch(g.end.position, writtenAt)
	return s.limitUnflushedData(indexBytes, logBytes)
}

// writeChanges adds the changes of g and its checkpoint to batch. Unless mayDefer, it adds the deferred rows too.
func (p *publisher) writeChanges(s *Store, g *group, batch *pebble.Batch, mayDefer bool) (err error) {
	bundleCount := s.deferred.bundleCount
	if p.bundle = p.bundle[:0]; !mayDefer {
		bundleCount, err = 0, s.deferred.writeRows(batch)
	}
	for _, change := range p.changes {
		isDeferred := false
		if mayDefer {
			p.bundle, isDeferred = s.deferred.deferChange(p.bundle, g.rows, change)
		}
		if !isDeferred {
			err = errors.Join(err, writeRow(batch, g.rows.getKey(change), g.rows.getValue(change)))
		}
	}
	var acceptedErr error
	p.bundle, acceptedErr = s.accepted.writeChanges(g.acceptedChanges, batch, p.bundle, mayDefer)
	if err = errors.Join(err, acceptedErr); len(p.bundle) > 0 {
		err = errors.Join(err, writeRow(batch, buildTableKey(tableBundle, bundleCount), p.bundle))
		bundleCount++
	}
	return errors.Join(err, writeRow(batch, []byte{tableCheckpoint}, g.end.encode(s.getCheckpointSalt(g.end), bundleCount)))
}

// writeRow deletes key if value is nil.
func writeRow(batch *pebble.Batch, key, value []byte) error {
	if value == nil {
		return batch.Delete(key, nil)
	}
	return batch.Set(key, value, nil)
}

func (p *publisher) commitBatch(s *Store, g *group, batch *pebble.Batch, mayDefer bool) error {
	rows := g.rows
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	filter := s.keyFilter.Load()
	for _, row := range p.cacheRows {
		filter.addKey(p.getCacheKey(row.rowKey))
	}
	if err := s.emptyRanges.commitBatch(batch, rows, p.changes); err != nil {
		return err
	}
	s.publishSources(rows, p.changes)
	for index := range g.acceptedChanges { // Last, so that a reader who misses a value finds the entry that has superseded it.
		s.accepted.endChange(&g.acceptedChanges[index], true)
	}
	if !mayDefer {
		s.deferred.clearRows()
	} else if len(p.bundle) > 0 {
		return s.deferred.addBundle(p.bundle, nil)
	}
	return nil
}

// beginCacheWrites makes reads of the changed entries bypass the cache, so that no read sees an old entry after a new one.
// New rows then enter the cache, because anti-entropy looks each of them up within a second. Those of a backfill or a
// compaction would only evict popular ones.
func (p *publisher) beginCacheWrites(s *Store, rows *rowSet) {
	clear(p.cacheRows)
	p.cacheRows = p.cacheRows[:0]
	for _, change := range p.changes {
		row := cacheRow{rows.getKey(change), rows.getCacheValue(change)}
		if row.rowKey[0] == tableRecord {
			row.value = rows.getValue(change)
		} else if !isEntryRow(row.rowKey) {
			continue
		}
		if wasCached := s.entryCache.BeginWrite(p.getCacheKey(row.rowKey)); len(row.value) == 0 || change.isBulk && !wasCached {
			row.value = nil
		}
		p.cacheRows = append(p.cacheRows, row)
	}
}

func (s *Store) publishSources(rows *rowSet, changes []*rowChange) {
	for _, change := range changes {
		if key := rows.getKey(change); key[0] == tableSource {
			s.publishSource(key, rows.getValue(change))
		}
	}
}

func (s *Store) publishSource(key, value []byte) {
	source := routing.SourceID(parseTableKey(key))
	if value == nil {
		s.sources.Store(source, nil)
		return
	}
	state := decodeSourceState(value)
	s.sources.Store(source, &state)
}
