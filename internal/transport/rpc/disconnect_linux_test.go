package rpc

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/base/rawio"
)

func TestServerSkipsAHandshakeThatItsCallerHasClosed(t *testing.T) {
	server := startServer(t, ServerOptions{})
	listener, err := ListenTCP("127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	pool, address := server.newPool(t, PoolOptions{}), listener.Addr().String()
	results := startCall(pool, address, Request{})
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	raw := newSocket(conn).raw
	waitForInput(t, conn)
	require.False(t, rawio.IsClosed(raw))

	pool.Disconnect(address)
	require.ErrorIs(t, (<-results).err, ErrNotSent)
	waitUntil(t, "the server sees the disconnect", func() bool { return rawio.IsClosed(raw) })
	_, err = server.acceptLink(conn)
	require.ErrorIs(t, err, io.EOF)
	require.ErrorContains(t, err, "abandoned")
}

// waitForInput returns when conn has input, and leaves it unread.
func waitForInput(t *testing.T, conn net.Conn) {
	require.NoError(t, newSocket(conn).raw.Read(func(descriptor uintptr) bool {
		count, _, _ := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
		return count > 0
	}))
}

func TestServerSkipsTheUnreadRequestsOfADisconnectedClient(t *testing.T) {
	var callCount atomic.Int32
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		callCount.Add(1)
		echoCall(call)
	})})
	pool := server.newPool(t, PoolOptions{})
	require.NoError(t, sendPing(pool, server.address))
	loop, raw := server.options.EventLoop, server.connections.listMembers()[0].session.Load().link.socket.raw
	waitUntil(t, "the event loop is idle", func() bool { return !loop.isRunning() })

	func() {
		loop.mutex.Lock() // Pauses the server.
		defer loop.mutex.Unlock()
		results := startCall(pool, server.address, Request{})
		waitUntil(t, "the request is sent", func() bool { return pool.queuedBytes.Load() == 0 })
		pool.Disconnect(server.address)
		require.ErrorIs(t, (<-results).err, ErrTimeout)
		waitUntil(t, "the disconnect arrives", func() bool { return rawio.IsClosed(raw) })
	}()
	waitUntil(t, "the server closes the connection", func() bool { return server.GetStatistics().ConnectionCount == 0 })
	require.EqualValues(t, 1, callCount.Load())
}
