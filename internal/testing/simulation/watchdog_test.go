package simulation

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// watchProgress calls onStall once getCount has returned the same value for stallTimeout, unless stop was called.
func watchProgress(getCount func() uint64, onStall func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for lastCount, changedAt := getCount(), time.Now(); clock.Sleep(ctx, time.Second) == nil; {
			if count := getCount(); count != lastCount {
				lastCount, changedAt = count, time.Now()
			} else if time.Since(changedAt) >= stallTimeout {
				onStall()
				return
			}
		}
	}()
	return cancel
}

func TestWatchdogFiresOnlyWithoutProgress(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var count atomic.Uint64
		var isStalled atomic.Bool
		defer watchProgress(count.Load, func() { isStalled.Store(true) })()
		for range 5 {
			count.Add(1)
			time.Sleep(stallTimeout - 5*time.Second)
		}
		require.False(t, isStalled.Load())
		time.Sleep(10 * time.Second)
		require.True(t, isStalled.Load())
	})
}
