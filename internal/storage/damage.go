package storage

import (
	"bytes"
	"cmp"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Damage names an entry whose inline body is lost, or a lost chunk. Storing it again repairs it.
type Damage struct {
	Source routing.SourceID
	Key    string
	Chunk  *object.ChunkID // Set instead of Key.
}

func describeDamage(row *operation) Damage {
	if row.Kind == kindChunk {
		id := decodeChunkID(row.Entry.Key)
		return Damage{Source: row.Source, Chunk: &id}
	}
	return Damage{Source: row.Source, Key: row.Entry.Key}
}

// markDamaged marks row as damaged, unless it has been replaced or relocated since it was read.
func (s *Store) markDamaged(row *operation) error {
	return s.Update(func(t *Transaction) error {
		current, err := t.getCurrentRow(row)
		if err == nil && current.isSameRow(row) {
			t.appendDamaged(*current, current)
		}
		return err
	})
}

// isSameRow reports whether two operations on one key are the same one in the log.
func (o *operation) isSameRow(other *operation) bool {
	return o.Position == other.Position && o.Sequence == other.Sequence && o.IsDamaged == other.IsDamaged
}

// appendDamaged appends row without its body. It keeps its version, its feed sequence and the position of the body.
func (t *Transaction) appendDamaged(row operation, previous *operation) {
	s, position := t.store, row.Position
	row.IsDamaged = true
	row.retainBody()
	t.appendOperation(&row, nil, previous)
	t.OnCommit(func() {
		damage := describeDamage(&row)
		s.counters.damagedCount.Add(1)
		s.options.Logger.Warn("stored data is damaged", "source", damage.Source, "key", damage.Key, "chunk", damage.Chunk,
			"position", position)
		if s.options.OnDamage != nil && s.isOpen.Load() {
			s.options.OnDamage(damage)
		}
	})
}

// maxListedDamage bounds the result of ListDamage.
const maxListedDamage = 100_000

// ListDamage returns the entries and chunks that await repair, up to 100,000 of them.
func (s *Store) ListDamage() ([]Damage, error) {
	damage, _, err := s.ListDamagePage(0, nil, maxListedDamage)
	return damage, err
}

// ListDamagePage returns up to limit entries and chunks of source that await repair, or of all sources if source is 0.
// cursor is nil for the first page, and next is nil after the last.
func (s *Store) ListDamagePage(source routing.SourceID, cursor []byte, limit int) (damage []Damage, next []byte, err error) {
	prefix := []byte{tableDamage}
	if source != 0 {
		prefix = append(prefix, buildTableKey(tableKeyspace, s.getSourceState(source).keyspace)...)
	}
	if bytes.Compare(cursor, prefix) < 0 {
		cursor = prefix
	}
	err = s.scanRange(cursor, computePrefixEnd(prefix), func(key, value []byte) error {
		if len(damage) == limit {
			next = bytes.Clone(key)
			return errStopScan
		}
		row, err := decodeOperation(value)
		if err == nil && s.getSourceState(row.Source).keyspace == row.Keyspace {
			damage = append(damage, describeDamage(row))
		}
		return err
	})
	return damage, next, err
}

// finishChunkCheck restores, after untraced damage, the rule that an entry is held only with all its chunks.
func (s *Store) finishChunkCheck() error {
	if !s.identity.NeedsChunkCheck {
		return nil
	}
	if err := s.markMissingChunks(); err != nil {
		return err
	}
	s.identity.NeedsChunkCheck = false
	return s.saveIdentity()
}

// markMissingChunks adds a damaged row for each chunk that an entry names and untraced damage has erased.
func (s *Store) markMissingChunks() error {
	return s.scanSourceRows(func(row *operation) error {
		if row.Entry.IsInline() {
			return nil
		}
		return s.Update(func(t *Transaction) error {
			current, err := t.getCurrentRow(row)
			if err != nil {
				return err
			}
			t.appendMissingChunks(row.Source, row.Keyspace, &current.Entry)
			return nil
		})
	})
}

// appendMissingChunks adds a damaged row for each chunk of entry that keyspace lacks.
func (t *Transaction) appendMissingChunks(source routing.SourceID, keyspace uint64, entry *object.Entry) {
	for id, size := range entry.IterateChunks() {
		if chunk, err := t.getOperation(buildChunkKey(keyspace, id)); t.recordError(err) && !chunk.exists() {
			t.group.header.Sequence++
			t.appendDamaged(operation{
				Kind: kindChunk, Source: source, Keyspace: keyspace, Sequence: t.group.header.Sequence,
				Entry: object.Entry{Key: encodeChunkID(id), Size: size},
			}, absentRow)
		}
	}
}

// PutDamagedEntry stores entry without its body, as damaged, if the key holds a lower version.
func (t *Transaction) PutDamagedEntry(source routing.SourceID, entry *object.Entry) error {
	keyspace := t.getSourceState(source).keyspace
	previous, err := t.getEntryRow(entryName{source, keyspace, entry.Key})
	if err != nil || !previous.Entry.Version.IsBelow(entry.Version) {
		return err
	}
	keyspace = cmp.Or(keyspace, t.group.header.Sequence+1)
	t.appendMissingChunks(source, keyspace, entry)
	t.group.header.Sequence++
	row := operation{Kind: kindEntry, Source: source, Keyspace: keyspace, Sequence: t.group.header.Sequence, Entry: *entry}
	if entry.IsInline() {
		t.appendDamaged(row, previous)
	} else {
		t.appendOperation(&row, nil, previous)
	}
	return t.err
}
