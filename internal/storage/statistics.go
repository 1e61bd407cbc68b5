package storage

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/histogram"
	"github.com/reelhouse/reelstore/internal/storage/cache"
)

// Statistics describe the store. Counts start at Open.
type Statistics struct {
	TotalBytes, FreeBytes int64 // Of the filesystem, or of Options.CapacityBytes if that is smaller. The ballast counts as free.
	UsedBytes             int64 // Of the log and the index.
	LiveBytes             int64 // The part of the log that compaction cannot reclaim.
	IndexBytes            int64
	SegmentCount          int
	ReserveBytes          int64 // The free space below which IsNearlyFull is set.
	IsNearlyFull          bool
	AcceptedFill          float64 // See GetAcceptedFill.
	// DeadBodyAge is the longest time for which the log has held a body that no row refers to. It should stay below EraseDeadline.
	DeadBodyAge, EraseDeadline time.Duration

	SyncCount     uint64
	SyncDurations histogram.Snapshot // Of writing and syncing each frame.
	SyncLatency   time.Duration      // Moving average for one frame.
	WrittenBytes  uint64

	CompactedSegmentCount uint64
	ScrubbedBytes         uint64
	DamagedCount          uint64 // Entries and chunks found damaged.
	EntryCache, BodyCache cache.Statistics
}

type counters struct {
	tableBytes                                         atomic.Int64 // Written to the tables of the index, less the deleted ones.
	syncDurations                                      histogram.Durations
	syncCount, writtenBytes                            atomic.Uint64
	syncLatency                                        atomic.Int64
	compactedSegmentCount, scrubbedBytes, damagedCount atomic.Uint64
	isIndexCorrupt                                     atomic.Bool
	isIndexOpen                                        atomic.Bool // Pebble's Open has succeeded.
	hasReplayed                                        bool
	commitStartedAt                                    atomic.Pointer[time.Time] // nil unless the writer is busy with a group.
	transactionStartedAt                               atomic.Pointer[time.Time] // nil unless a transaction runs, which may read the index.

	space atomic.Pointer[spaceSample]
}

func (c *counters) recordSync(duration time.Duration, byteCount int64) {
	c.syncCount.Add(1)
	c.writtenBytes.Add(uint64(byteCount))
	c.syncDurations.Record(duration)
	c.syncLatency.Add((int64(duration) - c.syncLatency.Load()) / 8)
}

// sumWrittenBytes follows the growth of the store between samples.
func (c *counters) sumWrittenBytes() int64 { return int64(c.writtenBytes.Load()) + c.tableBytes.Load() }

// spaceSample is one measurement of the store's files.
type spaceSample struct {
	usedBytes, liveBytes, indexBytes int64
	deadBodyAge                      time.Duration
	segmentCount                     int
	sublevelCount                    int   // Of level 0 of the index.
	writtenBytes                     int64 // The result of sumWrittenBytes at the time.
}

// spaceSampleInterval bounds how late a change of free space by another process is noticed.
const spaceSampleInterval = time.Second

// sampleSpace measures the store's files and the disk, and adjusts the ballast to them.
func (s *Store) sampleSpace() {
	sample := &spaceSample{writtenBytes: s.counters.sumWrittenBytes()}
	previous := cmp.Or(s.counters.space.Load(), &spaceSample{})
	sample.indexBytes, sample.sublevelCount = previous.indexBytes, previous.sublevelCount
	if (previous.indexBytes == 0 || previous.writtenBytes != sample.writtenBytes || s.IsNearlyFull()) && s.beginRead() == nil {
		metrics := s.index.Metrics()
		sample.indexBytes, sample.sublevelCount = int64(metrics.DiskSpaceUsage()), int(metrics.Levels[0].Sublevels)
		s.endRead()
	}
	sample.usedBytes = sample.indexBytes
	now := time.Now()
	s.usage.visitSegments(func(usage *segmentUsage) {
		sample.deadBodyAge = max(sample.deadBodyAge, usage.getDeadBodyAge(now))
		sample.usedBytes += usage.totalBytes
		sample.liveBytes += min(usage.liveBytes, usage.totalBytes)
		sample.segmentCount++
	})
	s.counters.space.Store(sample)
	s.measureSpace()
	s.adjustBallast()
	s.flushIfNearlyFull()
}

// getUsedBytes adds the frames and tables since the last sample to its size. It is 0 during recovery.
func (s *Store) getUsedBytes() int64 {
	sample := s.counters.space.Load()
	if sample == nil {
		return 0
	}
	return sample.usedBytes + s.counters.sumWrittenBytes() - sample.writtenBytes
}

// GetSyncLatency returns Statistics.SyncLatency.
func (s *Store) GetSyncLatency() time.Duration { return time.Duration(s.counters.syncLatency.Load()) }

// GetStatistics returns the current statistics. Sizes are up to a second old.
func (s *Store) GetStatistics() Statistics {
	c := &s.counters
	sample, budget := c.space.Load(), s.space.budget.Load()
	return Statistics{
		TotalBytes: budget.totalBytes, FreeBytes: s.getAvailableBytes(budget), UsedBytes: sample.usedBytes,
		LiveBytes: sample.liveBytes, IndexBytes: sample.indexBytes, SegmentCount: sample.segmentCount,
		ReserveBytes: budget.reserveBytes, IsNearlyFull: s.IsNearlyFull(), AcceptedFill: s.GetAcceptedFill(),
		DeadBodyAge: sample.deadBodyAge, EraseDeadline: s.options.EraseDeadline,
		SyncCount: c.syncCount.Load(), SyncDurations: c.syncDurations.TakeSnapshot(),
		SyncLatency: s.GetSyncLatency(), WrittenBytes: c.writtenBytes.Load(),
		CompactedSegmentCount: c.compactedSegmentCount.Load(), ScrubbedBytes: c.scrubbedBytes.Load(),
		DamagedCount: c.damagedCount.Load(),
		EntryCache:   s.entryCache.GetStatistics(), BodyCache: s.bodyCache.GetStatistics(),
	}
}
