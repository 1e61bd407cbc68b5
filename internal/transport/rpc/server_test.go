package rpc

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type gatedHandler struct {
	handlerFunc
	filter func(*Preview) Verdict
}

func (h gatedHandler) FilterCall(preview *Preview) Verdict { return h.filter(preview) }

func encodeRequestPrefix(bodySize int, timeout time.Duration) []byte {
	return (&prefix{kind: kindRequest, bodySize: bodySize, timeout: timeout}).appendTo(nil)
}

func waitForEvictions(t *testing.T, server *testServer, count uint64) {
	t.Helper()
	waitUntil(t, "connections are evicted", func() bool { return server.GetStatistics().EvictionCount >= count })
}

func TestConnectionLimitRefusesClientsAdmitsPeersAndEvictsIdleOnes(t *testing.T) {
	t.Parallel()
	held := make(chan *Call, 2)
	server := startServer(t, ServerOptions{MaxConnections: 2, Handler: handlerFunc(func(call *Call) {
		if call.Method == 1 {
			held <- call
		} else {
			echoCall(call)
		}
	})})
	var calls []*Call
	for range 2 {
		startCall(server.newPool(t, PoolOptions{}), server.address, Request{Method: 1})
		calls = append(calls, <-held)
	}
	pool := server.newPool(t, PoolOptions{})
	err := sendPing(pool, server.address)
	require.ErrorIs(t, err, ErrBusy)
	require.ErrorIs(t, err, ErrNotSent)
	require.NoError(t, sendPing(server.newPool(t, PoolOptions{Credentials: NewPeerCredentials(server.options.Secret)}), server.address))
	echoCall(calls[0])
	waitUntil(t, "the idle client is replaced", func() bool { return sendPing(pool, server.address) == nil })
	require.EqualValues(t, 1, server.GetStatistics().EvictionCount)
}

func TestHandshakeRateLimitsClientsOnly(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{HandshakeRate: 1})
	server.budget.ReserveHandshake(time.Now().Add(time.Hour), 0)
	require.ErrorIs(t, sendPing(server.newPool(t, PoolOptions{}), server.address), ErrBusy)
	require.NoError(t, sendPing(server.newPool(t, PoolOptions{Credentials: NewPeerCredentials(server.options.Secret)}), server.address))
}

func TestIdleAndStalledConnectionsAreClosed(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{IdleTimeout: 100 * time.Millisecond})
	server.openRawLink(t, false)
	waitForEvictions(t, server, 1)

	body := make([]byte, MaxFrameSize)
	server = startServer(t, ServerOptions{StallTimeout: 100 * time.Millisecond,
		Handler: handlerFunc(func(call *Call) { call.Respond(Response{Body: body}) })})
	writeRaw(t, server.openRawLink(t, false), encodeRequestPrefix(100, longTimeout))
	waitForEvictions(t, server, 1)
	slowReader := server.openRawLink(t, true)
	for range 8 {
		writeRaw(t, slowReader, encodeRequestPrefix(0, longTimeout))
	}
	waitForEvictions(t, server, 2)
}

func TestSlowReadersCannotExceedTheResponseLimit(t *testing.T) {
	t.Parallel()
	body := make([]byte, MaxFrameSize)
	var callCount atomic.Int64
	server := startServer(t, ServerOptions{MaxBufferedBytes: 3 * MaxFrameSize, StallTimeout: time.Hour,
		Handler: handlerFunc(func(call *Call) {
			callCount.Add(1)
			call.Respond(Response{Body: body})
		})})
	const readerCount, requestCount = 8, 100
	var requests []byte
	for range requestCount {
		requests = append(requests, encodeRequestPrefix(0, longTimeout)...)
	}
	for range readerCount {
		writeRaw(t, server.openRawLink(t, true), requests)
	}
	waitForEvictions(t, server, readerCount-2)
	waitUntil(t, "memory is reclaimed", func() bool { return server.queuedBytes.Load() <= server.getResponseLimit() })
	require.Less(t, callCount.Load(), int64(readerCount*10), "back pressure must stop the reading of requests")
}

