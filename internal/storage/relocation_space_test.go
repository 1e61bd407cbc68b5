package storage

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A relocation writes its rows to the index again. With long keys and no bodies, that takes more than the segment frees.
func TestCompactionOfNearlyLiveSegmentLeavesSpaceForDeletes(t *testing.T) {
	runOnLimitedDisk(t, func(t *testing.T, f *fixture, disk *limitedDisk) {
		formatKey := func(index int) string { return fmt.Sprint(index*7%1500, strings.Repeat("k", 500)) }
		for index := range 1500 {
			f.putObject(formatKey(index), 1, nil)
		}
		for index := range 40 {
			require.NoError(t, putEntry(f.Store, testSource, buildTombstone(formatKey(index), 2), nil))
		}
		require.NoError(t, f.flushIndex())
		time.Sleep(2 * spaceSampleInterval)
		disk.fillDisk()
		time.Sleep(2 * spaceSampleInterval)
		for index := 0; f.getLiveFractionLimit() != liveFractionLimitFull; index++ {
			f.runUpdate(func(t *Transaction) error {
				t.PutRecord(fmt.Sprint(index), limitedBody)
				return nil
			})
			require.NoError(t, f.flushIndex())
			time.Sleep(spaceSampleInterval * 3 / 2)
		}
		time.Sleep(time.Minute + spaceSampleInterval/4)
		require.NoError(t, putEntry(f.Store, testSource, buildTombstone(formatKey(40), 2), nil))
	})
}

func TestCompactionOfManySegmentsLeavesSpaceForUploads(t *testing.T) {
	runOnLimitedDisk(t, func(t *testing.T, f *fixture, disk *limitedDisk) {
		const objectCount = 850
		for index := range objectCount {
			require.NoError(t, f.putLimitedObject(index))
		}
		time.Sleep(time.Minute)
		for index := 0; index < objectCount; index += 4 {
			require.NoError(t, putEntry(f.Store, testSource, buildTombstone(fmt.Sprint(index), 2), nil))
		}
		spareBytes := f.GetSpareBytes(ClassBody)
		disk.mutex.Lock()
		usedBytes := disk.usedBytes
		disk.peakBytes = usedBytes
		disk.mutex.Unlock()

		time.Sleep(time.Minute)
		require.Positive(t, f.GetStatistics().CompactedSegmentCount)
		disk.mutex.Lock()
		defer disk.mutex.Unlock()
		require.Less(t, disk.peakBytes-usedBytes, spareBytes/2, "the relocated rows took the space of uploads")
	})
}
