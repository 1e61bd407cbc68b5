package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/storage/cache"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

const (
	indexDirectoryName = "index"
	// rebuildFileName exists while the index must not be trusted.
	rebuildFileName = "REBUILD"
	// Pebble retries a failed flush at once and for ever. flushRetryDelay keeps that from occupying a core.
	flushRetryDelay = 100 * time.Millisecond
	// The replay of small frames reads every block of the log, and makes two system calls for each frame.
	maxReplayFrames = 8192
)

// openIndex opens Pebble without a WAL. Memtables are flushed whole and in order, so after a crash the index is at the
// checkpoint of some earlier batch.
func (s *Store) openIndex() (err error) {
	options := &pebble.Options{
		FS:                 indexFS{s.getBallastFS(), s},
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             indexLogger{s},
		CacheSize:          computeIndexCacheBytes(s.options.CacheBytes, s.tuning.memtableBytes),
		MaxOpenFiles:       s.options.MaxOpenFiles - s.log.MaxOpenFiles,
		MemTableSize:       uint64(s.tuning.memtableBytes),
		// A write stall in Pebble cannot be interrupted if flushes keep failing. limitUnflushedData stalls instead.
		MemTableStopWritesThreshold: 1 << 10,
		L0StopWritesThreshold:       1 << 20,
		L0CompactionThreshold:       8,
		LBaseMaxBytes:               16 * s.tuning.memtableBytes,
		MaxManifestFileSize:         8 * s.tuning.memtableBytes,
		FlushDelayDeleteRange:       10 * time.Second,
		DisableTableStats:           s.options.IsSimulation,
		EventListener: &pebble.EventListener{
			BackgroundError: s.handleIndexError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.handleIndexCorruption(info.Details) },
		},
	}
	// The default scheduler polls every 100 ms, which only a varying concurrency limit needs, and leaks its goroutine if
	// Open fails. This is the same scheduler without the polling.
	options.Experimental.CompactionScheduler = indexScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), s}
	s.importing.scheduler = options.Experimental.CompactionScheduler
	options.TargetFileSizes[0] = s.tuning.memtableBytes / 2
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].IndexBlockSize = 32 << 10
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	if s.options.IsSimulation {
		options.Experimental.FileCacheShards = 1 // Each shard has a goroutine.
	}
	// Row blocks are faster to write, search and scan. Their writer shares channels through a sync.Pool, which
	// testing/synctest forbids.
	options.Experimental.EnableColumnarBlocks = func() bool { return s.options.IsSimulation }
	if err := s.removeEmptyWALs(); err != nil {
		return err
	}
	// The index holds every key. Pebble would create its directory with mode 0755.
	if err := options.FS.MkdirAll(s.getPath(indexDirectoryName), 0o700); err != nil {
		return err
	}
	options.EnsureDefaults()
	s.entryCache = cache.NewRing(s.options.CacheBytes/2, s.tuning.cacheShardCount) // A rebuild must not see the rows of a failed replay.
	s.flusher, s.tableOptions = flushState{}, options.MakeReaderOptions()
	s.counters.isIndexOpen.Store(false)
	s.index, err = pebble.Open(s.getPath(indexDirectoryName), options)
	s.counters.isIndexOpen.Store(err == nil)
	return err
}

// removeEmptyWALs removes the files that Pebble creates even with DisableWAL. If it finds one, its Open waits for a
// flush, which it retries forever on a disk that refuses writes.
func (s *Store) removeEmptyWALs() error {
	directory := s.getPath(indexDirectoryName)
	names, err := s.options.FS.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, ".log") {
			err = errors.Join(err, s.options.FS.Remove(s.options.FS.PathJoin(directory, name)))
		}
	}
	return err
}

func (s *Store) closeIndex() error {
	index := s.index
	if s.index = nil; index == nil {
		return nil
	}
	return index.Close()
}

// verifyIndexTable checks the block checksums of the table file called name.
func (s *Store) verifyIndexTable(name string) error {
	file, err := indexFS{s.options.FS, s}.Open(s.options.FS.PathJoin(s.getPath(indexDirectoryName), name))
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, s.tableOptions)
	if err != nil {
		_ = readable.Close() // Read-only, so no data is at stake.
		return err
	}
	defer reader.Close()
	return reader.ValidateBlockChecksums()
}

// indexFS turns a failed fsync of the index directory, on which Pebble would panic, into a failure of the store. From
// then on no segment is deleted, so the log can repair whatever state Pebble leaves.
type indexFS struct {
	vfs.FS
	store *Store
}

func (f indexFS) Unwrap() vfs.FS { return f.FS }

func (f indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isManifestName(f.PathBase(name)) {
		return f.store.wrapManifest(f.createFile(name, category))
	}
	return f.createFile(name, category)
}

