package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollIntervalNeedsLoadAndDistance(t *testing.T) {
	const roundTrip = 2 * time.Millisecond
	require.Zero(t, computePollInterval(0.7, roundTrip))
	require.Zero(t, computePollInterval(1, 50*time.Microsecond), "loopback")
	require.InDelta(t, 2*time.Millisecond, computePollInterval(0.85, roundTrip), float64(time.Microsecond))
	require.Equal(t, maxPollInterval, computePollInterval(1, 80*time.Millisecond))
}

func TestModeratedLoopAnswersOncePerInterval(t *testing.T) {
	const interval, callCount = 20 * time.Millisecond, 6
	server := startServer(t, ServerOptions{})
	loop := server.options.EventLoop
	if loop == nil {
		t.Skip("this platform has no event loop")
	}
	pool := server.newPool(t, PoolOptions{})
	require.NoError(t, sendPing(pool, server.address))

	loop.poller.moderator.interval.Store(int64(interval))
	start := time.Now()
	for range callCount {
		require.NoError(t, sendPing(pool, server.address))
	}
	require.GreaterOrEqual(t, time.Since(start), (callCount-2)*interval)

	body := make([]byte, 4<<20) // It takes several turns to read.
	response, err := sendCall(pool, server.address, Request{Body: body})
	require.NoError(t, err)
	require.Len(t, response.Body, len(body))
}
