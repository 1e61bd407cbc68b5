package storage

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestSlicedWorkKeepsAThirdOfABusyProcessor(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		slicer, start := timeSlicer{yield: func() { time.Sleep(20 * time.Millisecond) }}, time.Now()
		for range 10_000 {
			slicer.yieldIfDue()
			time.Sleep(100 * time.Microsecond)
		}
		require.InDelta(t, 3, time.Since(start).Seconds(), 0.1)
	})
}

func TestIndexWorkPausesOnlyWhileItKeepsUpOnABusyNode(t *testing.T) {
	s := new(Store)
	getPause := func(utilization float64, sublevelCount int) time.Duration {
		s.SetUtilization(utilization)
		s.counters.space.Store(&spaceSample{sublevelCount: sublevelCount})
		return s.getIndexPause()
	}
	require.Zero(t, getPause(0, 4))
	require.Equal(t, maxBackgroundPause, getPause(1, 4))
	require.Equal(t, minTimeSlice, getPause(1, unpacedSublevelCount-1))
	require.Zero(t, getPause(1, unpacedSublevelCount+1))
	s.flushWaiterCount.Add(1)
	require.Zero(t, getPause(1, 4))
}

func TestConcurrentYieldsReturn(t *testing.T) {
	var workers sync.WaitGroup
	for range 4 {
		workers.Go(func() {
			for range 1000 {
				yieldToNetwork()
			}
		})
	}
	require.Eventually(t, func() bool { workers.Wait(); return true }, time.Minute, time.Millisecond)
}
