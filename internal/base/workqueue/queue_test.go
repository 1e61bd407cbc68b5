package workqueue

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestKeyAddedWhileRunningRunsOnceMore(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var startCount atomic.Int32
		queue := New(4, func(context.Context, string) time.Duration {
			startCount.Add(1)
			time.Sleep(time.Second)
			return 0
		})
		defer queue.Close()
		queue.Add("key")
		synctest.Wait()
		queue.Add("key")
		queue.Add("key")
		synctest.Wait()
		require.EqualValues(t, 1, startCount.Load())
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, startCount.Load())
	})
}

func TestWorkerLimitAndRetryDelay(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var startCount atomic.Int32
		queue := New(2, func(context.Context, int) time.Duration {
			startCount.Add(1)
			time.Sleep(time.Second)
			return time.Hour
		})
		defer queue.Close()
		for key := range 5 {
			queue.Add(key)
		}
		synctest.Wait()
		require.EqualValues(t, 2, startCount.Load())
		time.Sleep(59 * time.Minute)
		require.EqualValues(t, 5, startCount.Load())
		time.Sleep(2 * time.Minute)
		require.EqualValues(t, 10, startCount.Load())
	})
}

func TestWorkerLimitChangesWhileTasksRun(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		queue := New(2, func(context.Context, int) time.Duration {
			time.Sleep(time.Second)
			return 0
		})
		defer queue.Close()
		for key := range 20 {
			queue.Add(key)
		}
		for _, workerLimit := range []int{5, 1, 3} {
			queue.SetWorkerLimit(workerLimit)
			time.Sleep(time.Second + time.Millisecond)
			require.Equal(t, workerLimit, queue.CountWorkers())
		}
	})
}
