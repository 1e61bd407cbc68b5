package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// stallingConn blocks writes once isStalled is set, like a connection to a paused server with full buffers.
type stallingConn struct {
	net.Conn
	isStalled *atomic.Bool
	closed    chan struct{}
	closeOnce sync.Once
}

func (c *stallingConn) Write(data []byte) (int, error) {
	if c.isStalled.Load() {
		<-c.closed
	}
	return c.Conn.Write(data)
}

func (c *stallingConn) Close() error {
	defer c.closeOnce.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

func newStallingDialer(isStalled *atomic.Bool) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := DialTCP(ctx, address)
		return &stallingConn{Conn: conn, isStalled: isStalled, closed: make(chan struct{})}, err
	}
}

func TestConcurrentCallsOfAllSizesGetTheirOwnResponses(t *testing.T) {
	t.Parallel()
	data := make([]byte, MaxFrameSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	sizes := []int{0, 1, 31, 32, 33, clientRecordSize - prefixSize, clientRecordSize, 6700, maxRecordSize, maxInlineBytes, flushSize, 1 << 20}
	for _, isPlaintext := range []bool{false, true} {
		server := startServer(t, ServerOptions{IsPlaintext: isPlaintext, Handler: handlerFunc(func(call *Call) {
			if call.Method%2 == 0 {
				echoCall(call)
			} else {
				go echoCall(call)
			}
		})})
		for _, options := range []PoolOptions{
			{}, {Credentials: NewPeerCredentials(server.options.Secret)}, {Dial: newStallingDialer(new(atomic.Bool))},
		} {
			pool := server.newPool(t, options)
			var callers sync.WaitGroup
			for range 8 {
				callers.Go(func() {
					for range 40 {
						request := Request{Method: Method(rand.N(256)), IsBulk: rand.N(2) == 0}
						request.Header = data[rand.N(1000):][:sizes[rand.N(len(sizes)-2)]]
						request.Body = data[rand.N(1000):][:sizes[rand.N(len(sizes))]]
						response, err := sendCall(pool, server.address, request)
						assert.NoError(t, err)
						assert.True(t, bytes.Equal(request.Header, response.Header) && bytes.Equal(request.Body, response.Body))
					}
				})
			}
			callers.Wait()
			response, err := sendCall(pool, server.address, Request{Body: data})
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, response.Body))
			waitUntil(t, "queues are empty", func() bool { return pool.queuedBytes.Load()+server.queuedBytes.Load() == 0 })
		}
	}
}

func TestInvalidRequestsAreNotSent(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	pool := server.newPool(t, PoolOptions{})
	_, err := sendCall(pool, server.address, Request{Header: []byte{1}, Body: make([]byte, MaxFrameSize)})
	require.ErrorIs(t, err, ErrNotSent)
	_, err = sendCall(pool, server.address, Request{Timeout: -time.Second})
	require.ErrorIs(t, err, ErrNotSent)
	require.Zero(t, pool.GetConnectionCount())
}

func TestSlowCallOutlastsSilenceTimeoutAndShortCallTimesOut(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		time.AfterFunc(time.Duration(call.Method)*time.Second, func() { echoCall(call) })
	})})
	pool := server.newPool(t, PoolOptions{})
	require.NoError(t, sendPing(pool, server.address))
	slow := startCall(pool, server.address, Request{Method: 5})
	_, err := sendCall(pool, server.address, Request{Method: 4, Timeout: time.Second})
	require.ErrorIs(t, err, ErrTimeout)
	require.NotErrorIs(t, err, ErrNotSent)
	require.NoError(t, (<-slow).err)
	require.EqualValues(t, 1, server.GetStatistics().HandshakeCount)
}

func TestSilentConnectionIsReplacedEvenIfCallsTimeOutFirst(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	var isStalled atomic.Bool
	pool := server.newPool(t, PoolOptions{Dial: newStallingDialer(&isStalled), SilenceTimeout: time.Second})
	require.NoError(t, sendPing(pool, server.address))
	isStalled.Store(true)
	waitUntil(t, "the connection is closed", func() bool {
		_, err := sendCall(pool, server.address, Request{Timeout: 20 * time.Millisecond})
		assert.Error(t, err)
		return !pool.IsConnected(server.address)
	})
	isStalled.Store(false)
	pool.DropConnections()
	waitUntil(t, "a call succeeds", func() bool { return sendPing(pool, server.address) == nil })
}

