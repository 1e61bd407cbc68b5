package storage

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

const (
	// An Update waits for the next group once the open one has maxGroupBytes.
	maxGroupBytes = 12 << 20
	// maxTransactionBytes keeps segment offsets within 32 bits.
	maxTransactionBytes = 1 << 30
	// maxBulkBytes limits the bytes of UpdateBulk calls in progress. For smallWriteWindow after the write of a small
	// object the limit is maxSharedBulkBytes, which bounds the delay that they add to the next one.
	maxBulkBytes       = 24 << 20
	maxSharedBulkBytes = 4 << 20
	smallWriteWindow   = 2 * time.Second
	asyncLockTimeout   = 100 * time.Microsecond
	// The changes of UpdateLazily wait for another update, whose fdatasync they would share, for minLazyDelay or as long as
	// lazyDelaySyncCount fdatasyncs take. An fdatasync of their own would delay the next write by that time.
	minLazyDelay       = 5 * time.Millisecond
	lazyDelaySyncCount = 2
	// The buffers of a larger group are not reused.
	maxSpareBytes = 4 << 20
)

// group is the transactions of one frame, one fdatasync and one index batch. It passes through three stages, which
// overlap for consecutive groups: open to Updates, being written, being published.
type group struct {
	groupContent
	// rows are the changes to the index. Transactions read them until the group is published.
	rows        *rowSet
	completions []completion

	updateCount int
	targetCount int // The updates for which the writer waits.
	targetBytes int64
	end         checkpoint
	isPublished atomic.Bool
	done        chan struct{}
	err         error
}

// groupContent is everything but rows that a transaction changes. Its slices are append-only, so a copy is a savepoint.
type groupContent struct {
	header          seglog.Header
	bodies          [][]byte // The callers' slices; they block in Update until the group is done.
	metadata        []byte
	deletedPrefixes [][]byte
	usageChanges    []usageChange
	acceptedChanges []acceptedChange
	acceptedBytes   int64 // Of the operations in acceptedChanges.
	callbacks       []func()
	hasSmallWrite   bool
	importedBytes   int64
	importedCount   int
	prepaidTime     time.Duration // What imports have charged to the budget for the publication of the group.
	needsFrame      bool          // Write a frame even if there is no operation.
}

// completion is the end of one TryUpdateAsync.
type completion struct {
	done func(error)
	err  error // Of the transaction.
}

func newGroup(start checkpoint, rows *rowSet) *group {
	header := seglog.Header{Position: start.position, Sequence: start.sequence, DeletedCount: start.deletedCount}
	return &group{groupContent: groupContent{header: header}, rows: rows, end: start, done: make(chan struct{})}
}

func (g *group) getSize() int64 { return int64(g.header.BodyLength) + int64(len(g.metadata)) }

// isReady reports whether waiting for more updates would gain little.
func (g *group) isReady() bool {
	return g.updateCount >= g.targetCount || g.getSize() >= g.targetBytes || !g.hasFrame()
}

func (g *group) hasFrame() bool { return g.needsFrame || len(g.metadata) > 0 }

// appendState is the append lock and what it protects.
type appendState struct {
	mutex       sync.Mutex
	groupOpened sync.Cond
	// groups are the unpublished groups, oldest first. The last one is open.
	groups      []*group
	transaction Transaction // Reused by every Update.
	isStopping  bool
	// wakeWriter is signaled by the first update of a group, and endDelay when it is ready.
	wakeWriter, endDelay chan struct{}
	lazyTimer            *time.Timer // Signals wakeWriter.
	spare                *group      // A published group whose buffers the next one reuses.

	// These are read without the lock.
	isContended    atomic.Bool // The last tryLock timed out.
	lastSmallWrite atomic.Pointer[time.Time]
}

// tryLock waits up to asyncLockTimeout for the append lock, and not at all if the previous call failed.
func (a *appendState) tryLock() (isLocked bool) {
	if isLocked = a.mutex.TryLock(); !isLocked && !a.isContended.Load() {
		for start := time.Now(); !isLocked && time.Since(start) < asyncLockTimeout; isLocked = a.mutex.TryLock() {
			runtime.Gosched()
		}
	}
	a.isContended.Store(!isLocked)
	return isLocked
}

// dropPublishedGroups removes the groups that transactions no longer need to read.
func (a *appendState) dropPublishedGroups() {
	for a.groups[0].isPublished.Load() {
		if cap(a.groups[0].rows.arena) <= maxSpareBytes {
			a.spare = a.groups[0]
		}
		a.groups = slices.Delete(a.groups, 0, 1)
	}
}

