package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInputDelayIsAMeanThatAnIdleNodeForgets(t *testing.T) {
	var meter inputDelayMeter
	now := time.Hour
	for index := range 8 * inputDelayWindow {
		now += 100 * time.Microsecond
		if index%10 == 0 {
			meter.recordDelay(20*time.Millisecond, now)
		} else {
			meter.recordDelay(0, now)
		}
	}
	require.InEpsilon(t, 2*time.Millisecond, meter.getAverage(now), 0.05)
	meter.recordDelay(time.Hour, now)
	require.InEpsilon(t, 2*time.Millisecond, meter.getAverage(now), 0.05, "one outage")
	require.Zero(t, meter.getAverage(now+inputDelayLifetime))
}

func TestResponseReportsTheInputDelay(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	pool := server.newPool(t, PoolOptions{})
	response, err := sendCall(pool, server.address, Request{})
	require.NoError(t, err)
	require.Zero(t, response.InputDelay)

	server.inputDelays.average.Store(int64(3 * time.Millisecond))
	server.inputDelays.recordedAt.store(getTimestamp() + time.Hour) // It does not decay during the test.
	response, err = sendCall(pool, server.address, Request{})
	require.NoError(t, err)
	require.Equal(t, 3*time.Millisecond, response.InputDelay)
}