func TestQueueToStalledServerIsBoundedAndUnsentCallsSaySo(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	var isStalled atomic.Bool
	pool := server.newPool(t, PoolOptions{Dial: newStallingDialer(&isStalled), SilenceTimeout: longTimeout})
	require.NoError(t, sendPing(pool, server.address))
	isStalled.Store(true)
	first := startCall(pool, server.address, Request{})
	connection, err := pool.getConnection(route{address: server.address})
	require.NoError(t, err)
	// blockedSince alone is not enough: the writer of the ping may clear it only after the response has arrived.
	waitUntil(t, "the write of the first call blocks", func() bool {
		connection.mutex.Lock()
		defer connection.mutex.Unlock()
		return connection.calls[connection.lastID].writtenAt != 0 && connection.link.socket.blockedSince.load() != 0
	})
	_, err = sendCall(pool, server.address, Request{Timeout: 10 * time.Millisecond})
	require.ErrorIs(t, err, ErrNotSent)
	require.ErrorIs(t, err, ErrTimeout)
	body := make([]byte, 1<<20)
	var results []<-chan result
	for range 200 {
		results = append(results, startCall(pool, server.address, Request{Body: body}))
	}
	require.ErrorIs(t, (<-results[199]).err, errQueueFull)
	require.Less(t, pool.queuedBytes.Load(), int64(maxQueuedBytes+2<<20))
	pool.Close()
	require.NotErrorIs(t, (<-first).err, ErrNotSent)
	for _, outcome := range results[:199] {
		require.ErrorIs(t, (<-outcome).err, ErrNotSent)
	}
	require.Zero(t, pool.queuedBytes.Load())
	require.ErrorIs(t, sendPing(pool, server.address), errPoolClosed)
}

func TestCallReportedAsNotSentNeverRuns(t *testing.T) {
	t.Parallel()
	var received, unsent sync.Map
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		received.Store(string(call.Header), true)
		echoCall(call)
	})})
	pool := server.newPool(t, PoolOptions{})
	var callers sync.WaitGroup
	var successCount atomic.Int64
	for caller := range 8 {
		callers.Go(func() {
			for index := range 500 {
				name := fmt.Sprint(caller, "/", index)
				timeout := 1 + rand.N(time.Duration(1)<<rand.N(30))
				if _, err := sendCall(pool, server.address, Request{Header: []byte(name), Timeout: timeout}); err == nil {
					successCount.Add(1)
				} else if errors.Is(err, ErrNotSent) {
					unsent.Store(name, true)
				}
				if rand.N(200) == 0 {
					pool.DropConnections()
				}
			}
		})
	}
	callers.Wait()
	require.NoError(t, server.Close())
	require.Positive(t, successCount.Load())
	for name := range unsent.Range {
		_, isReceived := received.Load(name)
		require.False(t, isReceived, "call %s", name)
	}
}

func TestFailedDialsBackOffAndRecover(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	var dialCount atomic.Int64
	var isReachable atomic.Bool
	pool := server.newPool(t, PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if dialCount.Add(1); !isReachable.Load() {
			return nil, errors.New("connection refused")
		}
		return DialTCP(ctx, address)
	}})
	for range 5000 {
		require.ErrorIs(t, sendPing(pool, server.address), ErrNotSent)
	}
	require.Less(t, dialCount.Load(), int64(500))
	isReachable.Store(true)
	waitUntil(t, "a call succeeds", func() bool { return sendPing(pool, server.address) == nil })
}

func TestPoolEvictsLeastRecentlyUsedAndIdleConnections(t *testing.T) {
	t.Parallel()
	first := startServer(t, ServerOptions{})
	second := startServer(t, ServerOptions{Secret: first.options.Secret})
	third := startServer(t, ServerOptions{Secret: first.options.Secret})
	pool := first.newPool(t, PoolOptions{MaxConnections: 2})
	for _, server := range []*testServer{first, second, first, third} {
		require.NoError(t, sendPing(pool, server.address))
	}
	require.True(t, pool.IsConnected(first.address))
	require.False(t, pool.IsConnected(second.address))
	require.Equal(t, 2, pool.GetConnectionCount())

	pool = first.newPool(t, PoolOptions{IdleTimeout: 50 * time.Millisecond})
	require.NoError(t, sendPing(pool, first.address))
	waitUntil(t, "the idle connection is closed", func() bool { return pool.GetConnectionCount() == 0 })
}

func TestCallIDsSkipZeroWhenTheyWrap(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	pool := server.newPool(t, PoolOptions{})
	require.NoError(t, sendPing(pool, server.address))
	connection, err := pool.getConnection(route{address: server.address})
	require.NoError(t, err)
	connection.mutex.Lock()
	connection.lastID = math.MaxUint32
	connection.mutex.Unlock()
	require.NoError(t, sendPing(pool, server.address))
	require.EqualValues(t, 1, connection.lastID)
}
