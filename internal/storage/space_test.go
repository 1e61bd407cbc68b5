package storage

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const limitedDiskBytes = 16 << 20

var limitedBody = generateBody(1, 10_000)

func runOnLimitedDisk(t *testing.T, test func(*testing.T, *fixture, *limitedDisk)) {
	bubble.Run(t, func(t *testing.T) {
		disk := newLimitedDisk(limitedDiskBytes)
		test(t, newFixture(t, func(f *fixture) {
			f.wrapFS = func(fs vfs.FS) vfs.FS { return limitedFS{fs, disk} }
			f.options.SegmentBytes = 512 << 10
			f.options.OnFatal = func(err error) { t.Errorf("the store failed: %v", err) }
		}), disk)
	})
}

// writeUntilRefused returns the number of writes that succeeded before the store refused one for good.
func writeUntilRefused(t *testing.T, write func(index int) error) (writeCount int) {
	t.Helper()
	for refusalCount := 0; refusalCount < 3; {
		if err := write(writeCount); err == nil {
			writeCount, refusalCount = writeCount+1, 0
		} else {
			require.Equal(t, wire.CodeDiskFull, wire.GetCode(err), "write %d: %v", writeCount, err)
			refusalCount++
			time.Sleep(2 * spaceSampleInterval)
		}
	}
	return writeCount
}

func (f *fixture) putLimitedObject(index int) error {
	return putEntry(f.Store, testSource, buildEntry(fmt.Sprint(index), 1, limitedBody), limitedBody)
}

// deleteObjects deletes the objects of putLimitedObject below objectCount whose index is a multiple of stride.
func (f *fixture) deleteObjects(objectCount, stride int) {
	f.t.Helper()
	for index := 0; index < objectCount; index += stride {
		require.NoError(f.t, putEntry(f.Store, testSource, buildTombstone(fmt.Sprint(index), 2), nil))
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(10 * time.Second)
}

func TestEachWriteClassLeavesSpaceForTheNext(t *testing.T) {
	runOnLimitedDisk(t, func(t *testing.T, f *fixture, _ *limitedDisk) {
		objectCount := writeUntilRefused(t, f.putLimitedObject)
		require.Greater(t, objectCount*len(limitedBody), limitedDiskBytes*2/3)
		require.True(t, f.IsNearlyFull())
		require.Positive(t, writeUntilRefused(t, func(index int) error {
			return putEntry(f.Store, testSource, buildTombstone(fmt.Sprint(strings.Repeat("k", 1000), index), 1), nil)
		}))
		require.Positive(t, writeUntilRefused(t, func(index int) error {
			return f.Update(func(t *Transaction) error {
				t.AllowClass(ClassQuorum)
				_, err := t.PutEntry(testSource, buildEntry(fmt.Sprint("write-back", index), 1, limitedBody), limitedBody)
				return err
			})
		}))
		f.closeStore()
		f.openStore()
		f.requireBody("0", limitedBody)
		f.runUpdate(func(t *Transaction) error { t.PutRecord("config", []byte("value")); return nil })
		f.deleteObjects(objectCount, 2)
		require.False(t, f.IsNearlyFull())
		require.NoError(t, f.putLimitedObject(objectCount))
	})
}

func TestStoreFreesSpaceAfterAnotherProgramFillsTheDisk(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture, *limitedDisk){
		"while running": func(_ *fixture, disk *limitedDisk) { disk.fillDisk() },
		"while stopped": func(f *fixture, disk *limitedDisk) {
			f.closeStore()
			disk.fillDisk()
			f.openStore()
		},
		"before each of three reboots": func(f *fixture, disk *limitedDisk) {
			for range 3 {
				disk.fillDisk()
				f.closeStore()
				disk.fillDisk()
				f.mark = &MemoryMark{}
				f.openStore()
			}
		},
		"before a rebuild": func(f *fixture, disk *limitedDisk) {
			f.closeStore()
			disk.fillDisk()
			f.options.ShouldRebuildIndex = true
			f.openStore()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnLimitedDisk(t, func(t *testing.T, f *fixture, disk *limitedDisk) {
				const objectCount = 1000
				for index := range objectCount {
					require.NoError(t, f.putLimitedObject(index))
				}
				time.Sleep(2 * spaceSampleInterval)
				interrupt(f, disk)
				// These writes start before the store has measured the disk.
				writeUntilRefused(t, func(index int) error { return f.putLimitedObject(objectCount + index) })
				f.requireBody("0", limitedBody)
				f.deleteObjects(objectCount, 2)
				require.False(t, f.IsNearlyFull())
				require.NoError(t, f.putLimitedObject(2*objectCount))
				f.requireBody("1", limitedBody)
			})
		})
	}
}

