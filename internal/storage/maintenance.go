package storage

import (
	"context"
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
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
	if err := errors.Join(s.flushDeadSinceIfDue(), s.sweepDroppedKeyspaces(ctx)); err != nil {
		return err
	}
	if err := errors.Join(s.sweepRemovals(ctx), s.trackEarlierSegments()); err != nil {
		return err
	}
	return errors.Join(s.compactIndexDeletions(ctx), s.compactSegments(ctx, isIdle))
}
