package storage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
)

const (
	// maintenanceBatchSize limits the rows of one background transaction, and so the time that it holds the append lock.
	maintenanceBatchSize = 128
	sweepBatchSize       = 4096
	// maintenanceDelay separates rounds of maintenance.
	maintenanceDelay        = time.Second
	idleMaintenanceInterval = time.Minute
	keyFilterCheckInterval  = 5 * time.Second
)

func (s *Store) startBackground() {
	ctx, cancel := context.WithCancel(context.Background())
	s.stopBackground = cancel
	s.sampleSpace()
	s.grantOverdraft()
	s.background.Go(func() {
		for clock.Sleep(ctx, spaceSampleInterval) == nil {
			s.sampleSpace()
			s.sampleImport()
		}
	})
	s.background.Go(func() { s.runMaintenance(ctx) })
	s.background.Go(func() { s.runExpiry(ctx) })
	s.background.Go(func() {
		for err := error(nil); err == nil && s.getFailure() == nil; err = clock.Sleep(ctx, keyFilterCheckInterval) {
			s.maintainKeyFilter(ctx)
		}
	})
	s.background.Go(func() { s.runProbes(ctx) })
	s.background.Go(func() { s.runScrubber(ctx) })
}

// runMaintenance runs a round after every write, at most once per maintenanceDelay, and rarely while the store is idle.
func (s *Store) runMaintenance(ctx context.Context) {
	ticker := time.NewTicker(idleMaintenanceInterval)
	defer ticker.Stop()
	for s.getFailure() == nil {
		end := s.usage.getEnd()
		if clock.Sleep(ctx, maintenanceDelay) != nil {
			return
		}
		isIdle := s.usage.getEnd() == end
		if err := s.reclaimSpace(ctx, isIdle); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("storage maintenance failed and will be retried", "error", err)
			continue
		}
		if isIdle {
			select {
			case <-s.maintenanceSignal:
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}
}

// Compact reclaims at once the space that background maintenance would reclaim on an idle store.
func (s *Store) Compact(ctx context.Context) error {
	err := s.reclaimSpace(ctx, true)
	s.sampleSpace()
	return err
}

func (s *Store) reclaimSpace(ctx context.Context, isIdle bool) error {
	if err := s.maintenanceSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.maintenanceSlot.Release(1)
	if err := s.sweepDroppedKeyspaces(ctx); err != nil {
		return err
	}
	if err := s.sweepRemovals(ctx); err != nil {
		return err
	}
	return errors.Join(s.compactIndexDeletions(ctx), s.compactSegments(ctx, isIdle))
}

// sweepDroppedKeyspaces subtracts the rows of dropped sources from the segment usage, and then deletes them. It changes
// only the index: a replay of the drop starts it again.
func (s *Store) sweepDroppedKeyspaces(ctx context.Context) error {
	return s.scanPrefix([]byte{tableDropped}, func(key, value []byte) (err error) {
		for cursor := slices.Clone(value); cursor != nil && err == nil; {
			if err = ctx.Err(); err == nil {
				cursor, err = s.sweepBatch(parseTableKey(key), cursor)
			}
		}
		return err
	})
}

// sweepBatch sweeps the rows of keyspace from cursor on. It returns the next cursor, or nil at the end.
func (s *Store) sweepBatch(keyspace uint64, cursor []byte) (next []byte, err error) {
	prefix := buildTableKey(tableKeyspace, keyspace)
	var changes []usageChange
	var damageKeys [][]byte
	var row operation
	slicer := timeSlicer{yield: s.tuning.yield, getPause: s.getReclamationPause}
	err = s.scanRange(cursor, computePrefixEnd(prefix), func(key, value []byte) error {
		if slicer.yieldIfDue(); len(changes) == sweepBatchSize {
			next = slices.Clone(key)
			return errStopScan
		}
		_, err := row.UnmarshalMsg(value)
		if changes = append(changes, row.getUsageChange(-1)); row.IsDamaged {
			damageKeys = append(damageKeys, buildDamageKey(&row))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return next, s.Update(func(t *Transaction) error {
		t.group.usageChanges = append(t.group.usageChanges, changes...)
		for _, key := range damageKeys {
			t.setRow(key, nil)
		}
		if t.setRow(buildTableKey(tableDropped, keyspace), next); next == nil {
			t.group.deletedPrefixes = append(t.group.deletedPrefixes, prefix)
		}
		return nil
	})
}
