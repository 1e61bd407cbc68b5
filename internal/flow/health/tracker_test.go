package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestSilenceRaisesTheEstimateBeforeAnyTimeout(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		endpoint := new(Tracker).GetEndpoint("a")
		start := endpoint.BeginRequest()
		time.Sleep(7 * time.Millisecond)
		require.Equal(t, 7*time.Millisecond, endpoint.EstimateLatency(time.Now()))
		require.False(t, endpoint.IsUnreachable(time.Now()))
		time.Sleep(time.Second)
		require.True(t, endpoint.IsUnreachable(time.Now()))
		endpoint.EndRequest(start, true)
		require.False(t, endpoint.IsUnreachable(time.Now()))
	})
}

func TestFailedServerIsProbedByOneRequest(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		endpoint := new(Tracker).GetEndpoint("a")
		endpoint.RecordOutcome(false)
		require.True(t, endpoint.IsUnreachable(time.Now()))
		time.Sleep(2 * probeInterval)
		require.False(t, endpoint.IsUnreachable(time.Now()))
		endpoint.BeginRequest()
		require.True(t, endpoint.IsUnreachable(time.Now()))
	})
}
