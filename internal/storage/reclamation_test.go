package storage

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A conditional write stores an entry and a record under a new key, and removes both.
func TestRemovalsAreReclaimedBesideOlderSegments(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		segmentBytes := f.Store.options.SegmentBytes
		f.putObject("unchanged", 1, make([]byte, segmentBytes))
		for index := range 500 {
			key := fmt.Sprint(strings.Repeat("k", 500), index)
			f.putObject(key, 1, nil)
			f.runUpdate(func(t *Transaction) error { t.PutRecord(key, []byte("promise")); return nil })
			f.runUpdate(func(t *Transaction) error { t.DeleteRecord(key); return t.RemoveEntry(testSource, key) })
		}
		for range 3 {
			require.NoError(t, f.Compact(t.Context()))
		}
		statistics := f.GetStatistics()
		require.Less(t, statistics.UsedBytes-statistics.IndexBytes, 3*segmentBytes)
		f.rebuildIndex()
		require.EqualValues(t, 1, f.GetSummary(testSource).ObjectCount)
	})
}

// The first row of the key stays in a segment that is not compacted. Its second removal does not cover that segment.
func TestRemovalOutlivesLaterRowOfItsKey(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		body, timestamp := make([]byte, f.Store.options.SegmentBytes), uint64(0)
		compactNewSegments := func() {
			for range 3 {
				timestamp++
				f.putObject("overwritten", timestamp, body)
				require.NoError(t, f.Compact(t.Context()))
			}
			f.rebuildIndex()
		}
		removeKey := func(t *Transaction) error { return t.RemoveEntry(testSource, "key") }
		f.putObject("key", 1, []byte("first"))
		f.putObject("unchanged", 1, body)
		f.runUpdate(removeKey)
		f.putObject("key", 2, []byte("second"))
		compactNewSegments()
		f.requireBody("key", []byte("second"))
		f.runUpdate(removeKey)
		compactNewSegments()
		f.requireBody("key", nil)
	})
}

func TestStoreAboveItsCapacityFreesSpace(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const objectCount = 1000
		f := newFixture(t, func(f *fixture) { f.options.SegmentBytes = 256 << 10 })
		for index := range objectCount {
			require.NoError(t, f.putLimitedObject(index))
		}
		f.closeStore()
		f.options.CapacityBytes = 8 << 20
		f.openStore()
		require.Equal(t, wire.CodeDiskFull, wire.GetCode(f.putLimitedObject(objectCount)))
		f.runUpdate(func(t *Transaction) error { t.PutRecord("config", []byte("value")); return nil })
		f.deleteObjects(objectCount, 2)
		require.NoError(t, f.putLimitedObject(objectCount))
	})
}

func TestBallastStaysWithinTheCapacity(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		disk := newLimitedDisk(4 * limitedDiskBytes)
		f := newFixture(t, func(f *fixture) {
			f.wrapFS = func(fs vfs.FS) vfs.FS { return limitedFS{fs, disk} }
			f.options.SegmentBytes, f.options.CapacityBytes = 512<<10, limitedDiskBytes
		})
		writeUntilRefused(t, func(index int) error {
			err := f.Update(func(t *Transaction) error { t.PutRecord(fmt.Sprint(index), limitedBody); return nil })
			require.LessOrEqual(t, disk.totalBytes-disk.getFreeBytes(), int64(limitedDiskBytes))
			return err
		})
	})
}

// Each delete grows the index until a compaction has merged it with the row that it replaces.
func TestFullStoreDeletesAllItsSmallObjects(t *testing.T) {
	if testing.Short() {
		t.Skip("takes minutes under the race detector")
	}
	t.Parallel()
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t, func(f *fixture) { f.options.SegmentBytes, f.options.CapacityBytes = 1<<20, 32<<20 }) // 64 memtables fit the reserve.
		getKey := func(index int) string { return fmt.Sprintf("%x", generateBody(uint64(index), 250)) }
		body := limitedBody[:1200]
		objectCount := writeUntilRefused(t, func(index int) error { return putEntry(f.Store, testSource, buildEntry(getKey(index), 1, body), body) })
		for index, refusalCount := 0, 0; index < objectCount; time.Sleep(5 * time.Millisecond) {
			if err := putEntry(f.Store, testSource, buildTombstone(getKey(index), 2), nil); err == nil {
				index, refusalCount = index+1, 0
			} else {
				refusalCount++
				require.Equal(t, wire.CodeDiskFull, wire.GetCode(err), "%v", err)
				require.Less(t, refusalCount, 3, "delete %d of %d: %v", index, objectCount, err)
				time.Sleep(indexCompactionRetryDelay)
			}
		}
	})
}
