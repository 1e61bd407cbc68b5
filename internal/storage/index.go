package storage

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

const (
	indexDirectoryName = "index"
	// rebuildFileName exists while the index must not be trusted.
	rebuildFileName = "REBUILD"
)

// openIndex opens Pebble without a WAL. Memtables are flushed whole and in order, so after a crash the index is at the
// checkpoint of some earlier batch.
func (s *Store) openIndex() (err error) {
	options := &pebble.Options{
		FS:                 s.options.FS,
		DisableWAL:         true,
		FormatMajorVersion: pebble.FormatTableFormatV6,
		Logger:             indexLogger{s},
		// Pebble charges its memtables to the block cache.
		CacheSize:    s.options.CacheBytes/4 + 3*s.tuning.memtableBytes,
		MemTableSize: uint64(s.tuning.memtableBytes),
		// A write stall in Pebble cannot be interrupted if flushes keep failing. limitUnflushedData stalls instead.
		MemTableStopWritesThreshold: 1 << 10,
		L0StopWritesThreshold:       1 << 20,
		L0CompactionThreshold:       4,
		LBaseMaxBytes:               16 * s.tuning.memtableBytes,
		FlushDelayDeleteRange:       10 * time.Second,
		DisableTableStats:           s.options.IsSimulation,
		EventListener: &pebble.EventListener{
			BackgroundError: s.handleIndexError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.handleIndexCorruption(info.Details) },
		},
	}
	options.TargetFileSizes[0] = s.tuning.memtableBytes / 2
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].IndexBlockSize = 32 << 10
		options.Levels[level].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	s.flusher = flushState{}
	defer func() {
		// Pebble panics if the fsync of its directory fails.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("open the index: %v", cause)
		}
	}()
	s.index, err = pebble.Open(s.getPath(indexDirectoryName), options)
	return err
}

func (s *Store) closeIndex() error {
	index := s.index
	if s.index = nil; index == nil {
		return nil
	}
	return index.Close()
}

// indexLogger adapts Pebble's log to the store's.
type indexLogger struct{ store *Store }

func (l indexLogger) Infof(format string, arguments ...any) {
	l.store.options.Logger.Debug("index", "message", fmt.Sprintf(format, arguments...))
}

func (l indexLogger) Errorf(format string, arguments ...any) {
	l.store.options.Logger.Warn("index", "message", fmt.Sprintf(format, arguments...))
}

func (l indexLogger) Fatalf(format string, arguments ...any) {
	l.store.fail(fmt.Errorf("index: "+format, arguments...))
}

func (s *Store) handleIndexError(err error) {
	if pebble.IsCorruptionError(err) {
		s.handleIndexCorruption(err)
	} else {
		s.fail(fmt.Errorf("index: %w", err))
	}
}

// handleIndexCorruption fails the store and makes the next Open rebuild the index.
func (s *Store) handleIndexCorruption(cause error) {
	if s.counters.isIndexCorrupt.CompareAndSwap(false, true) {
		s.fail(errors.Join(fmt.Errorf("index is corrupt and will be rebuilt: %w", cause), s.createRebuildFile()))
	}
}

// createRebuildFile does not sync, because Pebble may hold a lock. Corruption that a power cut hides is found again.
func (s *Store) createRebuildFile() error {
	file, err := s.options.FS.Create(s.getPath(rebuildFileName), vfs.WriteCategoryUnspecified)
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
	f.logBytes += logBytes
	if f.indexBytes < s.tuning.memtableBytes*7/8 && f.logBytes < s.tuning.maxReplayBytes {
		return nil
	}
	if f.flushed != nil {
		if err := s.waitForFlush(f.flushed); err != nil {
			return err
		}
	}
	f.indexBytes, f.logBytes = 0, 0
	f.flushed, err = s.index.AsyncFlush()
	return err
}

// flushIndex makes every published batch durable.
func (s *Store) flushIndex() error {
	flushed, err := s.index.AsyncFlush()
	if err != nil {
		return err
	}
	return s.waitForFlush(flushed)
}

func (s *Store) waitForFlush(flushed <-chan struct{}) error {
	select {
	case <-flushed:
	case <-s.failed:
	}
	return s.getFailure()
}

// readValue returns a copy of the value of key, or nil. No index value is empty.
func readValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if err != nil {
		return nil, ignoreNotFound(err)
	}
	return bytes.Clone(value), closer.Close()
}

// readOperation returns the operation stored under key, or the zero operation.
func readOperation(reader pebble.Reader, key []byte) (*operation, error) {
	value, closer, err := reader.Get(key)
	if err != nil {
		return absentRow, ignoreNotFound(err)
	}
	decoded, err := decodeOperation(value)
	return decoded, errors.Join(err, closer.Close())
}

// absentRow is the zero operation. It is never modified.
var absentRow = &operation{}

func ignoreNotFound(err error) error {
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	return err
}

// errStopScan ends scanRange without an error.
var errStopScan = errors.New("scan stopped")

// scanRange visits the durable rows from lower up to, but excluding, upper. The arguments of visit are valid only
// during the call.
func (s *Store) scanRange(lower, upper []byte, visit func(key, value []byte) error) error {
	if err := s.beginRead(); err != nil {
		return err
	}
	defer s.endRead()
	iterator, err := s.index.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	return errors.Join(visitRows(iterator, visit), iterator.Close())
}

func visitRows(iterator *pebble.Iterator, visit func(key, value []byte) error) error {
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err == nil {
			err = visit(iterator.Key(), value)
		}
		if errors.Is(err, errStopScan) {
			break
		} else if err != nil {
			return err
		}
	}
	return iterator.Error()
}

func (s *Store) scanPrefix(prefix []byte, visit func(key, value []byte) error) error {
	return s.scanRange(prefix, computePrefixEnd(prefix), visit)
}

// scanOperations visits the entries, chunks, records, removals or damage rows whose keys start with prefix.
func (s *Store) scanOperations(prefix []byte, visit func(*operation) error) error {
	return s.scanPrefix(prefix, func(key, value []byte) error {
		if key[0] == tableKeyspace && !isOperationRow(key) {
			return nil
		}
		decoded, err := decodeOperation(value)
		if err != nil {
			return err
		}
		return visit(decoded)
	})
}
