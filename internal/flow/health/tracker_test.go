package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilenceRaisesTheEstimateBeforeAnyTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
	synctest.Test(t, func(t *testing.T) {
		endpoint := new(Tracker).GetEndpoint("a")
		endpoint.RecordOutcome(false)
		require.True(t, endpoint.IsUnreachable(time.Now()))
		time.Sleep(2 * probeInterval)
		require.False(t, endpoint.IsUnreachable(time.Now()))
		endpoint.BeginRequest()
		require.True(t, endpoint.IsUnreachable(time.Now()))
	})
}