func TestFullStoreCompactsSegmentsWithLittleGarbage(t *testing.T) {
	runOnLimitedDisk(t, func(t *testing.T, f *fixture, _ *limitedDisk) {
		objectCount := writeUntilRefused(t, f.putLimitedObject)
		f.deleteObjects(objectCount, 15)
		require.Zero(t, f.GetStatistics().CompactedSegmentCount)
		writeUntilRefused(t, func(index int) error {
			return f.Update(func(t *Transaction) error {
				t.PutRecord(fmt.Sprint(index), limitedBody)
				return nil
			})
		})
		compactedCount := f.GetStatistics().CompactedSegmentCount
		require.Positive(t, compactedCount)
		time.Sleep(time.Minute)
		syncCount := f.GetStatistics().SyncCount
		time.Sleep(10 * time.Minute)
		require.Equal(t, syncCount, f.GetStatistics().SyncCount, "a full store without garbage must not write")
	})
}

func TestIndexCompactionWithoutSpaceIsPostponed(t *testing.T) {
	runOnLimitedDisk(t, func(t *testing.T, f *fixture, disk *limitedDisk) {
		const keyCount = 1500
		for index := range keyCount { // The order makes the tables of the index overlap.
			f.putObject(fmt.Sprint(index*7%keyCount, strings.Repeat("k", 500)), 1, nil)
		}
		time.Sleep(2 * spaceSampleInterval)
		disk.fillDisk()
		for index := 0; f.importing.lastSpaceFailure.Load() == nil; index++ {
			require.Less(t, index, 1000, "no compaction of the index ran out of space")
			f.runUpdate(func(transaction *Transaction) error {
				transaction.AllowClass(ClassReclaim) // These tombstones free nothing, so they use up the space of deletes.
				_, err := transaction.PutEntry(testSource, buildTombstone(fmt.Sprint(index*7%keyCount, strings.Repeat("k", 500)), 2), nil)
				return err
			})
			require.NoError(t, f.flushIndex())
			time.Sleep(spaceSampleInterval)
			synctest.Wait() // The sample may start a compaction, whose output takes the space of deletes until it ends.
		}
		sublevelCount := f.index.Metrics().Levels[0].Sublevels
		disk.mutex.Lock()
		disk.foreignBytes = 0
		disk.mutex.Unlock()
		time.Sleep(2 * indexCompactionRetryDelay)
		require.Less(t, f.index.Metrics().Levels[0].Sublevels, sublevelCount)
	})
}

func TestRefusedEntryDoesNotAbortItsTransaction(t *testing.T) {
	runOnLimitedDisk(t, func(t *testing.T, f *fixture, _ *limitedDisk) {
		writeUntilRefused(t, f.putLimitedObject)
		f.runUpdate(func(transaction *Transaction) error {
			_, err := transaction.PutEntry(testSource, buildEntry("new", 1, limitedBody), limitedBody)
			require.Equal(t, wire.CodeDiskFull, wire.GetCode(err))
			_, err = transaction.PutEntry(testSource, buildTombstone("0", 2), nil)
			return err
		})
		stored, err := f.GetEntry(testSource, "0")
		require.NoError(t, err)
		require.True(t, stored.IsTombstone)
	})
}

func TestBallastFollowsTheSizeOfTheStore(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(Options{Directory: directory, NodeID: "node-1", SegmentBytes: 1 << 20, ReserveBytes: 8 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	measureBallast := func() int64 {
		require.NoError(t, store.Compact(t.Context()))
		onDisk := &ballast{fs: vfs.Default, directory: store.getPath(ballastDirectoryName)}
		onDisk.loadFiles()
		return onDisk.totalBytes
	}
	require.InDelta(t, 128<<10, measureBallast(), 100<<10)
	body := generateBody(1, 200_000)
	for index := range 30 {
		require.NoError(t, putEntry(store, testSource, buildEntry(fmt.Sprint(index), 1, body), body))
	}
	require.InDelta(t, 4<<20, measureBallast(), 100<<10)
	require.NoError(t, store.Update(func(t *Transaction) error { t.DropSource(testSource); return nil }))
	require.Less(t, measureBallast(), int64(1<<20))
}

// Such a directory comes from a copy, or from a version that had no ballast.
func TestStoreWithoutBallastFreesSpaceOnAnAlmostFullDisk(t *testing.T) {
	runOnLimitedDisk(t, func(t *testing.T, f *fixture, disk *limitedDisk) {
		objectCount := writeUntilRefused(t, f.putLimitedObject)
		f.closeStore()
		require.NoError(t, f.getOptions().FS.RemoveAll(f.getPath(ballastDirectoryName)))
		disk.fillDisk()
		_, err := Open(f.getOptions())
		require.ErrorContains(t, err, "no ballast")

		disk.foreignBytes -= 600_000
		f.openStore()
		f.deleteObjects(objectCount, 2)
		require.False(t, f.IsNearlyFull())
	})
}

func TestDeletedBytesCanBeUploadedAgainWithoutARefusal(t *testing.T) {
	runOnLimitedDisk(t, func(t *testing.T, f *fixture, _ *limitedDisk) {
		objectCount := writeUntilRefused(t, f.putLimitedObject)
		f.deleteObjects(objectCount, 4)
		for index := range objectCount / 8 {
			require.False(t, f.IsNearlyFull(), "after %d uploads", index)
			require.NoError(t, f.putLimitedObject(objectCount+index))
		}
	})
}