// createFile fails once the store has, so that Pebble cannot record a second copy of a flush whose outcome is unknown.
func (f indexFS) createFile(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.store.getFailure() != nil {
		if strings.HasSuffix(name, ".sst") {
			time.Sleep(flushRetryDelay)
		}
		return nil, fmt.Errorf("create %s: the store has failed", name)
	}
	file, err := f.FS.Create(name, category)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return newTableFile(file, f.store, category), nil
}

func (f indexFS) Remove(name string) error {
	if f.store.isIndexAbandoned() {
		return nil
	}
	info, statErr := f.Stat(name)
	err := f.FS.Remove(name)
	if err == nil && statErr == nil && strings.HasSuffix(name, ".sst") {
		f.store.counters.tableBytes.Add(-info.Size())
		f.store.measureSpace() // The last measurement, during the compaction, counted both its input and its output.
	}
	return err
}

func (f indexFS) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return indexDirectory{file, f.store}, nil
}

type indexDirectory struct {
	vfs.File
	store *Store
}

func (d indexDirectory) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.store.recordFailure(fmt.Errorf("fsync of the index directory: %w", err))
	}
	return nil
}

// indexLogger adapts Pebble's log to the store's.
type indexLogger struct{ store *Store }

func (l indexLogger) Infof(format string, arguments ...any) {
	l.store.options.Logger.Debug("index", "message", fmt.Sprintf(format, arguments...))
}

func (l indexLogger) Errorf(format string, arguments ...any) {
	l.store.options.Logger.Warn("index", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf reports a broken invariant, or a failed write of the MANIFEST during Open. Pebble expects the process to exit here,
// so what it writes afterwards cannot be trusted.
func (l indexLogger) Fatalf(format string, arguments ...any) {
	l.store.handleIndexCorruption(fmt.Errorf(format, arguments...))
}

func (s *Store) handleIndexError(err error) {
	if pebble.IsCorruptionError(err) {
		s.handleIndexCorruption(err)
	} else if errors.Is(err, errCompactionLacksSpace) {
		s.options.Logger.Warn("a compaction of the index is postponed", "error", err, "delay", indexCompactionRetryDelay)
	} else {
		s.recordFailure(fmt.Errorf("index: %w", err))
	}
}

// handleIndexCorruption fails the store and makes the next Open rebuild the index.
func (s *Store) handleIndexCorruption(cause error) {
	if !s.counters.isIndexCorrupt.Swap(true) || s.getFailure() == nil { // A concurrent call may not have finished.
		s.recordFailure(errors.Join(fmt.Errorf("index is corrupt and will be rebuilt: %w", cause), s.createRebuildFile()))
	}
}

// createRebuildFile does not sync, because Pebble may hold a lock. Corruption that a power cut hides is found again.
func (s *Store) createRebuildFile() error {
	file, err := s.getBallastFS().Create(s.getPath(rebuildFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// discardIndex replaces the index by an empty one. A crash in between leaves the rebuild file.
func (s *Store) discardIndex() error {
	_ = s.closeIndex() // Its content is irrelevant.
	filesystem := s.options.FS
	syncDirectory := func() error { return seglog.SyncDirectory(filesystem, s.options.Directory) }
	for _, step := range []func() error{
		s.createRebuildFile, syncDirectory,
		func() error { return filesystem.RemoveAll(s.getPath(indexDirectoryName)) }, syncDirectory,
		func() error { return filesystem.Remove(s.getPath(rebuildFileName)) }, syncDirectory,
	} {
		if err := step(); err != nil {
			return fmt.Errorf("discard the index: %w", err)
		}
	}
	return s.openIndex()
}

// flushState bounds the memory of the memtables and the time of a replay. Only publishGroup uses it.
type flushState struct {
	indexBytes, logBytes int64           // Published since the last flush began.
	flushed              <-chan struct{} // Closed when the last flush has ended.
}

// limitUnflushedData starts a flush when enough has been published, after waiting for the previous one.
func (s *Store) limitUnflushedData(indexBytes, logBytes int64) (err error) {
	f := &s.flusher
	f.indexBytes += indexBytes
	s.unflushed.addBatch(indexBytes, int64(len(s.deferred.rows.arena)))
	f.logBytes += max(logBytes, s.tuning.maxReplayBytes/maxReplayFrames)
	if f.indexBytes < s.tuning.memtableBytes*7/8 && f.logBytes < s.tuning.maxReplayBytes {
		return nil
	}
	if f.flushed != nil {
		if err := s.waitForFlush(f.flushed); err != nil {
			return err
		}
	}
	s.waitForCompactionIfNearlyFull()
	f.indexBytes, f.logBytes = 0, 0
	f.flushed, err = s.startFlush()
	return err
}

// flushIndex makes every published batch durable.
func (s *Store) flushIndex() error {
	flushed, err := s.startFlush()
	if err != nil {
		return err
	}
	return s.waitForFlush(flushed)
}

func (s *Store) waitForFlush(flushed <-chan struct{}) error {
	s.flushWaiterCount.Add(1)
	defer s.flushWaiterCount.Add(-1)
	select {
	case <-flushed:
	case <-s.failed:
	}
	return s.getFailure()
}
