package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestWriteLimitDelaysOneBucketUntilItsLeaseEnds(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		c, limited, other := new(Coordinator), &routing.Config{PartitionID: 7}, &routing.Config{PartitionID: 8}
		timeWrites := func(config *routing.Config, count int) time.Duration {
			start := time.Now()
			for range count {
				require.NoError(t, c.waitForWriteLimit(t.Context(), config, 1000))
			}
			return time.Since(start)
		}
		request := &wire.LimitWritesRequest{Fence: wire.NewFence(limited), TransferID: 1, LeaseMillis: 3000, WritesPerSecond: 10}
		c.writeLimits.renewLease(request)
		c.writeLimits.renewLease(&wire.LimitWritesRequest{Fence: request.Fence, TransferID: 2, LeaseMillis: 3000})
		require.Zero(t, timeWrites(other, 100))
		require.Equal(t, 2*time.Second, timeWrites(limited, 22))

		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		require.Equal(t, wire.CodeOverloaded, wire.GetCode(c.waitForWriteLimit(ctx, limited, 1000)))
		require.Equal(t, &wire.LimitWritesReply{WritesPerSecond: 11, BytesPerSecond: 11_000}, c.writeLimits.renewLease(request))

		time.Sleep(4 * time.Second)
		require.Zero(t, timeWrites(limited, 100))
		c.writeLimits.mutex.Lock()
		defer c.writeLimits.mutex.Unlock()
		require.Empty(t, c.writeLimits.byBucket)
		require.Zero(t, c.writeLimits.leaseCount.Load())
	})
}
