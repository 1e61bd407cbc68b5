package rpc

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreadResponseIsNotSilence(t *testing.T) {
	t.Parallel()
	const silenceTimeout = 2 * sweepInterval
	server := startServer(t, ServerOptions{})
	pool := server.newPool(t, PoolOptions{SilenceTimeout: silenceTimeout, MaxConnections: 1})
	require.NoError(t, sendPing(pool, server.address))
	isStalled := make(chan struct{})
	pool.Send(server.address, Request{Timeout: longTimeout}, func(Response, error) {
		close(isStalled)
		time.Sleep(2 * silenceTimeout) // On the connection's reader.
	})
	<-isStalled
	_, err := sendCall(pool, server.address, Request{})
	require.NoError(t, err)
	require.EqualValues(t, 1, server.GetStatistics().HandshakeCount)
}

func TestDialThatTheKernelHasCompletedDoesNotTimeOut(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	pool := server.newPool(t, PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := DialTCP(ctx, address)
		if time.Sleep(connectTimeout + 200*time.Millisecond); err == nil && ctx.Err() != nil {
			_ = conn.Close()
			return nil, ctx.Err() // As net.Dialer does if it runs this late.
		}
		return conn, err
	}})
	require.NoError(t, sendPing(pool, server.address))
}

func TestUnansweredDialTimesOut(t *testing.T) {
	t.Parallel()
	_, err := dialWithTimeout(t.Context(), func(ctx context.Context, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}, "127.0.0.1:0")
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
