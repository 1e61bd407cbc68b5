package storage

import (
	"errors"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// A failed read does not prove that a body is gone, and an outage may fail the reads of all its copies. So a damaged row
// retains the position of its body, and compaction keeps that segment until the row is replaced or the body is read and wrong.

const positionLength = 8

// retainBody appends the position of the body, if there is one, to the block checksums of a row that is being marked as damaged.
func (o *operation) retainBody() {
	if o.Position != 0 {
		o.Data = appendWords(slices.Clone(o.Data), uint64(o.Position))
	}
}

// getRetainedBody returns the row as it was before retainBody, or nil.
func (o *operation) getRetainedBody() *operation {
	length := len(o.Data) - positionLength
	if !o.IsDamaged || length < 0 {
		return nil
	}
	original := *o
	original.IsDamaged, original.Position, original.Data = false, seglog.Position(decodeWord(o.Data[length:], 0)), o.Data[:length]
	return &original
}

// getBodyRow returns the durable row of key, or of chunk if key is empty.
func (s *Store) getBodyRow(source routing.SourceID, key string, chunk object.ChunkID) (*operation, error) {
	if key == "" {
		return s.getDurableChunk(source, chunk)
	}
	row := new(operation)
	_, err := s.getDurableEntry(source, key, row)
	return row, err
}

// isRetainedBodyLost reports whether the body of a result of getRetainedBody is wrong or gone, rather than intact or unreadable.
func (s *Store) isRetainedBodyLost(original *operation) bool {
	_, err := s.readBody(original, object.Range{}, nil)
	return errors.Is(err, ErrDamaged) && !seglog.IsUnreadable(err)
}

// IsBodyLost reports whether the entry of key, or chunk if key is empty, is damaged beyond the reach of RereadBody.
func (s *Store) IsBodyLost(source routing.SourceID, key string, chunk object.ChunkID) (bool, error) {
	row, err := s.getBodyRow(source, key, chunk)
	if err != nil || !row.IsDamaged {
		return false, err
	}
	original := row.getRetainedBody()
	return original == nil || s.isRetainedBodyLost(original), nil
}

// RereadBody repairs the damaged entry of key, or chunk if key is empty, if its body has become readable again.
func (s *Store) RereadBody(source routing.SourceID, key string, chunk object.ChunkID) (isRepaired bool, err error) {
	row, err := s.getBodyRow(source, key, chunk)
	original := row.getRetainedBody()
	if err != nil || original == nil {
		return false, err
	}
	body, err := s.readBody(original, object.Range{}, nil)
	if errors.Is(err, ErrDamaged) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err = s.Update(func(t *Transaction) error {
		current, err := t.getCurrentRow(row)
		if err == nil && current.isSameRow(row) {
			isRepaired, err = t.putRow(original, body, current, row.Keyspace)
		}
		return err
	})
	return isRepaired && err == nil, err
}

// listRetainedSegments returns those of candidates that hold the body of a damaged row, unless that body is known to be wrong.
func (s *Store) listRetainedSegments(candidates []segmentUsage) (map[seglog.SegmentID]bool, error) {
	isRetained := map[seglog.SegmentID]bool{}
	if len(candidates) == 0 {
		return isRetained, nil
	}
	for _, candidate := range candidates {
		isRetained[candidate.id] = false
	}
	return isRetained, s.scanOperations([]byte{tableDamage}, func(row *operation) error {
		original := row.getRetainedBody()
		if original == nil || s.getSourceState(row.Source).keyspace != row.Keyspace {
			return nil
		}
		segment := original.Position.GetSegment()
		if isKnown, isCandidate := isRetained[segment]; isCandidate && !isKnown {
			isRetained[segment] = !s.isRetainedBodyLost(original)
		}
		return nil
	})
}
