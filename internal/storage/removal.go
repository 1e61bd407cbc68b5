package storage

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

// A rebuild needs a removal while another segment holds an earlier operation on its key. Until then compaction carries
// it forward, even past a new row of the key, whose own removal would not cover those segments. So a removal applies only
// to a row in a segment up to its RemovalSegment.

// setHolders makes o cover the segment of previous, and those that previous covers and that still exist.
func (t *Transaction) setHolders(o, previous *operation) {
	switch {
	case previous.exists():
		o.LastHolder = previous.Position.GetSegment()
		last := cmp.Or(previous.LastHolder, o.LastHolder)
		if o.FirstHolder = t.store.usage.findSegment(previous.FirstHolder, last); o.FirstHolder > last {
			o.FirstHolder = o.LastHolder
		}
	case !o.isRemoval():
		o.FirstHolder, o.LastHolder = o.Position.GetSegment(), o.Position.GetSegment()
	}
}

// isRemovalNeeded reports whether a rebuild would need removal after the deletion of its segment. state is that of its source.
func (s *Store) isRemovalNeeded(removal *operation, state *sourceState) bool {
	if removal.Kind == kindEntry || removal.Kind == kindChunk {
		// The removal of a keyspace covers its rows. Otherwise this may be the last record of the source's head.
		if state.keyspace != removal.Keyspace || state.Head == removal.Sequence {
			return state.keyspace == removal.Keyspace
		}
	}
	last := min(cmp.Or(removal.LastHolder, removal.RemovalSegment), removal.Position.GetSegment()-1)
	return removal.FirstHolder <= last && s.usage.findSegment(removal.FirstHolder, last) <= last
}

// relocateRemoval appends removal again if a rebuild still needs it. current is the row that now has its key.
func (t *Transaction) relocateRemoval(removal, current *operation) {
	t.setRow(buildRemovalKey(removal), nil)
	switch state := t.getSourceState(removal.Source); {
	case !t.store.isRemovalNeeded(removal, &state):
	case current.exists() && current.Position.GetSegment() <= removal.RemovalSegment:
		t.recordError(fmt.Errorf("the row of key %q at %v was not relocated before the earlier removal of that key", removal.Entry.Key, current.Position))
	default:
		t.appendOperation(removal, nil, absentRow)
	}
}

// sweepRemovals counts the removals that are no longer needed as garbage, a page in each round while it finds few. It
// changes only the index, and repeats its work after a rebuild.
func (s *Store) sweepRemovals(ctx context.Context) error {
	for ctx.Err() == nil {
		obsolete, next, err := s.listObsoleteRemovals(s.removalCursor)
		if err == nil && len(obsolete) > 0 {
			err = s.Update(func(t *Transaction) error {
				for _, removal := range obsolete {
					t.setRow(buildRemovalKey(removal), nil)
					t.addLiveBytes(removal, -1)
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
		if s.removalCursor = next; next == nil {
			return nil
		} else if len(obsolete) < sweepBatchSize/4 {
			notifyWaiter(s.maintenanceSignal)
			return nil
		}
	}
	return ctx.Err()
}

// listObsoleteRemovals examines one page of removals from cursor on. cursor is nil for the first page, and next after the last.
func (s *Store) listObsoleteRemovals(cursor []byte) (obsolete []*operation, next []byte, err error) {
	if cursor == nil {
		cursor = []byte{tableRemoval}
	}
	rowCount, task := 0, s.budget.StartTask(s.mayReclamationWait)
	defer task.EndSlice()
	err = s.scanRange(cursor, []byte{tableRemoval + 1}, func(key, value []byte) error {
		if task.YieldIfDue(); rowCount == sweepBatchSize {
			next = slices.Clone(key)
			return errStopScan
		}
		rowCount++
		removal, err := decodeOperation(value)
		if err != nil {
			return err
		}
		// A crash can leave the rows of a deleted segment.
		if segment := removal.Position.GetSegment(); s.usage.findSegment(segment, segment) != segment || !s.isRemovalNeeded(removal, s.getSourceState(removal.Source)) {
			obsolete = append(obsolete, removal)
		}
		return nil
	})
	return obsolete, next, err
}
