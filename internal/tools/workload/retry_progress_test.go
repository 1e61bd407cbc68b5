package workload

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestOverloadExtendsRetriesOnlyWhileOtherCallsSucceed(t *testing.T) {
	for _, progressDuration := range []time.Duration{0, 10 * time.Minute} {
		bubble.Run(t, func(t *testing.T) {
			var successCount atomic.Int64
			start := time.Now()
			err := retryDuringProgress(t.Context(), &successCount, func() error {
				if time.Since(start) < progressDuration {
					require.NoError(t, retryDuringProgress(t.Context(), &successCount, func() error { return nil }))
				}
				return wire.NewError(wire.CodeOverloaded, "overloaded")
			})
			require.Equal(t, wire.CodeOverloaded, wire.GetCode(err))
			require.InDelta(t, (progressDuration + persistenceTimeout).Seconds(), time.Since(start).Seconds(), 3)
		})
	}
}
