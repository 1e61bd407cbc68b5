package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// interceptWrites calls intercept before every operation that changes the disk. An error fails the operation.
func interceptWrites(intercept func(errorfs.Op) error) func(*fixture) {
	return func(f *fixture) {
		f.wrapFS = func(fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
					return nil
				}
				return intercept(op)
			}))
		}
	}
}

// runUntil runs updates, compactions and restarts until isDone. It returns the two states between which the disk was
// during the last step.
func (r *modelRun) runUntil(isDone func() bool) (before, after *model) {
	for before, after = r.model, r.model; !isDone(); r.model = after {
		var err error
		switch before = r.model; r.random.IntN(20) {
		case 0, 1:
			err = r.Compact(r.t.Context())
		case 2:
			_ = r.Close() // An injected error is reported by isDone.
			options := r.getOptions()
			options.ShouldRebuildIndex = r.random.IntN(2) == 0
			var store *Store
			if store, err = Open(options); err == nil {
				r.Store = store
			}
		default:
			after, err = r.runRandomUpdate()
		}
		require.True(r.t, err == nil || isDone(), "unexpected error: %v", err)
	}
	return before, after
}

// requireEither checks that the store is in one of two states, and continues from that state.
func (r *modelRun) requireEither(before, after *model) {
	if r.model = after; slices.Equal(describeStore(r.t, r.Store), describeModel(before)) {
		// An update that changes nothing visible may still have consumed sequences.
		if r.appender.getOpenGroup().header.Sequence == before.sequence {
			r.model = before
		}
	}
	r.requireModel()
}

func TestCrashAtAnyWriteKeepsAcknowledgedUpdates(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		var mutex sync.Mutex
		var countdown, unsyncedPercent int
		var crashedFS *vfs.MemFS
		var crashedMark *MemoryMark
		var r *modelRun
		crashRandom := rand.New(rand.NewPCG(seed, 2))
		r = newModelRun(t, seed, interceptWrites(func(errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if countdown--; countdown == 0 {
				crashedMark = r.mark.Clone()
				crashedFS = r.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: crashRandom})
			}
			return nil
		}))
		for range 12 {
			identity := r.GetIdentity()
			mutex.Lock()
			countdown, unsyncedPercent, crashedFS = 1+r.random.IntN(300), r.random.IntN(3)*50, nil
			mutex.Unlock()
			before, after := r.runUntil(func() bool {
				mutex.Lock()
				defer mutex.Unlock()
				return crashedFS != nil
			})
			r.closeStore()
			r.fs, r.mark = crashedFS, crashedMark
			if isReboot := r.random.IntN(2) == 0; isReboot {
				r.mark = &MemoryMark{}
			}
			r.openStore()
			r.requireEither(before, after)
			lineage := r.GetIdentity().Lineage
			require.Equal(t, r.model.sequence, lineage[len(lineage)-1].Sequence)
			requireContinuation(t, identity, r.GetIdentity())
		}
		r.rebuildIndex()
		r.requireModel()
	})
}

func TestWriteErrorsLoseNoAcknowledgedUpdate(t *testing.T) { runWriteErrors(t, true) }

func TestSingleWriteErrorLosesNoAcknowledgedUpdate(t *testing.T) { runWriteErrors(t, false) }

func runWriteErrors(t *testing.T, isPermanent bool) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		var countdown atomic.Int64
		var isFailing atomic.Bool
		r := newModelRun(t, seed, interceptWrites(func(errorfs.Op) error {
			isFirst := countdown.Add(-1) == 0
			if isFirst {
				isFailing.Store(true)
			}
			if isFirst || isPermanent && isFailing.Load() {
				return errorfs.ErrInjected
			}
			return nil
		}))
		identity := r.GetIdentity()
		for range 8 {
			countdown.Store(1 + r.random.Int64N(300))
			before, after := r.runUntil(isFailing.Load)
			r.crashStore(r.random.IntN(3)*50, r.random)
			isFailing.Store(false)
			r.openStore()
			r.requireEither(before, after)
			requireContinuation(t, identity, r.GetIdentity())
		}
	})
}

