package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteIntervalNeedsLoadDistanceAndFewFrames(t *testing.T) {
	const frameRate, roundTrip = 1000, 2 * time.Millisecond
	require.Zero(t, computeWriteInterval(0.2, frameRate, roundTrip))
	require.InDelta(t, 2*time.Millisecond, computeWriteInterval(0.3, frameRate, roundTrip), 1000)
	require.Equal(t, MaxWriteInterval, computeWriteInterval(1.5, frameRate, 80*time.Millisecond))
	require.Equal(t, 2*time.Millisecond, computeWriteInterval(1, frameRate, 200*time.Microsecond), "a fast network")
	require.Zero(t, computeWriteInterval(1, frameRate, 0), "loopback")
	require.Zero(t, computeWriteInterval(1, 80_000, roundTrip), "a large node")
}

// endlessInterval has one slot for the whole test, so only another cause can end a deferral.
const endlessInterval = 1000 * time.Hour

func countQueuedFrames(connection *callerConnection) int {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return len(connection.queue)
}

func waitForWriter(t *testing.T, connection *callerConnection) {
	t.Helper()
	waitUntil(t, "the last write has ended", func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return !connection.isWriting
	})
}

func TestPacedFramesShareOneWriteOnceTheyFillIt(t *testing.T) {
	t.Parallel()
	dialer, adopter := startNodePair(t, ServerOptions{}, PoolOptions{})
	mergeConnections(t, dialer, adopter)
	connection := dialer.findConnection(adopter.address)
	waitForWriter(t, connection)
	dialer.options.EventLoop.FixWriteInterval(endlessInterval)
	writeCount := dialer.meter.Peers.WriteCount.Load()

	request := startCall(dialer.pool, adopter.address, Request{})
	response := startCall(adopter.pool, dialer.address, Request{})
	waitUntil(t, "the request and the response are held", func() bool { return countQueuedFrames(connection) == 2 })
	require.Equal(t, writeCount, dialer.meter.Peers.WriteCount.Load())

	large, err := sendCall(dialer.pool, adopter.address, Request{Body: make([]byte, maxInlineBytes)})
	require.NoError(t, err)
	require.Zero(t, large.PacingDelay)
	for _, outcome := range []result{<-request, <-response} {
		require.NoError(t, outcome.err)
		require.Positive(t, outcome.response.PacingDelay)
		require.LessOrEqual(t, outcome.response.PacingDelay, MaxWriteInterval)
	}
}

func TestPacedConnectionWritesOncePerSlot(t *testing.T) {
	t.Parallel()
	const interval, callCount = 10 * time.Millisecond, 8
	dialer, adopter := startNodePair(t, ServerOptions{}, PoolOptions{})
	mergeConnections(t, dialer, adopter)
	dialer.options.EventLoop.FixWriteInterval(interval)
	connection, start := dialer.findConnection(adopter.address), time.Now()
	for range callCount {
		waitForWriter(t, connection)
		require.NoError(t, sendPing(dialer.pool, adopter.address))
	}
	require.GreaterOrEqual(t, time.Since(start), (callCount-2)*interval)
}

func TestOnlyDeferrableRequestWaitsOnIdleConnection(t *testing.T) {
	const interval = 2 * time.Millisecond
	idle, now := &sender{loop: new(EventLoop)}, 1001*time.Millisecond
	require.Zero(t, idle.computeWriteDelay(&frame{}, interval, now))
	require.Equal(t, deferralFactor*interval, idle.computeWriteDelay(&frame{isDeferrable: true}, interval, now))
	require.Equal(t, MaxDeferral, idle.computeWriteDelay(&frame{isDeferrable: true}, MaxWriteInterval, now))
	require.Zero(t, idle.computeWriteDelay(&frame{isDeferrable: true}, 0, now), "with spare CPU")
	idle.writtenAt = now
	require.Equal(t, time.Millisecond, idle.computeWriteDelay(&frame{}, interval, now))
}

func TestUnpacedDeferrableRequestWaitsOnlyOnBusyConnection(t *testing.T) {
	connection, now := &sender{loop: new(EventLoop)}, time.Hour
	writeWithGap := func(gap time.Duration) {
		for range 32 {
			now += gap
			connection.recordWrite(1, now)
		}
	}
	deferrable := &frame{isDeferrable: true}
	writeWithGap(2 * maxSharedWriteGap)
	require.Zero(t, connection.computeWriteDelay(deferrable, 0, now), "sparse writes")
	writeWithGap(maxSharedWriteGap / 2)
	require.Equal(t, 2*maxSharedWriteGap, connection.computeWriteDelay(deferrable, 0, now))
	require.Zero(t, connection.computeWriteDelay(&frame{}, 0, now))
	require.Zero(t, connection.computeWriteDelay(deferrable, 0, now+time.Second), "the writes have ended")
}

func TestClientsAreNotPaced(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	server.options.EventLoop.FixWriteInterval(endlessInterval)
	pool := server.newPool(t, PoolOptions{})
	for range 3 {
		require.NoError(t, sendPing(pool, server.address))
	}
}
