package storage

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// runCommits returns how many of one window's commits wait for the whole interval, and the size of the smallest group.
func runCommits(pacer *commitPacer, writerCount int) (timeoutCount, minUpdateCount int) {
	minUpdateCount = writerCount
	for range pacerWindowSize {
		if pacer.getTarget(pacedUpdates) > writerCount {
			timeoutCount++
		}
		updateCount := min(max(pacer.getTarget(pacedUpdates), 1), writerCount)
		pacer.recordCommit(updateCount)
		minUpdateCount = min(minUpdateCount, updateCount)
	}
	return timeoutCount, minUpdateCount
}

func TestPacerWaitsForAsManyUpdatesAsThereAreWriters(t *testing.T) {
	var pacer commitPacer
	for _, writerCount := range []int{1, 8, 100, 3, 1} {
		runCommits(&pacer, writerCount)
		timeoutCount, minUpdateCount := runCommits(&pacer, writerCount)
		require.LessOrEqual(t, timeoutCount, 1)
		require.Equal(t, min(writerCount, pacedUpdates), minUpdateCount)
	}
}

func TestOnlyABusyStoreSharesCommits(t *testing.T) {
	for _, utilization := range []float64{0, 1} {
		bubble.Run(t, func(t *testing.T) {
			const writeCount = 600
			f := newFixture(t)
			f.SetUtilization(utilization)
			var writers sync.WaitGroup
			for index := range writeCount {
				writers.Go(func() {
					start := time.Now()
					err := putEntry(f.Store, testSource, buildEntry(fmt.Sprint(index), 1, nil), nil)
					if err != nil || time.Since(start) > time.Duration(utilization*maxPacingLevel*float64(commitInterval)) {
						t.Errorf("write %d returned %v after %v", index, err, time.Since(start))
					}
				})
				time.Sleep(190 * time.Microsecond)
			}
			writers.Wait()
			require.Equal(t, utilization == 1, f.GetStatistics().SyncCount < writeCount/4)
		})
	}
}
