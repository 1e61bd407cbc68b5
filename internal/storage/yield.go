package storage

import (
	"runtime"
	"time"

	"github.com/reelhouse/reelstore/internal/base/cpuusage"
	"github.com/reelhouse/reelstore/internal/flow/background"
)

// A compaction of level 0 of the index starts at 4 sublevels. From urgentSublevelCount it does not wait for the budget.
const urgentSublevelCount = 8

func newBackgroundBudget(isSimulation bool) *background.Budget {
	options := background.Options{ProcessorCount: runtime.GOMAXPROCS(0), Now: time.Now}
	if !isSimulation {
		options.Yield, options.ReadThreadTime = yieldToNetwork, cpuusage.ReadThreadTime
	}
	return background.NewBudget(options)
}

// GetBackgroundBudget returns the budget of the store's background work, which the node's transfers share.
func (s *Store) GetBackgroundBudget() *background.Budget { return s.budget }

func (s *Store) isRunning() bool { return s.readerCount.Load()&closedFlag == 0 }

// mayIndexWorkWait reports whether the index's compactions keep up with the writes. An import defers them on purpose.
func (s *Store) mayIndexWorkWait() bool {
	limit, space := urgentSublevelCount, s.counters.space.Load()
	if s.importing.hasBacklog.Load() {
		limit += importSublevelCount
	}
	return space != nil && space.sublevelCount < limit && s.flushWaiterCount.Load() == 0 && s.isRunning()
}

// mayReclamationWait reports whether a tenth of the disk is free, so that no write waits for log compaction or sweeping.
func (s *Store) mayReclamationWait() bool {
	budget := s.space.budget.Load()
	return s.isRunning() && s.getAvailableBytes(budget) > budget.totalBytes/10 && !s.IsNearlyFull()
}

// runReclamationStep runs step, which occupies the disk, and then leaves the disk to requests for their share of the time.
func (s *Store) runReclamationStep(step func() error) error {
	startedAt := time.Now()
	err := step()
	if s.mayReclamationWait() {
		time.Sleep(min(s.budget.ComputePause(time.Since(startedAt)), maintenanceDelay))
	}
	return err
}
