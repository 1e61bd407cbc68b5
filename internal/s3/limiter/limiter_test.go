package limiter

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// recordOrder queues one request per bucket behind a single slot, and returns their indexes in the order served.
func recordOrder(t *testing.T, prefersNewest bool, buckets ...string) (order []int) {
	bubble.Run(t, func(t *testing.T) {
		limiter := New(1)
		if prefersNewest {
			limiter.PreferNewest(time.Second)
		}
		first, _, _ := limiter.Acquire("first")
		var requests sync.WaitGroup
		for index, bucket := range buckets {
			requests.Go(func() {
				slot, _, isGranted := limiter.Acquire(bucket)
				assert.True(t, isGranted)
				order = append(order, index)
				limiter.Release(slot)
			})
			synctest.Wait()
		}
		limiter.Release(first)
		requests.Wait()
	})
	return order
}

func TestOrderIsFIFOUnlessNewestArePreferred(t *testing.T) {
	require.Equal(t, []int{0, 1, 2}, recordOrder(t, false, "a", "b", "c"))
	require.Equal(t, []int{2, 1, 0}, recordOrder(t, true, "a", "b", "c"))
}

func TestOtherBucketsOvertakeDominantOne(t *testing.T) {
	// Of five other buckets, at least one differs from the dominant one in its hash.
	order := recordOrder(t, false, append(slices.Repeat([]string{"hot"}, 100), "a", "b", "c", "d", "e")...)
	require.LessOrEqual(t, slices.IndexFunc(order, func(index int) bool { return index >= 100 }), 2*minDominantCount+1)
}

func TestUnreleasedSlotsExpireAndExcessIsRefused(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		limiter := New(1)
		var requests sync.WaitGroup
		var grantedCount atomic.Int64
		for range 100 {
			requests.Go(func() {
				if _, wait, isGranted := limiter.Acquire("stalled"); isGranted {
					grantedCount.Add(1)
				} else {
					assert.InDelta(t, MaxWait, wait, float64(epochDuration))
				}
			})
		}
		time.Sleep(time.Second)
		require.Equal(t, time.Second, limiter.GetLongestWait())
		requests.Wait()
		require.EqualValues(t, 1+MaxWait/(2*epochDuration), grantedCount.Load())
		require.Zero(t, limiter.GetLongestWait())
	})
}

func TestReleaseOfExpiredSlotAddsNoSlot(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		limiter := New(1)
		expired, _, _ := limiter.Acquire("bucket")
		limiter.Acquire("bucket")
		limiter.Release(expired)
		_, wait, _ := limiter.Acquire("bucket")
		require.Equal(t, 2*epochDuration, wait)
	})
}
