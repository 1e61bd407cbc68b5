package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleRepeatsRefusalWithinItsScopeUntilItIsEnded(t *testing.T) {
	t.Parallel()
	for scopeSize, expectedForOtherFlow := range map[int]string{0: "refused", len("hot/"): "cold/1"} {
		refused := make(chan Resumer, 8)
		server := startServer(t, ServerOptions{Handler: gatedHandler{echoCall, func(preview *Preview) Verdict {
			if string(preview.HeaderPrefix) != "hot/1" {
				return Verdict{}
			}
			refused <- preview.Connection
			return Verdict{Refusal: []byte("refused"), Throttle: maxThrottle, ScopeSize: scopeSize}
		}}})
		pool := server.newPool(t, PoolOptions{})
		getAnswer := func(header string, isContinuation bool) string {
			response, err := sendCall(pool, server.address,
				Request{Header: []byte(header), Body: make([]byte, 100<<10), Flow: header[:3], IsContinuation: isContinuation})
			require.NoError(t, err)
			return string(response.Header)
		}
		require.Equal(t, "refused", getAnswer("hot/1", false))
		require.Equal(t, "refused", getAnswer("hot/2", false))
		require.Equal(t, expectedForOtherFlow, getAnswer("cold/1", false))
		require.Equal(t, "hot/2", getAnswer("hot/2", true))
		(<-refused).Resume()
		require.Eventually(t, func() bool { return getAnswer("hot/2", false) == "hot/2" }, maxThrottle/2, pollInterval)

		pool = server.newPool(t, PoolOptions{IgnoresThrottles: true})
		require.Equal(t, "refused", getAnswer("hot/1", false))
		require.Equal(t, "hot/2", getAnswer("hot/2", false))
	}
}

func TestThrottleCoversRetriesForAsLongAgainAsItLasted(t *testing.T) {
	var throttles throttleSet
	isRefused := func(isRetry bool, now timestamp) bool {
		refusal, delay := throttles.findRefusal(&Request{IsRetry: isRetry, Timeout: time.Second}, now)
		require.Equal(t, isRetry && refusal != nil, delay > 0)
		return refusal != nil
	}
	throttles.addThrottle(&prefix{timeout: time.Second}, "", []byte("refused"), 0)
	require.True(t, isRefused(false, 900*time.Millisecond))
	require.False(t, isRefused(false, 1100*time.Millisecond))
	require.True(t, isRefused(true, 1900*time.Millisecond))
	require.False(t, isRefused(true, 2100*time.Millisecond))

	throttles.addThrottle(&prefix{timeout: time.Hour}, "", []byte("refused"), 10*time.Second)
	throttles.endAll(20 * time.Second)
	require.False(t, isRefused(false, 20*time.Second))
	require.True(t, isRefused(true, 22*time.Second))
	require.False(t, isRefused(true, 20*time.Second+maxRetryExtension))
}

func TestThrottleTravelsWithTheResponseToAnAdmittedRequest(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{Handler: gatedHandler{echoCall, func(preview *Preview) Verdict {
		if string(preview.HeaderPrefix) != "last" {
			return Verdict{}
		}
		return Verdict{Refusal: []byte("refused"), IsAdmitted: true, Throttle: maxThrottle, ScopeSize: 1}
	}}})
	pool := server.newPool(t, PoolOptions{})
	for _, step := range []struct{ flow, header, expected string }{{"hot", "last", "last"}, {"hot", "next", "refused"}, {"cold", "next", "next"}} {
		response, err := sendCall(pool, server.address, Request{Header: []byte(step.header), Flow: step.flow})
		require.NoError(t, err)
		require.Equal(t, step.expected, string(response.Header))
	}
}

func TestOneHeartbeatKeepsAConnectionOpenForAWholePause(t *testing.T) {
	t.Parallel()
	const pause = 2 * defaultSilenceTimeout
	server := startServer(t, ServerOptions{Handler: gatedHandler{echoCall, func(preview *Preview) Verdict {
		if len(preview.HeaderPrefix) == 0 {
			return Verdict{}
		}
		return Verdict{Refusal: []byte("refused"), Pause: pause}
	}}})
	pool, start := server.newPool(t, PoolOptions{}), time.Now()
	_, err := sendCall(pool, server.address, Request{Header: []byte("hot")})
	require.NoError(t, err)
	require.NoError(t, sendPing(pool, server.address))
	require.GreaterOrEqual(t, time.Since(start), pause)
	require.EqualValues(t, 1, server.GetStatistics().HandshakeCount)
}

func TestConnectionThatIgnoresThrottlesIsResetOnlyWhileDialsAreFiltered(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{Handler: gatedHandler{echoCall, func(*Preview) Verdict {
		return Verdict{Refusal: []byte("refused"), MayClose: true}
	}}})
	pool := server.newPool(t, PoolOptions{})
	_, err := sendCall(pool, server.address, Request{})
	require.NoError(t, err)
	server.hasDialFilter.Store(true)
	_, err = sendCall(pool, server.address, Request{})
	require.Error(t, err)
	require.EqualValues(t, 1, server.GetStatistics().EvictionCount)
}
