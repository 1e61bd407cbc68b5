// Package storage is a node's storage engine: an append-only log shared by all sources, and a Pebble index of it that
// holds the keys and the change feeds. docs/internals/storage.md describes the format and the recovery rules.
package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/base/idmap"
	"github.com/reelhouse/reelstore/internal/flow/background"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage/cache"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// Errors of the store. They may be wrapped.
var (
	ErrClosed        = errors.New("store is closed")
	ErrDamaged       = errors.New("stored data is damaged")
	ErrChunkNotFound = errors.New("chunk not found")
)

const logDirectoryName = "log"

// Store is one data directory. Its methods are safe for concurrent use.
type Store struct {
	options       Options
	tuning        tuning
	directoryLock io.Closer
	identity      identityFile // Constant once Open has returned.

	nextIdentityMutex sync.Mutex
	nextIdentity      *identityFile // See updateIdentityFiles.

	log    *seglog.Log
	writer *seglog.Writer

	// Durable state, changed only by publishGroup.
	publishMutex sync.Mutex // Held while a batch changes index, deferred, accepted and sources.
	index        *pebble.DB
	deferred     deferredRows
	accepted     acceptedTable
	tableOptions sstable.ReaderOptions
	sources      idmap.Map[routing.SourceID, sourceState]
	usage        usageTable
	entryCache   *cache.Ring          // Encoded rows by live index key; empty for an absent key.
	bodyCache    *cache.Cache[[]byte] // By sequence.
	keyFilter    atomic.Pointer[keyFilter]
	emptyRanges  emptyRangeTable
	flusher      flushState
	indexReads   readRetrier
	unflushed    unflushedIndex
	space        spaceState
	ballast      ballast

	appender         appendState
	budget           *background.Budget
	pacing           atomic.Pointer[pacingLimits]
	importing        importState
	flushWaiterCount atomic.Int32
	bulkSlots        *semaphore.Weighted
	bodyLoadSlots    *semaphore.Weighted
	counters         counters

	// readerCount holds the number of reads in progress, plus closedFlag once Close has been called.
	readerCount     atomic.Int64
	readersFinished chan struct{}
	isOpen          atomic.Bool // Recovery has finished.

	failure atomic.Pointer[error]
	failed  chan struct{}

	declareLostOnce     sync.Once
	upgradedIncarnation routing.Incarnation // See GetProvenUpgrade.
	stampLock           chan struct{}       // Serializes RenewStamp.

	maintenanceSignal chan struct{}
	maintenanceSlot   *semaphore.Weighted                  // Serializes reclaimSpace.
	removalCursor     []byte                               // Of sweepRemovals. Guarded by maintenanceSlot.
	measuredSegments  map[seglog.SegmentID]measuredSegment // Guarded by maintenanceSlot.
	stopBackground    context.CancelFunc
	background        sync.WaitGroup
	pipeline          sync.WaitGroup
}

// Open opens or creates the store in options.Directory, replays the log, and decides from the mark whether the node
// keeps its incarnation.
func Open(options Options) (*Store, error) {
	sizes, err := options.applyDefaults()
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	bodyShardCount := min(max(options.CacheBytes/4/(4*object.MaxInlineSize), 1), 256)
	s := &Store{
		options:           options,
		tuning:            sizes,
		budget:            newBackgroundBudget(options.IsSimulation),
		bodyCache:         cache.New[[]byte](options.CacheBytes/4, int(bodyShardCount)),
		emptyRanges:       emptyRangeTable{probes: make(chan []byte, probeQueueLength)},
		bulkSlots:         semaphore.NewWeighted(maxBulkBytes),
		bodyLoadSlots:     semaphore.NewWeighted(maxLoadingBodyBytes),
		readersFinished:   make(chan struct{}, 1),
		failed:            make(chan struct{}),
		stampLock:         make(chan struct{}, 1),
		maintenanceSignal: make(chan struct{}, 1),
		measuredSegments:  map[seglog.SegmentID]measuredSegment{},
		maintenanceSlot:   semaphore.NewWeighted(1),
	}
	s.SetUtilization(0)
	r := &recovery{Store: s, mark: options.Mark.Load(), unreadable: map[seglog.SegmentID]bool{}}
	if err := r.recoverState(); err != nil {
		return nil, fmt.Errorf("open store in %s: %w", options.Directory, errors.Join(err, s.closeFiles()))
	}
	s.startPipeline()
	if err = s.syncCopiedFiles(); err == nil {
		err = r.finishSegmentCheck()
	}
	if err == nil {
		err = s.finishChunkCheck()
	}
	if err == nil {
		err = s.finishBodyCheck()
	}
	if err == nil {
		err = s.trimLineage()
	}
	if err != nil {
		s.stopPipeline()
		return nil, fmt.Errorf("open store in %s: %w", options.Directory, errors.Join(err, s.closeFiles()))
	}
	s.isOpen.Store(true)
	s.startBackground()
	return s, nil
}

// Close waits for the Updates and reads in progress, flushes the index and ends every goroutine of the store.
// Later calls of any method return ErrClosed.
func (s *Store) Close() error {
	s.stopBackground()
	s.background.Wait()
	previous := s.readerCount.Or(closedFlag)
	if previous&closedFlag != 0 {
		return ErrClosed
	}
	if previous > 0 {
		<-s.readersFinished
	}
	s.stopPipeline()
	var err error
	if s.getFailure() == nil {
		err = s.flushIndex()
	}
	return errors.Join(err, s.closeFiles())
}

func (s *Store) closeFiles() (err error) {
	if s.writer != nil {
		err = s.writer.Close()
	}
	if s.log != nil {
		s.log.Close()
	}
	err = errors.Join(err, s.closeIndex())
	if s.directoryLock != nil {
		err = errors.Join(err, s.directoryLock.Close())
	}
	return err
}

const closedFlag = 1 << 62

// beginRead keeps the index open until endRead. Pebble panics if it is used after Close.
func (s *Store) beginRead() error {
	for {
		count := s.readerCount.Load()
		if count&closedFlag != 0 {
			return ErrClosed
		}
		if s.readerCount.CompareAndSwap(count, count+1) {
			return nil
		}
	}
}

func (s *Store) endRead() {
	if s.readerCount.Add(-1) == closedFlag {
		s.readersFinished <- struct{}{}
	}
}

// recordFailure stops all further commits.
func (s *Store) recordFailure(cause error) {
	err := fmt.Errorf("store in %s has failed: %w", s.options.Directory, cause)
	if !s.failure.CompareAndSwap(nil, &err) {
		return
	}
	close(s.failed)
	s.options.Logger.Error("storage failure; the node must restart", "error", err)
	if s.options.OnFatal != nil && s.isOpen.Load() {
		s.options.OnFatal(err)
	}
}

func (s *Store) getFailure() error {
	if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Store) getPath(name string) string { return s.options.FS.PathJoin(s.options.Directory, name) }