func (a *appendState) openGroup(start checkpoint) {
	a.dropPublishedGroups()
	if a.spare == nil {
		a.spare = &group{rows: new(rowSet)}
	}
	a.spare.rows.truncate(0)
	opened := newGroup(start, a.spare.rows)
	clear(a.spare.acceptedChanges)
	opened.metadata, opened.usageChanges, opened.acceptedChanges = a.spare.metadata[:0], a.spare.usageChanges[:0], a.spare.acceptedChanges[:0]
	a.spare = nil
	a.groups = append(a.groups, opened)
	a.groupOpened.Broadcast()
}

func (a *appendState) getOpenGroup() *group { return a.groups[len(a.groups)-1] }

// Update runs fn under the append lock. fn sees its own changes and those of every earlier Update, durable or not. Its
// changes are atomic, and an error from fn discards them. Update returns once they, and everything that fn could have
// observed, are durable, covered by the mark and visible to reads. Bodies are not retained after that.
//
// fn must not block, or call methods of the store that read bodies or write.
func (s *Store) Update(fn func(*Transaction) error) error {
	joined, err := s.runTransaction(fn, updateMode{})
	if joined == nil {
		return err
	}
	if <-joined.done; joined.err != nil {
		return joined.err
	}
	return err
}

// TryUpdateAsync is Update without a waiting goroutine. It runs fn before it returns, and calls done with the result that
// Update would return. done runs on the commit goroutine, so it must not block or call Update. Bodies are retained until
// then. If it would wait for a long update or a full group, or the store has stopped, it calls neither and returns false.
func (s *Store) TryUpdateAsync(fn func(*Transaction) error, done func(error)) (isStarted bool) {
	joined, _ := s.runTransaction(fn, updateMode{isNonBlocking: true, done: done}) // done receives the error.
	return joined != nil
}

// UpdateLazily is Update for changes that a crash may undo. It returns after fn, and starts no fdatasync for at least minLazyDelay.
// Bodies are retained until the changes are durable.
func (s *Store) UpdateLazily(fn func(*Transaction) error) error {
	_, err := s.runTransaction(fn, updateMode{isLazy: true})
	return err
}

// TryUpdateLazily is UpdateLazily, but does nothing where TryUpdateAsync would.
func (s *Store) TryUpdateLazily(fn func(*Transaction) error) (isStarted bool, err error) {
	joined, err := s.runTransaction(fn, updateMode{isNonBlocking: true, isLazy: true})
	return joined != nil, err
}

// UpdateBulk is Update for chunks and backfill batches that write about byteCount bytes. It queues them outside the
// append lock, so that they cannot make a group large enough to delay small commits.
func (s *Store) UpdateBulk(ctx context.Context, byteCount int64, fn func(*Transaction) error) error {
	if last := s.appender.lastSmallWrite.Load(); last != nil && time.Since(*last) < smallWriteWindow {
		byteCount *= maxBulkBytes / maxSharedBulkBytes
	}
	weight := min(max(byteCount, 1), maxBulkBytes)
	if err := s.bulkSlots.Acquire(ctx, weight); err != nil {
		return err
	}
	defer s.bulkSlots.Release(weight)
	return s.Update(func(t *Transaction) error {
		t.isBulk = true
		return t.runChargingImports(fn)
	})
}

type updateMode struct {
	isNonBlocking bool // Do not wait for a long update or a full group.
	isLazy        bool
	done          func(error) // May be nil.
}

// runTransaction returns the group to wait for, or nil if there is none.
func (s *Store) runTransaction(fn func(*Transaction) error, mode updateMode) (*group, error) {
	a := &s.appender
	if !mode.isNonBlocking {
		a.mutex.Lock()
	} else if !a.tryLock() {
		return nil, nil
	}
	defer a.mutex.Unlock()
	for a.getOpenGroup().getSize() >= maxGroupBytes {
		if mode.isNonBlocking {
			return nil, nil
		}
		a.groupOpened.Wait()
	}
	if err := s.getFailure(); err != nil {
		return nil, err
	} else if a.isStopping {
		return nil, ErrClosed
	}
	a.dropPublishedGroups()
	open := a.getOpenGroup()
	startBytes, hadFrame := open.getChargedBytes(), open.hasFrame()
	s.counters.transactionStartedAt.Store(new(time.Now()))
	err := a.transaction.runUpdate(fn)
	s.chargeSpace(open.getChargedBytes() - startBytes)
	s.counters.transactionStartedAt.Store(nil)
	if mode.done != nil {
		open.completions = append(open.completions, completion{mode.done, err})
	}
	if mode.isLazy {
		if open.updateCount == 0 && !hadFrame && open.hasFrame() {
			a.lazyTimer.Reset(max(minLazyDelay, s.pacing.Load().lazyDelay, lazyDelaySyncCount*s.GetSyncLatency()))
		}
		return open, err
	}
	if open.updateCount++; open.updateCount == 1 {
		notifyWaiter(a.wakeWriter)
	}
	if open.targetCount > 0 && open.isReady() { // After a lazy update, the writer may wait for the first other one.
		notifyWaiter(a.endDelay)
	}
	return open, err
}

func notifyWaiter(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
