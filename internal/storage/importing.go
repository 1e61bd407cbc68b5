package storage

import (
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A backfill imports many small entries that nobody reads soon. Its frames bypass the page cache, and the index is
// compacted less often while it lasts. See journal/replication-protocol.md.

const (
	// Only a backfill writes bodies below maxImportedBodySize in a bulk transaction.
	maxImportedBodySize = 32 << 10
	minImportFrameBytes = 128 << 10
	// An import lasts while each spaceSampleInterval adds minImportedCount entries.
	minImportedCount = 2000
	// Keys arrive in random order, so each compaction of level 0 rewrites most of the bucket's index.
	importSublevelCount = 20
)

// importState tells whether a large import is in progress.
type importState struct {
	entryCount           atomic.Int64 // Since the last call of sampleImport.
	isCompactionDeferred atomic.Bool
	lastSpaceFailure     atomic.Pointer[time.Time] // Of a compaction of the index.
	scheduler            pebble.CompactionScheduler
}

func (t *Transaction) countImportedBody(body []byte) {
	if t.isBulk && len(body) < maxImportedBodySize {
		t.group.importedBytes += int64(len(body))
		t.store.importing.entryCount.Add(1)
	}
}

func (g *group) isMostlyImported() bool {
	return g.importedBytes >= max(minImportFrameBytes, int64(g.header.BodyLength)*3/4)
}

// sampleImport decides whether compactions of the index are deferred until its next call.
func (s *Store) sampleImport() {
	state := &s.importing
	shouldDefer := state.entryCount.Swap(0) >= minImportedCount && s.counters.space.Load().sublevelCount < importSublevelCount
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
