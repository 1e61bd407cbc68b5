package storage

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Options configure Open. Directory and NodeID are required; zero values of the other fields select defaults.
type Options struct {
	FS        vfs.FS // Default: the operating system's.
	Directory string
	NodeID    routing.NodeID
	Mark      Mark // Default: an empty MemoryMark. The caller closes it, after the store.
	// CacheBytes is shared by the entry cache (half), the body cache and the index block cache. Default: 256 MiB.
	CacheBytes int64
	// IsSimulation selects segments, memtables and caches of a few KiB, and a scrub every minute.
	IsSimulation bool
	// SimulatesResume keeps the incarnation of a disk that is at its mark, as a machine does that resumes from a snapshot
	// of its memory. It is unsafe, and exists so that the simulation can inject that fault (journal/designs/incarnations.md).
	SimulatesResume bool
	Logger          *slog.Logger

	// OnProgress, unless nil, receives a description of each long step of Open.
	OnProgress func(string)
	// OnFatal is called once, after a failed write or fsync or on index corruption. No Update succeeds afterwards; the
	// store must be closed and opened again. It must not block or call Close.
	OnFatal func(error)
	// OnDamage is called after an entry or chunk has been marked as damaged, and when ReadEntries meets an entry
	// that has a damaged chunk. It must not block.
	OnDamage func(Damage)

	SegmentBytes        int64         // Size at which a segment is sealed. Default: 1/8 of the reserve, from 1 to 64 MiB.
	BlobLifetime        time.Duration // Of an unreferenced blob after its last chunk, renewal or unpin. Default: object.BlobLifetime.
	EraseDeadline       time.Duration // Within which a dead body leaves the log. Default: DefaultEraseDeadline.
	ScrubInterval       time.Duration // Delay between passes of the scrubber. Default: 24 h.
	ScrubBytesPerSecond int64         // Default: 16 MiB.
	// ReserveBytes is the free space below which IsNearlyFull is true. Default: 2% of the disk, from 256 MiB to 4 GiB,
	// and at most a quarter of it.
	ReserveBytes int64
	// CapacityBytes limits the size of the store below that of its filesystem. Default: no limit.
	CapacityBytes int64
	// MaxOpenFiles bounds the segments (a third) and index tables that stay open. It is from MinOpenFiles to its default,
	// DefaultOpenFiles.
	MaxOpenFiles int
	// ShouldRebuildIndex discards the index and rebuilds it from the log.
	ShouldRebuildIndex bool
}

// Bounds of Options.MaxOpenFiles. Pebble needs 74 files at least.
const (
	MinOpenFiles     = 128
	DefaultOpenFiles = 1536
)

// The levels and tables of the index scale with the memtable. On a small disk it is smaller, so that the output of a
// compaction, up to 24 memtables, fits into the part of the reserve that uploads leave.
const (
	defaultMemtableBytes = 16 << 20
	minMemtableBytes     = 128 << 10
	memtablesPerReserve  = 64
)

// minPrewriteBytes divides the size of every segment that ends in pre-written zeros.
const minPrewriteBytes = 4 << 10

// tuning holds the sizes that differ between production and simulation.
type tuning struct {
	memtableBytes      int64
	maxReplayBytes     int64 // Log bytes after which the index is flushed even if its memtable is not full.
	prewriteBytes      int64
	maxDeferredRows    int
	maxAcceptedBytes   int64
	tableBufferBytes   int
	cacheShardCount    int
	keyFilterWordCount int
}

func (o *Options) applyDefaults() (tuning, error) {
	switch {
	case o.Directory == "" || o.NodeID == "":
		return tuning{}, errors.New("the options Directory and NodeID must not be empty")
	case o.SegmentBytes < 0 || o.SegmentBytes > 1<<30:
		return tuning{}, fmt.Errorf("SegmentBytes is %d, expected 0 to %d", o.SegmentBytes, 1<<30)
	case min(o.CacheBytes, o.ScrubBytesPerSecond, o.ReserveBytes, o.CapacityBytes) < 0:
		return tuning{}, errors.New("CacheBytes, ScrubBytesPerSecond, ReserveBytes and CapacityBytes must not be negative")
	case o.ScrubInterval < 0 || o.EraseDeadline < 0:
		return tuning{}, errors.New("ScrubInterval and EraseDeadline must not be negative")
	case o.BlobLifetime != 0 && (o.BlobLifetime < time.Second || o.BlobLifetime > maxBlobLifetime):
		return tuning{}, fmt.Errorf("BlobLifetime is %v, expected 1s to %v", o.BlobLifetime, maxBlobLifetime)
	}
	if o.FS == nil {
		o.FS = vfs.Default
	}
	sizes := tuning{memtableBytes: defaultMemtableBytes, maxReplayBytes: 512 << 20, prewriteBytes: 256 << 10, cacheShardCount: 512, keyFilterWordCount: 1 << 20,
		tableBufferBytes: 128 << 10, maxDeferredRows: 8192, maxAcceptedBytes: 32 << 20}
	if o.IsSimulation {
		sizes = tuning{memtableBytes: 128 << 10, maxReplayBytes: 256 << 10, prewriteBytes: 4 << 10, cacheShardCount: 4, keyFilterWordCount: 16,
			tableBufferBytes: 8 << 10, maxDeferredRows: 96, maxAcceptedBytes: 1 << 20}
		o.CacheBytes = cmp.Or(o.CacheBytes, 256<<10)
		o.SegmentBytes = cmp.Or(o.SegmentBytes, 32<<10)
		o.ScrubInterval = cmp.Or(o.ScrubInterval, time.Minute)
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, 256<<20)
	o.MaxOpenFiles = min(max(cmp.Or(o.MaxOpenFiles, DefaultOpenFiles), MinOpenFiles), DefaultOpenFiles)
	o.SegmentBytes = cmp.Or(o.SegmentBytes, computeSegmentBytes(o))
	sizes.prewriteBytes = min(sizes.prewriteBytes, max(o.SegmentBytes/256/minPrewriteBytes, 1)*minPrewriteBytes) // It also sizes the reserved space.
	totalBytes, _ := readDiskSpace(o)
	sizes.memtableBytes = min(sizes.memtableBytes, max(computeReserveBytes(o, totalBytes)/memtablesPerReserve, minMemtableBytes))
	o.EraseDeadline = cmp.Or(o.EraseDeadline, DefaultEraseDeadline)
	o.BlobLifetime = cmp.Or(o.BlobLifetime, object.BlobLifetime)
	o.ScrubInterval = cmp.Or(o.ScrubInterval, 24*time.Hour)
	o.ScrubBytesPerSecond = cmp.Or(o.ScrubBytesPerSecond, 16<<20)
	if o.Mark == nil {
		o.Mark = &MemoryMark{}
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	return sizes, nil
}

// computeIndexCacheBytes returns the size of Pebble's block cache, to which Pebble also charges its memtables.
func computeIndexCacheBytes(cacheBytes, memtableBytes int64) int64 {
	return cacheBytes/4 + 3*memtableBytes
}

// EstimateOffHeapBytes returns the memory of a store that the Go runtime's memory limit does not count. With cgo, Pebble
// takes its block cache from malloc, which adds fragmentation.
func EstimateOffHeapBytes(cacheBytes int64) int64 {
	if !usesCAllocator {
		return 0
	}
	return computeIndexCacheBytes(cacheBytes, defaultMemtableBytes) + 32<<20
}
