package storage

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// tablesPerReclamation limits the compactions of the index that one round of maintenance requests.
const tablesPerReclamation = 8

// boundaryMemtableCount estimates the parts of a compaction's input tables that lie outside its key range.
const boundaryMemtableCount = 8

// compactIndexDeletions merges the index tables that have the most deletions into the last level, if the disk is nearly
// full. Pebble selects compactions by the sizes of the levels, so small deletions of large rows can stay above them.
func (s *Store) compactIndexDeletions(ctx context.Context) error {
	if !s.IsNearlyFull() || s.importing.isCompactionDeferred.Load() {
		return nil
	}
	if err := s.beginRead(); err != nil {
		return err
	}
	defer s.endRead()
	levels, err := s.index.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	tables := slices.DeleteFunc(slices.Concat(levels[1:len(levels)-1]...), func(table pebble.SSTableInfo) bool {
		return table.Properties.NumDeletions*4 <= table.Properties.NumEntries
	})
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int {
		return cmp.Compare(b.Properties.NumDeletions, a.Properties.NumDeletions)
	})
	// indexScheduler may defer a requested compaction. One that has started continues after the timeout.
	ctx, cancel := context.WithTimeout(ctx, compactionWaitTimeout)
	defer cancel()
	for _, table := range tables[:min(len(tables), tablesPerReclamation)] {
		inputBytes, err := s.index.EstimateDiskUsage(table.Smallest.UserKey, table.Largest.UserKey)
		if err != nil {
			return err
		}
		// A compaction that runs out of space defers all others.
		if !s.hasCompactionSpace(int64(inputBytes) + boundaryMemtableCount*s.tuning.memtableBytes) {
			continue
		}
		err = s.index.Compact(ctx, table.Smallest.UserKey, append(slices.Clone(table.Largest.UserKey), 0), false)
		if errors.Is(err, errCompactionLacksSpace) || errors.Is(err, context.DeadlineExceeded) {
			break
		} else if err != nil {
			return err
		}
	}
	return nil
}
