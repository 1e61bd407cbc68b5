package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// answerRequests has endpoint answer count requests in sequence from start on, and returns the time of the last answer.
func answerRequests(endpoint *Endpoint, start time.Time, count int, kind RequestKind, latency, pacingDelay time.Duration) time.Time {
	for range count {
		request := Request{Kind: kind, SentAt: start}
		endpoint.BeginRequest(request)
		start = start.Add(latency + pacingDelay)
		endpoint.EndRequest(request, start, pacingDelay, true)
	}
	return start
}

func TestSilenceRaisesTheEstimateBeforeAnyTimeout(t *testing.T) {
	endpoint, request := new(Tracker).GetEndpoint("a"), Request{SentAt: time.Now()}
	endpoint.BeginRequest(request)
	now := request.SentAt.Add(7 * time.Millisecond)
	require.Equal(t, 7*time.Millisecond, endpoint.EstimateLatency(now))
	require.False(t, endpoint.IsUnreachable(now))
	now = now.Add(time.Second)
	require.True(t, endpoint.IsUnreachable(now))
	endpoint.EndRequest(request, now, 0, true)
	require.False(t, endpoint.IsUnreachable(now))
}

func TestFailedServerIsProbedByOneRequest(t *testing.T) {
	endpoint, now := new(Tracker).GetEndpoint("a"), time.Now()
	endpoint.RecordOutcome(now, false)
	require.True(t, endpoint.IsUnreachable(now))
	now = now.Add(2 * probeInterval)
	require.False(t, endpoint.IsUnreachable(now))
	endpoint.BeginRequest(Request{SentAt: now})
	require.True(t, endpoint.IsUnreachable(now))
}

func TestOneCallerClaimsTheProbeOfAFailedServer(t *testing.T) {
	var endpoint Endpoint
	now := time.Now()
	require.False(t, endpoint.ClaimProbe(now))
	endpoint.RecordOutcome(now, false)
	require.False(t, endpoint.ClaimProbe(now))
	now = now.Add(2 * probeInterval)
	require.True(t, endpoint.ClaimProbe(now))
	require.False(t, endpoint.ClaimProbe(now))
	require.True(t, endpoint.IsUnreachable(now))
}

func TestUsualLatencyIsNoSilence(t *testing.T) {
	const latency = 3 * unreachableSilence
	for _, kind := range []RequestKind{KindQuery, KindWrite} {
		var endpoint Endpoint
		now := answerRequests(&endpoint, time.Now(), 100, kind, latency, 0)
		endpoint.BeginRequest(Request{Kind: kind, SentAt: now})
		require.False(t, endpoint.IsUnreachable(now.Add(latency)))
		require.True(t, endpoint.IsUnreachable(now.Add(latency+unreachableSilence+time.Millisecond)))
	}
}

func TestHedgeDelayFollowsTheNetworkButNotTheDisk(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{100 * time.Microsecond: MinTimeout, 80 * time.Millisecond: 160 * time.Millisecond} {
		var endpoint Endpoint
		now := answerRequests(&endpoint, time.Now(), 100, KindQuery, roundTrip, 0)
		now = answerRequests(&endpoint, now, 100, KindWrite, roundTrip+50*time.Millisecond, 0)
		require.Equal(t, expected, endpoint.GetHedgeDelay(roundTrip))

		answerRequests(&endpoint, now.Add(time.Minute), 1, KindQuery, time.Second, 0)
		require.Equal(t, 2*roundTrip+maxQueueingDelay, endpoint.GetHedgeDelay(roundTrip))
	}
}

func TestPacingDelaysTheHedgeButRaisesNoLatency(t *testing.T) {
	const latency, pacingDelay = 2 * time.Millisecond, 30 * time.Millisecond
	var endpoint Endpoint
	now := answerRequests(&endpoint, time.Now(), 100, KindQuery, latency, pacingDelay)
	require.Equal(t, 2*latency+pacingDelay, endpoint.GetHedgeDelay(0))

	request := Request{SentAt: now}
	endpoint.BeginRequest(request)
	now = now.Add(latency + pacingDelay)
	require.Equal(t, latency, endpoint.EndRequest(request, now, pacingDelay, true))

	endpoint.BeginRequest(Request{SentAt: now})
	now = now.Add(pacingDelay)
	require.Equal(t, latency, endpoint.EstimateLatency(now))
	require.True(t, endpoint.IsUnreachable(now.Add(latency+unreachableSilence+time.Millisecond)))
}

func TestDeferredRequestIsNoSilenceUntilItMustHaveLeft(t *testing.T) {
	const maxDeferral = 20 * time.Millisecond
	var deferred, overtaken Endpoint
	now := time.Now()
	deferred.BeginRequest(Request{SentAt: now, MaxDeferral: maxDeferral})
	overtaken.BeginRequest(Request{SentAt: now, MaxDeferral: maxDeferral})
	overtaken.BeginRequest(Request{SentAt: now})
	now = now.Add(maxDeferral)
	require.Zero(t, deferred.EstimateLatency(now))
	require.Equal(t, maxDeferral, overtaken.EstimateLatency(now))
	require.True(t, deferred.IsUnreachable(now.Add(unreachableSilence+time.Millisecond)))
}
