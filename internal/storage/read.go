package storage

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

const (
	// maxLoadingBodyBytes bounds the inline bodies above maxUncountedLoadBytes that are being read from the disk. Admission
	// does not know the size of a read's body, and allows only for the smaller ones.
	maxLoadingBodyBytes   = 16 << 20
	maxUncountedLoadBytes = 32 << 10
)

// Stored is an entry as one source holds it. Its slices are shared and must not be modified.
type Stored struct {
	object.Entry        // Only Key is set if the source has no entry for it.
	Sequence     uint64 // Of its feed row.
	IsDamaged    bool   // The inline body, or one of the chunks, is damaged.
}

func buildStored(row *operation, key string, state *sourceState, getValue func([]byte) ([]byte, error)) (stored Stored, err error) {
	stored = Stored{Entry: row.Entry, Sequence: row.Sequence, IsDamaged: row.IsDamaged}
	if !row.exists() {
		stored.Key = key
	} else if !row.Entry.IsInline() {
		stored.IsDamaged, err = hasDamagedChunk(&row.Entry, state, getValue)
	}
	return stored, err
}

func (s *Store) getDurableValue(key []byte) ([]byte, error) {
	if err := s.beginRead(); err != nil {
		return nil, err
	}
	defer s.endRead()
	return readValue(s.index, key)
}

// GetEntry returns the durable entry of key, whose Version is zero if there is none.
func (s *Store) GetEntry(source routing.SourceID, key string) (Stored, error) {
	return s.getDurableEntry(source, key, new(operation))
}

// getDurableEntry also sets row, which must be zero.
func (s *Store) getDurableEntry(source routing.SourceID, key string, row *operation) (Stored, error) {
	if s.readerCount.Load()&closedFlag != 0 {
		return Stored{}, ErrClosed
	}
	state := s.getSourceState(source)
	if err := s.lookupEntry(entryName{source, state.keyspace, key}, row, true); err != nil {
		return Stored{}, err
	}
	return buildStored(row, key, state, s.getDurableValue)
}

// ReadEntry returns the durable entry of key and the selected range of its inline body. The bytes are shared and must
// not be modified. If the entry is damaged, ReadEntry returns it together with ErrDamaged.
func (s *Store) ReadEntry(source routing.SourceID, key string, selected object.Range) (Stored, []byte, error) {
	for {
		row := new(operation)
		stored, err := s.getDurableEntry(source, key, row)
		switch {
		case err != nil:
			return stored, nil, err
		case stored.IsDamaged:
			return stored, nil, fmt.Errorf("entry %q: %w", key, ErrDamaged)
		case row.getBodySize() == 0:
			return stored, nil, nil
		}
		body, err := s.readCachedBody(row, selected)
		if !errors.Is(err, ErrDamaged) {
			return stored, body, err
		}
		// Either the row is marked now, or compaction or a write has replaced it. Both change the next lookup.
		if err := s.markDamaged(row); err != nil {
			return stored, nil, err
		}
	}
}

func (s *Store) readCachedBody(row *operation, selected object.Range) ([]byte, error) {
	body, isHit := s.bodyCache.Get(row.Sequence)
	if isHit {
		return slices.Clip(selected.Slice(body)), nil
	}
	body, err := s.loadInlineBody(row, selected)
	if err == nil && int64(len(body)) == row.Entry.Size {
		s.cacheBody(row, body)
	}
	return body, err
}

func (s *Store) cacheBody(row *operation, body []byte) {
	s.bodyCache.Fill(row.Sequence, body, len(body)+len(body)/8) // The allocator rounds sizes up.
}

// readBody reads and verifies the blocks that selected touches. It uses buffer if that is large enough.
func (s *Store) readBody(row *operation, selected object.Range, buffer []byte) ([]byte, error) {
	start, end := selected.Resolve(row.getBodySize())
	if start == end {
		return nil, nil
	}
	blockStart := start / blockSize * blockSize
	length := min((end+blockSize-1)/blockSize*blockSize, row.Entry.Size) - blockStart
	if int64(cap(buffer)) < length {
		buffer = make([]byte, length)
	}
	buffer = buffer[:length]
	var err error
	for range 2 { // Marking a row as damaged starts a repair, so a failure must repeat before it counts.
		err = s.log.ReadAt(buffer, row.Position+seglog.Position(blockStart))
		if err == nil && row.verifyBlocks(buffer, blockStart) {
			return slices.Clip(buffer[start-blockStart : end-blockStart]), nil
		} else if err != nil && !seglog.IsDataLoss(err) {
			return nil, err
		}
	}
	if seglog.IsUnreadable(err) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil, ErrDamaged
}

// loadInlineBody is readBody within maxLoadingBodyBytes.
func (s *Store) loadInlineBody(row *operation, selected object.Range) ([]byte, error) {
	if start, end := selected.Resolve(row.getBodySize()); end-start > maxUncountedLoadBytes {
		_ = s.bodyLoadSlots.Acquire(context.Background(), end-start) // It waits only for other reads of the disk.
		defer s.bodyLoadSlots.Release(end - start)
	}
	return s.readBody(row, selected, nil)
}

// ReadChunk returns the selected range of a chunk, ErrChunkNotFound or ErrDamaged.
func (s *Store) ReadChunk(source routing.SourceID, id object.ChunkID, selected object.Range) ([]byte, error) {
	return s.ReadChunkInto(nil, source, id, selected)
}

// ReadChunkInto is ReadChunk without an allocation: if buffer has a capacity of object.ChunkSize, the result is a part
// of it.
func (s *Store) ReadChunkInto(buffer []byte, source routing.SourceID, id object.ChunkID, selected object.Range) ([]byte, error) {
	for {
		row, err := s.getDurableChunk(source, id)
		switch {
		case err != nil:
			return nil, err
		case !row.exists():
			return nil, fmt.Errorf("chunk %v: %w", id, ErrChunkNotFound)
		case row.IsDamaged:
			return nil, fmt.Errorf("chunk %v: %w", id, ErrDamaged)
		}
		body, err := s.readBody(row, selected, buffer)
		if !errors.Is(err, ErrDamaged) {
			return body, err
		}
		if err := s.markDamaged(row); err != nil {
			return nil, err
		}
	}
}

// HasChunk reports whether source durably holds an undamaged copy of the chunk.
func (s *Store) HasChunk(source routing.SourceID, id object.ChunkID) (bool, error) {
	row, err := s.getDurableChunk(source, id)
	return err == nil && row.exists() && !row.IsDamaged, err
}

func (s *Store) getDurableChunk(source routing.SourceID, id object.ChunkID) (*operation, error) {
	return s.getDurableRow(buildChunkKey(s.getSourceState(source).keyspace, id))
}

func (s *Store) getDurableRow(key []byte) (*operation, error) {
	if err := s.beginRead(); err != nil {
		return absentRow, err
	}
	defer s.endRead()
	return readOperation(s.index, key)
}

// ScanRecords visits the durable records whose keys start with prefix, in key order. visit may retain its arguments.
func (s *Store) ScanRecords(prefix string, visit func(key string, value []byte) error) error {
	return s.scanOperations(buildRecordKey(prefix), func(row *operation) error {
		if row.Entry.Key == segmentListKey {
			return nil
		}
		return visit(row.Entry.Key, row.Data)
	})
}
