package storage

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The index writes its files in the background. This file makes those writes a part of the space budget.

const (
	compactionCategory        vfs.DiskWriteCategory = "pebble-compaction"
	indexCompactionRetryDelay                       = 30 * time.Second
	compactionWaitTimeout                           = time.Second
	compactionPollInterval                          = 10 * time.Millisecond
)

var errCompactionLacksSpace = errors.New("the disk has too little space for the output of the compaction")

// compactionOutput fails a compaction of the index before it takes the space that the log's compaction needs. Pebble then
// deletes its output. It may use the space of deletes, which grow the index until a compaction has run.
type compactionOutput struct {
	file  io.Writer
	store *Store
}

func (o compactionOutput) Write(data []byte) (int, error) {
	s := o.store
	if s.measureSpace(); !s.hasCompactionSpace(int64(len(data))) {
		s.importing.lastSpaceFailure.Store(new(time.Now()))
		s.importing.isCompactionDeferred.Store(true)
		return 0, errCompactionLacksSpace
	}
	return o.file.Write(data)
}

func (s *Store) hasCompactionSpace(outputBytes int64) bool {
	return s.checkFloor(ClassReclaim, outputBytes+s.space.budget.Load().getFloor(ClassReclaim)) == nil
}

// waitForCompactionIfNearlyFull delays a flush, and with it the commits. Deletes that outran the compactions of the index
// would leave no space for their output.
func (s *Store) waitForCompactionIfNearlyFull() {
	s.flushWaiterCount.Add(1) // The compaction then takes no pauses.
	defer s.flushWaiterCount.Add(-1)
	for start := time.Now(); s.IsNearlyFull() && time.Since(start) < compactionWaitTimeout && s.index.Metrics().Compact.NumInProgress > 0; {
		time.Sleep(compactionPollInterval)
	}
}

// unflushedIndex estimates the bytes that the index will write for the batches that it holds in memory.
type unflushedIndex struct {
	mutex         sync.Mutex
	openBytes     int64 // Of the batches since the last flush began.
	deferredBytes int64
	flushingBytes int64
	flushed       <-chan struct{} // Closed when the flushes of flushingBytes have ended.
}

func (u *unflushedIndex) addBatch(batchBytes, deferredBytes int64) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.openBytes, u.deferredBytes = u.openBytes+batchBytes, deferredBytes
}

func (u *unflushedIndex) getOpenBytes() int64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.openBytes
}

func (u *unflushedIndex) getBytes() int64 {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	select {
	case <-u.flushed:
		u.flushingBytes = 0
	default:
	}
	return u.openBytes + u.deferredBytes + u.flushingBytes
}

// startFlush starts to flush every published batch. It does not hold the mutex meanwhile, because Pebble may create a file.
func (s *Store) startFlush() (flushed <-chan struct{}, err error) {
	u := &s.unflushed
	u.getBytes() // Forgets the flushes that have ended.
	byteCount := u.getOpenBytes()
	if flushed, err = s.index.AsyncFlush(); err == nil {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		byteCount = min(byteCount, u.openBytes) // Another flush may have started too.
		u.openBytes, u.flushingBytes, u.flushed = u.openBytes-byteCount, u.flushingBytes+byteCount, flushed
	}
	return flushed, err
}

// flushIfNearlyFull replaces the estimate of the unflushed bytes, which is high, by their real size.
func (s *Store) flushIfNearlyFull() {
	if s.IsNearlyFull() && s.unflushed.getOpenBytes() > s.space.budget.Load().headroomBytes/16 && s.getFailure() == nil && s.beginRead() == nil {
		defer s.endRead()
		if _, err := s.startFlush(); err != nil {
			s.recordFailure(err)
		}
	}
}
