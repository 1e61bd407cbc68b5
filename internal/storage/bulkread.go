package storage

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/flow/background"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// maxReadGap is the number of unneeded bytes between two bodies up to which one read is cheaper than two.
const maxReadGap = 2048

// ReadEntries is ReadEntry for a backfill. It returns the entries and inline bodies of a prefix of keys, which ends
// with the entry that takes their size above maxBytes. A damaged entry has IsDamaged set and no body. It fills neither
// the entry cache nor the body cache, and reads neighboring bodies together.
func (s *Store) ReadEntries(source routing.SourceID, keys []string, maxBytes int64) ([]Stored, [][]byte, error) {
	state := s.getSourceState(source)
	var task background.Task
	if len(keys) > minReadAheadRows { // A read of a client fetches one key.
		task = s.budget.StartTask(nil)
		defer task.EndSlice()
	}
	rows, err := s.readEntryRows(&task, source, state.keyspace, keys, maxBytes)
	if err != nil {
		return nil, nil, err
	}
	entries, bodies := make([]Stored, len(rows)), make([][]byte, len(rows))
	for start := 0; start < len(rows); {
		task.YieldIfDue()
		start += s.readAdjacentBodies(rows[start:], bodies[start:])
	}
	for index, row := range rows {
		if int64(len(bodies[index])) == row.getBodySize() {
			entries[index], err = buildStored(row, keys[index], state, s.getDurableValue)
			if entries[index].IsDamaged && !row.IsDamaged && s.options.OnDamage != nil {
				// A peer waits for this entry, whose damaged chunk may have no other copy. A chunk does not name its entries.
				s.options.OnDamage(describeDamage(row))
			}
		} else {
			// The body is damaged, relocated or unreadable. ReadEntry tells these apart.
			entries[index], bodies[index], err = s.ReadEntry(source, keys[index], object.Range{})
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			return nil, nil, err
		}
	}
	return entries, bodies, nil
}

func (s *Store) readEntryRows(task *background.Task, source routing.SourceID, keyspace uint64, keys []string, maxBytes int64) (rows []*operation, err error) {
	if err := s.beginRead(); err != nil {
		return nil, err
	}
	defer s.endRead()
	rows, found := make([]*operation, 0, len(keys)), make([]operation, len(keys))
	for index, key := range keys { // Before the snapshot, which then has the entry that has superseded a missing value.
		if object.IsInstanceKey(key) {
			s.accepted.lookupRow(entryName{source, keyspace, key}, &found[index], false)
		}
	}
	iterator, err := s.index.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	feed, err := iterator.Clone(pebble.CloneOptions{})
	if err != nil {
		return nil, errors.Join(err, iterator.Close())
	}
	ahead := newReadAhead(task, s.log, feed, keyspace, keys, found)
	for byteCount := int64(0); len(rows) < len(keys) && byteCount <= maxBytes && err == nil; {
		task.YieldIfDue()
		key, row := keys[len(rows)], &found[len(rows)]
		if !row.exists() && !object.IsInstanceKey(key) {
			err = seekEntryRow(iterator, iterator, entryName{keyspace: keyspace, key: key}, row)
			ahead.readAfter(row)
		}
		byteCount += int64(row.Entry.Msgsize()+len(key)) + row.getBodySize()
		rows = append(rows, row)
	}
	return rows, errors.Join(err, feed.Close(), iterator.Close())
}

// readAdjacentBodies reads, with one system call, the bodies of the first rows that follow each other in the log. It
// sets the elements of bodies that pass verification, and returns the number of rows that it has covered.
func (s *Store) readAdjacentBodies(rows []*operation, bodies [][]byte) (count int) {
	if rows[0].getBodySize() == 0 {
		return 1
	}
	start, length := rows[0].Position, int64(0)
	for ; count < len(rows); count++ {
		offset, size := int64(rows[count].Position-start), rows[count].getBodySize()
		if size == 0 || offset < length || offset > length+maxReadGap {
			break
		}
		length = offset + size
	}
	buffer := make([]byte, length)
	if s.log.ReadAt(buffer, start) != nil {
		return count
	}
	for index, row := range rows[:count] {
		if body := buffer[row.Position-start:][:row.Entry.Size]; row.verifyBlocks(body, 0) {
			bodies[index] = slices.Clip(body)
		}
	}
	return count
}

// ReadChunkUncached is ReadChunk of a whole chunk for a backfill. It bypasses the page cache, whose filling costs a third of the
// source's CPU time and evicts what clients read. It calls allocate at most once, and the result may be a part of that buffer.
func (s *Store) ReadChunkUncached(allocate func(size int) []byte, source routing.SourceID, id object.ChunkID) ([]byte, error) {
	if row, err := s.getDurableChunk(source, id); err == nil && !row.IsDamaged && row.getBodySize() > object.MaxInlineSize {
		size := int(row.getBodySize())
		if body := s.log.ReadUncached(allocate(seglog.GetUncachedBufferSize(size)), row.Position, size); body != nil && row.verifyBlocks(body, 0) {
			return body, nil
		}
	}
	return s.ReadChunk(source, id, object.Range{})
}