func TestFailedSyncStopsTheStore(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var shouldFail atomic.Bool
		var fatalErrors []error
		f := newFixture(t, interceptWrites(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") && shouldFail.Swap(false) {
				return errorfs.ErrInjected
			}
			return nil
		}), func(f *fixture) { f.options.OnFatal = func(err error) { fatalErrors = append(fatalErrors, err) } })
		f.putObject("durable", 1, []byte("a"))
		mark := f.mark.Load()

		shouldFail.Store(true)
		require.ErrorIs(t, putEntry(f.Store, testSource, buildEntry("failed", 1, nil), nil), errorfs.ErrInjected)
		require.ErrorIs(t, putEntry(f.Store, testSource, buildEntry("later", 1, nil), nil), errorfs.ErrInjected)
		require.ErrorIs(t, f.Update(func(*Transaction) error { return nil }), errorfs.ErrInjected)
		require.Len(t, fatalErrors, 1)
		require.Equal(t, mark, f.mark.Load())
		require.EqualValues(t, 1, f.GetSummary(testSource).ObjectCount)
		f.requireBody("durable", []byte("a"))
	})
}

func TestUpdatesAreInvisibleUntilSyncedAndShareOneSync(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var shouldBlock atomic.Bool
		resume := make(chan struct{})
		f := newFixture(t, interceptWrites(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && shouldBlock.Swap(false) {
				<-resume
			}
			return nil
		}))
		shouldBlock.Store(true)
		var commitOrder []uint64
		var returnCount atomic.Int64
		for index := range uint64(10) {
			go func() {
				err := f.Update(func(transaction *Transaction) error {
					stored, err := transaction.GetEntry(testSource, "key")
					if err != nil || stored.Version.Timestamp != index {
						return errors.Join(err, fmt.Errorf("update %d sees version %v", index, stored.Version))
					}
					transaction.OnCommit(func() { commitOrder = append(commitOrder, index) })
					if index < 9 { // The last update only reads.
						_, err = transaction.PutEntry(testSource, buildEntry("key", index+1, nil), nil)
					}
					return err
				})
				if returnCount.Add(1); err != nil {
					t.Error(err)
				}
			}()
			synctest.Wait()
		}
		stored, err := f.GetEntry(testSource, "key")
		require.NoError(t, err)
		require.Equal(t, Stored{Entry: object.Entry{Key: "key"}}, stored)
		require.Zero(t, returnCount.Load())

		close(resume)
		synctest.Wait()
		require.Equal(t, []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, commitOrder)
		require.EqualValues(t, 10, returnCount.Load())
		require.EqualValues(t, 2, f.GetStatistics().SyncCount)
	})
}

// Each key alternates between a live entry and a tombstone while compaction relocates it.
func TestConcurrentReadsNeverGoBackward(t *testing.T) {
	f := newFixture(t)
	const writerCount, writeCount = 4, 20 * defaultSeedCount
	var observed [writerCount]atomic.Uint64 // The highest timestamp that a write or a read has returned.
	var writers, readers sync.WaitGroup
	var isDone atomic.Bool
	for index := range writerCount {
		key := fmt.Sprint("key", index)
		writers.Go(func() {
			for timestamp := uint64(1); timestamp <= writeCount; timestamp++ {
				body := generateBody(timestamp, 2000)
				entry := buildEntry(key, timestamp, body)
				if timestamp%2 == 0 {
					entry, body = buildTombstone(key, timestamp), nil
				}
				if err := errors.Join(putEntry(f.Store, testSource, entry, body), f.Compact(t.Context())); err != nil {
					t.Error(err)
				}
				observed[index].Store(timestamp)
			}
		})
		readers.Go(func() {
			for floor := uint64(0); !isDone.Load(); {
				floor = max(floor, observed[index].Load())
				rows, _, scanErr := f.Scan(testSource, ScanOptions{Prefix: key, IncludeTombstones: true})
				for _, row := range rows {
					floor = max(floor, row.Version.Timestamp)
				}
				stored, body, err := f.ReadEntry(testSource, key, object.Range{})
				if err = errors.Join(scanErr, err); err != nil || stored.Version.Timestamp < floor || object.ComputeChecksum(body) != stored.Checksum {
					t.Errorf("read of %s returned version %v and error %v after timestamp %d", key, stored.Version, err, floor)
					return
				}
				floor = stored.Version.Timestamp
			}
		})
	}
	writers.Wait()
	isDone.Store(true)
	readers.Wait()
	require.Positive(t, f.GetStatistics().CompactedSegmentCount)
	require.Zero(t, f.GetStatistics().DamagedCount)
}
