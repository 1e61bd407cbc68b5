package storage

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

var (
	testChunk     = object.ChunkID{Blob: object.BlobID{1}}
	testChunkBody = []byte("body")
)

// runBlobTest runs script in simulated time, on a store that holds testChunk.
func runBlobTest(t *testing.T, script func(*testing.T, *fixture)) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t, func(f *fixture) { f.options.ScrubInterval = 100 * time.Hour })
		require.NoError(t, putChunk(f.Store, testSource, testChunk, testChunkBody))
		script(t, f)
	})
}

func (f *fixture) requireChunkAfter(delay time.Duration, expected bool) {
	f.t.Helper()
	time.Sleep(delay)
	isHeld, err := f.HasChunk(testSource, testChunk)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, isHeld, "whether the store holds the chunk")
}

func (f *fixture) pinTestChunk(key string) {
	require.NoError(f.t, putEntry(f.Store, testSource, buildLargeEntry(key, 1, object.Extent{Blob: testChunk.Blob, Size: 4}), nil))
}

func (f *fixture) renewTestChunk() {
	f.runUpdate(func(t *Transaction) error { t.RenewBlob(testSource, testChunk.Blob); return nil })
}

func (f *fixture) releaseTestChunk() {
	f.runUpdate(func(t *Transaction) error { t.ReleaseBlob(testSource, testChunk.Blob); return nil })
}

var restartMethods = map[string]func(*fixture){
	"close":   func(f *fixture) { f.closeStore(); f.openStore() },
	"crash":   func(f *fixture) { f.crashStore(0, rand.New(rand.NewPCG(1, 1))); f.openStore() },
	"rebuild": (*fixture).rebuildIndex,
}

func TestPinnedBlobExpiresOnlyAfterLastUnpin(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		require.EqualValues(t, 4, f.GetUnreferencedBytes(testSource))
		f.pinTestChunk("first")
		f.pinTestChunk("second")
		f.releaseTestChunk()
		f.rebuildIndex()
		f.putObject("first", 2, nil)
		require.NoError(t, putChunk(f.Store, testSource, object.ChunkID{Blob: object.BlobID{2}}, testChunkBody)) // It advances the clock.
		f.requireChunkAfter(time.Hour, true)
		require.Zero(t, f.SumUnreferencedBytes())
		f.runUpdate(func(t *Transaction) error { return t.RemoveEntry(testSource, "second") })
		require.EqualValues(t, 4, f.SumUnreferencedBytes())
		f.requireChunkAfter(4*time.Minute, true)
		f.requireChunkAfter(70*time.Second, false)
		require.Zero(t, f.SumUnreferencedBytes())

		f.rebuildIndex()
		page, err := f.ReadFeed(testSource, 0, 10)
		require.NoError(t, err)
		require.Len(t, page.Rows, 1)
		time.Sleep(5 * maintenanceDelay) // The compaction of the removed rows.
		syncCount := f.GetStatistics().SyncCount
		time.Sleep(time.Hour)
		require.Equal(t, syncCount, f.GetStatistics().SyncCount, "a store without unreferenced blobs writes no ticks")
	})
}

func TestAbandonedBlobFreesItsSpace(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		const chunkCount, chunkBytes = 2 * maintenanceBatchSize, 16 << 10
		f.requireChunkAfter(4*time.Minute, true)
		for index := range uint32(chunkCount) { // Later chunks extend the lifetime.
			require.NoError(t, putChunk(f.Store, testSource, object.ChunkID{Blob: testChunk.Blob, Index: index + 1}, generateBody(1, chunkBytes)))
		}
		f.requireChunkAfter(4*time.Minute, true)
		require.EqualValues(t, chunkCount*chunkBytes+4, f.GetUnreferencedBytes(testSource))
		f.requireChunkAfter(2*time.Minute, false)
		statistics := f.GetStatistics()
		require.Less(t, statistics.UsedBytes-statistics.IndexBytes, 2*f.Store.options.SegmentBytes)
	})
}

func TestRestartsDoNotExtendBlobLifetime(t *testing.T) {
	for name, restart := range restartMethods {
		t.Run(name, func(t *testing.T) {
			runBlobTest(t, func(_ *testing.T, f *fixture) {
				for range 60 {
					time.Sleep(10 * time.Second)
					restart(f)
				}
				f.requireChunkAfter(0, false)
			})
		})
	}
}

func TestRenewalsSurviveRestarts(t *testing.T) {
	for name, restart := range restartMethods {
		t.Run(name, func(t *testing.T) {
			runBlobTest(t, func(_ *testing.T, f *fixture) {
				for range 15 {
					f.renewTestChunk()
					restart(f)
					f.requireChunkAfter(4*time.Minute, true)
				}
				f.requireChunkAfter(2*time.Minute, false)
			})
		})
	}
}

func TestDowntimeDoesNotExpireBlob(t *testing.T) {
	runBlobTest(t, func(_ *testing.T, f *fixture) {
		f.closeStore()
		time.Sleep(time.Hour)
		f.openStore()
		f.requireChunkAfter(4*time.Minute, true)
		f.releaseTestChunk()
		f.requireChunkAfter(6*time.Second, false)
	})
}

func TestImportedBlobKeepsItsDeadline(t *testing.T) {
	runBlobTest(t, func(t *testing.T, origin *fixture) {
		time.Sleep(3 * time.Minute)
		lifetime, err := origin.GetBlobLifetime(testSource, testChunk.Blob)
		require.NoError(t, err)
		f := newFixture(t)
		f.runUpdate(func(t *Transaction) error {
			_, err := t.ImportChunk(testSource, testChunk, object.ComputeChecksum(testChunkBody), testChunkBody, nil, lifetime)
			return err
		})
		f.rebuildIndex()
		f.requireChunkAfter(100*time.Second, true)
		f.requireChunkAfter(25*time.Second, false)
	})
}

// Earlier versions stored deadlines as Unix times, and no byte counts.
func TestBlobRowsOfEarlierVersions(t *testing.T) {
	for _, isPinned := range []bool{false, true} {
		runBlobTest(t, func(t *testing.T, f *fixture) {
			if isPinned {
				f.pinTestChunk("key")
			}
			f.runUpdate(func(t *Transaction) error {
				state := t.getSourceState(testSource)
				t.changeBlob(&operation{Source: testSource, Keyspace: state.keyspace}, testChunk.Blob, &state, func(blob *blobState) {
					blob.expiresAt, blob.byteCount = uint64(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano()), 0
				})
				t.setRow(buildTableKey(tableSource, testSource), state.appendEncoding(nil))
				return nil
			})
			f.requireChunkAfter(10*time.Second, isPinned)
			if isPinned {
				f.putObject("key", 2, nil)
				require.EqualValues(t, 4, f.GetUnreferencedBytes(testSource))
				f.requireChunkAfter(6*time.Minute, false)
			}
			require.Zero(t, f.GetUnreferencedBytes(testSource))
		})
	}
}

func TestExpiryClockAdvancesOnDiskThatRefusesRecords(t *testing.T) {
	runBlobTest(t, func(t *testing.T, f *fixture) {
		synctest.Wait()
		budget := *f.space.budget.Load()
		budget.headroomBytes = 1 << 20
		budget.availableBytes = budget.getFloor(ClassControl) / 2
		f.space.budget.Store(&budget)
		require.Error(t, f.Update(func(t *Transaction) error { t.PutRecord("config", []byte{1}); return nil }))
		require.NoError(t, f.advanceExpiryClock(time.Second))
	})
}
