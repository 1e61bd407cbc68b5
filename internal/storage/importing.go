package storage

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A backfill imports many small entries that nobody reads soon. Its frames bypass the page cache, and the index is
// compacted less often while it lasts. See journal/designs/replication-protocol.md.

const (
	// Only a backfill writes bodies below maxImportedBodySize in a bulk transaction.
	maxImportedBodySize = 32 << 10
	minImportFrameBytes = 128 << 10
	// A group with minImportGroupCount imported entries is background work, and its feed rows are a sorted run already.
	minImportGroupCount = 32
	// The publication of imported entries takes about publicationCostFactor times as long as their transaction.
	publicationCostFactor = 2
	// An import lasts while each spaceSampleInterval adds minImportedCount entries.
	minImportedCount = 2000
	// Keys arrive in random order, so each compaction of level 0 rewrites most of the bucket's index.
	importSublevelCount = 20
)

// importState tells whether a large import is in progress.
type importState struct {
	entryCount           atomic.Int64 // Since the last call of sampleImport.
	isCompactionDeferred atomic.Bool
	hasBacklog           atomic.Bool               // The sublevels of level 0 are still those of an import.
	lastSpaceFailure     atomic.Pointer[time.Time] // Of a compaction of the index.
	scheduler            pebble.CompactionScheduler
}

func (t *Transaction) countImportedBody(body []byte) {
	if t.isBulk && len(body) < maxImportedBodySize {
		t.group.importedBytes += int64(len(body))
		t.group.importedCount++
		t.store.importing.entryCount.Add(1)
	}
}

// runChargingImports runs fn and, if that imports a batch, charges the budget for it and for its publication. Otherwise
// the next batches would start before the charge, and form a group whose publication delays requests for several slices.
func (t *Transaction) runChargingImports(fn func(*Transaction) error) error {
	budget, importedCount := t.store.budget, t.group.importedCount
	task := budget.StartTask(nil)
	err := fn(t)
	if err == nil && t.group.importedCount >= importedCount+minImportGroupCount {
		estimate := publicationCostFactor * task.EndSlice()
		t.group.prepaidTime += estimate
		budget.Charge(estimate)
	}
	return err
}

func (g *group) isMostlyImported() bool {
	return g.importedBytes >= max(minImportFrameBytes, int64(g.header.BodyLength)*3/4)
}

// sampleImport decides whether compactions of the index are deferred until its next call.
func (s *Store) sampleImport() {
	state := &s.importing
	isImporting, sublevelCount := state.entryCount.Swap(0) >= minImportedCount, s.counters.space.Load().sublevelCount
	state.hasBacklog.Store(isImporting || state.hasBacklog.Load() && sublevelCount >= urgentSublevelCount)
	shouldDefer := isImporting && sublevelCount < importSublevelCount
	if last := state.lastSpaceFailure.Load(); last != nil && time.Since(*last) < indexCompactionRetryDelay {
		shouldDefer = true
	}
	if state.isCompactionDeferred.Swap(shouldDefer) && !shouldDefer {
		// Pebble does not ask again for a compaction that was refused. Its scheduler starts that when another one ends.
		if isGranted, grant := state.scheduler.TrySchedule(); isGranted {
			grant.Done()
		}
	}
}
