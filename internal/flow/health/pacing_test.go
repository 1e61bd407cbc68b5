package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacingDelaysSuspicionButRaisesNoLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency, pacingDelay = 2 * time.Millisecond, 30 * time.Millisecond
		var endpoint Endpoint
		for range 100 {
			start := endpoint.BeginRequest()
			time.Sleep(latency + pacingDelay)
			require.Equal(t, latency, endpoint.EndPacedRequest(start, pacingDelay, true))
		}
		require.InDelta(t, suspicionFactor*latency+pacingDelay, endpoint.GetSuspicionTimeout(), float64(time.Millisecond))

		endpoint.BeginRequest()
		time.Sleep(pacingDelay)
		require.InDelta(t, latency, endpoint.EstimateLatency(time.Now()), float64(time.Millisecond))
		time.Sleep(silenceThreshold + time.Millisecond)
		require.True(t, endpoint.IsUnreachable(time.Now()))
	})
}
