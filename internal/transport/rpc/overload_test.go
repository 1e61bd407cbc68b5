package rpc

import (
	"context"
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryOnlyThrottleLetsFirstAttemptsPass(t *testing.T) {
	t.Parallel()
	var refusalCount atomic.Int64
	server := startServer(t, ServerOptions{Handler: gatedHandler{echoCall, func(preview *Preview) Verdict {
		if !preview.IsRetry {
			return Verdict{}
		}
		refusalCount.Add(1)
		return Verdict{Refusal: []byte("refused"), Throttle: 2 * time.Second, IsRetryOnly: true, Delay: time.Millisecond}
	}}})
	pool := server.newPool(t, PoolOptions{})
	const roundCount = 20
	for range roundCount {
		for isRetry, expected := range map[bool]string{false: "echo", true: "refused"} {
			response, err := sendCall(pool, server.address, Request{Header: []byte("echo"), IsRetry: isRetry})
			require.NoError(t, err)
			require.Equal(t, expected, string(response.Header))
		}
	}
	require.Less(t, refusalCount.Load(), int64(roundCount), "the pool must repeat the refusal itself")
}

func TestCallerTellsAQueuedHandshakeFromASilentServer(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	pool, address := startServer(t, ServerOptions{}).newPool(t, PoolOptions{}), listener.Addr().String()
	pool.Send(address, Request{Timeout: longTimeout}, func(Response, error) {})
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.False(t, pool.IsHandshakeQueued(address))
	require.NoError(t, binary.Write(conn, binary.BigEndian, greeting{Magic: getMagic(), Version: clientProtocolVersion}))
	require.Eventually(t, func() bool { return pool.IsHandshakeQueued(address) }, longTimeout, pollInterval)
	require.False(t, pool.IsConnected(address))
}

func TestLoadLowersTheHandshakeRate(t *testing.T) {
	t.Parallel()
	for load, expected := range map[uint8]time.Duration{0: time.Second, 255: 4 * time.Second} {
		server, startedAt := startServer(t, ServerOptions{HandshakeRate: 1, GetLoad: func() uint8 { return load }}), time.Now()
		require.NoError(t, sendPing(server.newPool(t, PoolOptions{}), server.address))
		elapsed := time.Since(startedAt)
		delay, _ := server.budget.ReserveHandshake(startedAt, 0)
		require.GreaterOrEqual(t, delay, expected)
		require.LessOrEqual(t, delay, expected+elapsed)
	}
}

func TestHangingDialsDoNotEvictTheLastConnection(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	pool := server.newPool(t, PoolOptions{MaxConnections: 3, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if address != server.address {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return DialTCP(ctx, address)
	}})
	require.NoError(t, sendPing(pool, server.address))
	pool.Connect("first")
	pool.Connect("second")
	pool.Connect("third")
	require.True(t, pool.IsConnected(server.address))
}

func TestOnlyTheLastConnectionOutlastsTheSilenceTimeout(t *testing.T) {
	pool := NewPool(PoolOptions{})
	connection := &callerConnection{sender: new(sender), pool: pool, waitingSince: time.Second}
	connection.link = &link{socket: new(socket)}
	connection.isEstablished.Store(true)
	isClosedAfter := func(silence time.Duration, establishedCount int32) bool {
		pool.establishedCount.Store(establishedCount)
		deadline, _ := connection.getCloseDeadline(time.Second + silence)
		return deadline <= time.Second+silence
	}
	require.True(t, isClosedAfter(defaultSilenceTimeout, 2))
	require.False(t, isClosedAfter(defaultSilenceTimeout, 1))
	require.True(t, isClosedAfter(lastSilenceFactor*defaultSilenceTimeout, 1))
}
