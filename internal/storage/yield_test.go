package storage

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIndexCompactionWaitsOnlyWhileItKeepsUp(t *testing.T) {
	s := new(Store)
	mayWait := func(sublevelCount int) bool {
		s.counters.space.Store(&spaceSample{sublevelCount: sublevelCount})
		return s.mayIndexWorkWait()
	}
	require.True(t, mayWait(urgentSublevelCount-1))
	require.False(t, mayWait(urgentSublevelCount))
	s.importing.hasBacklog.Store(true)
	require.True(t, mayWait(importSublevelCount))
	require.False(t, mayWait(importSublevelCount+urgentSublevelCount))
	s.flushWaiterCount.Add(1)
	require.False(t, mayWait(4))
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
