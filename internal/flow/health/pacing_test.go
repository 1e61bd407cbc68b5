package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestPacingDelaysSuspicionButRaisesNoLatency(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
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

func TestDeferredRequestIsNoSilenceUntilItMustHaveLeft(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const maxDelay = 20 * time.Millisecond
		var deferred, overtaken Endpoint
		deferred.BeginDeferredRequest(maxDelay)
		overtaken.BeginDeferredRequest(maxDelay)
		overtaken.BeginRequest()
		time.Sleep(maxDelay)
		require.Zero(t, deferred.EstimateLatency(time.Now()))
		require.Equal(t, maxDelay, overtaken.EstimateLatency(time.Now()))
		time.Sleep(silenceThreshold + time.Millisecond)
		require.True(t, deferred.IsUnreachable(time.Now()))
	})
}