func TestBurstOfResponsesIsBoundedWithoutTheSweeper(t *testing.T) {
	t.Parallel()
	const callCount = 64
	calls, body := make(chan *Call, callCount), make([]byte, 1<<20)
	server := startServer(t, ServerOptions{MaxBufferedBytes: 3 * MaxFrameSize, StallTimeout: time.Hour, Handler: handlerFunc(func(call *Call) { calls <- call })})
	slowReader := server.openRawLink(t, false)
	for range callCount {
		writeRaw(t, slowReader, encodeRequestPrefix(0, longTimeout))
	}
	waitUntil(t, "all calls run", func() bool { return len(calls) == callCount })
	server.connections.mutex.Lock() // The sweeper cannot list the connections.
	defer server.connections.mutex.Unlock()
	go func() {
		for range callCount {
			(<-calls).Respond(Response{Body: body})
		}
	}()
	waitUntil(t, "the reader is evicted", func() bool { return server.evictionCount.Load() > 0 })
}

func TestSlowSenderYieldsItsMemoryToOthers(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{MaxBufferedBytes: 3 * MaxFrameSize, StallTimeout: time.Hour})
	writeRaw(t, server.openRawLink(t, true), encodeRequestPrefix(MaxFrameSize, longTimeout))
	waitUntil(t, "the budget is taken", func() bool { return server.connections.listMembers()[0].holdsBudget.Load() })
	pool := server.newPool(t, PoolOptions{})
	upload := startCall(pool, server.address, Request{Body: make([]byte, 1<<20), IsBulk: true})
	require.NoError(t, sendPing(pool, server.address))
	require.NoError(t, (<-upload).err)
	require.EqualValues(t, 1, server.GetStatistics().EvictionCount)
}

func TestMalformedFramesCloseOnlyTheirConnection(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	for _, p := range []prefix{{kind: 0}, {kind: kindResponse}, {kind: kindRequest, headerSize: 1, bodySize: MaxFrameSize}} {
		link := server.openRawLink(t, false)
		writeRaw(t, link, p.appendTo(nil))
		_, err := link.stream.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	}
	require.NoError(t, sendPing(server.newPool(t, PoolOptions{}), server.address))
}

func TestRequestThatExpiredInTheBacklogIsDropped(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int64
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		callCount.Add(1)
		echoCall(call)
	})})
	link := server.openRawLink(t, false)
	// All three arrive together. By its timestamp, the second was sent two seconds before the others.
	requests := (&prefix{kind: kindRequest, id: 1, sentAt: 2e6, timeout: time.Second}).appendTo(nil)
	requests = (&prefix{kind: kindRequest, id: 2, sentAt: 0, timeout: time.Second}).appendTo(requests)
	writeRaw(t, link, (&prefix{kind: kindRequest, id: 3, sentAt: 2e6, timeout: time.Second}).appendTo(requests))
	waitUntil(t, "two requests ran", func() bool { return callCount.Load() == 2 })
	require.EqualValues(t, 1, server.GetStatistics().ExpiredRequestCount)
}

func TestPauseDelaysTheNextRequest(t *testing.T) {
	t.Parallel()
	const pause = 300 * time.Millisecond
	previews := make(chan Preview, 2)
	server := startServer(t, ServerOptions{Handler: gatedHandler{echoCall, func(preview *Preview) Verdict {
		previews <- *preview
		preview.GateState = "state"
		return Verdict{Refusal: []byte("refused"), Pause: pause}
	}}})
	pool := server.newPool(t, PoolOptions{})
	for range 2 {
		require.NoError(t, sendPing(pool, server.address))
	}
	first, second := <-previews, <-previews
	require.GreaterOrEqual(t, second.ReceivedAt.Sub(first.ReceivedAt), pause)
	require.Equal(t, "state", second.GateState)
}

func TestServeAfterCloseReturns(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	require.NoError(t, server.Close())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, server.Serve(listener))
	require.ErrorIs(t, sendPing(server.newPool(t, PoolOptions{}), listener.Addr().String()), ErrNotSent)
}
