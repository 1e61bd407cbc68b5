package replication

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestBusyNodeDelaysATransferInProportionToItsWork(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const maxYield = 100 * time.Millisecond
		backfill := transfer{Puller: NewPuller(nil, nil, nil, func(ctx context.Context) error { return clock.Sleep(ctx, maxYield) })}
		for byteCount, expected := range map[int64]time.Duration{
			yieldThresholdBytes - 1: 0, minBytesPerSecond / 64: time.Second / 64, minBytesPerSecond: maxYield,
		} {
			start := time.Now()
			require.NoError(t, backfill.yieldForWork(t.Context(), byteCount))
			require.Equal(t, expected, time.Since(start))
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		require.ErrorIs(t, backfill.yieldForWork(ctx, minBytesPerSecond), context.DeadlineExceeded)
	})
}
