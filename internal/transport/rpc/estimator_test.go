package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransitDelayIgnoresClockOffsetDriftAndWraparound(t *testing.T) {
	var estimator transitEstimator
	measureDelay := func(sentAt, transit time.Duration) time.Duration {
		senderClock := 7*time.Hour + sentAt - sentAt/10_000 // It is 100 ppm slow.
		return estimator.measureDelay(uint32(senderClock.Microseconds()), sentAt+transit)
	}
	for sentAt := time.Minute; sentAt < 3*time.Hour; sentAt += time.Minute {
		require.Zero(t, measureDelay(sentAt, 50*time.Millisecond))
	}
	require.InDelta(t, 0.3, measureDelay(3*time.Hour, 350*time.Millisecond).Seconds(), 0.01)
}
