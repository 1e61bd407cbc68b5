package rpc

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

func TestDialFilterPassesOnlyPriorityDialsUntilItIsRemoved(t *testing.T) {
	t.Parallel()
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			listener, err := ListenTCP(address)
			if address == "[::1]:0" && (errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT)) {
				t.Skipf("IPv6 is disabled: %v", err)
			}
			require.NoError(t, err)
			defer listener.Close()
			exchangeByte := func(dial func(context.Context, string) (net.Conn, error)) {
				dialed, err := dial(t.Context(), listener.Addr().String())
				require.NoError(t, err)
				defer dialed.Close()
				accepted, err := listener.Accept()
				require.NoError(t, err)
				defer accepted.Close()
				require.NoError(t, accepted.SetDeadline(time.Now().Add(longTimeout)))
				_, err = dialed.Write([]byte{1})
				require.NoError(t, err)
				_, err = io.ReadFull(accepted, make([]byte, 1))
				require.NoError(t, err, "the inherited filter must pass unmarked data")
			}
			require.NoError(t, setDialShare(listener, 0))
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			_, err = DialTCP(ctx, listener.Addr().String())
			require.Error(t, err)
			exchangeByte(DialPriorityTCP)
			require.NoError(t, setDialShare(listener, 1))
			exchangeByte(DialTCP)
		})
	}
}

// A turn lasts as long as all other runnable goroutines need, which on a saturated server is tens of milliseconds.
func TestAbandonedDialsTakeNoAcceptTurn(t *testing.T) {
	t.Parallel()
	const abandonedCount = 100
	listener, err := ListenTCP("127.0.0.1:0")
	require.NoError(t, err)
	for range abandonedCount {
		conn, err := DialTCP(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		require.NoError(t, conn.Close())
	}
	var turnCount atomic.Int32
	server, err := NewServer(ServerOptions{Secret: auth.GenerateSecret(), Handler: handlerFunc(echoCall), ShouldLimitAccepts: func() bool {
		turnCount.Add(1)
		return false
	}})
	require.NoError(t, err)
	defer server.Close()
	go func() { _ = server.Serve(listener) }() // A failure also fails the ping.
	pool := NewPool(PoolOptions{Credentials: NewPeerCredentials(server.options.Secret)})
	defer pool.Close()
	require.NoError(t, sendPing(pool, listener.Addr().String()))
	require.Less(t, turnCount.Load(), int32(abandonedCount/2))
}
