package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// testNode is a Server and a Pool that share an Exchange.
type testNode struct {
	*testServer
	pool  *Pool
	meter TrafficMeter
}

func startNode(t *testing.T, exchange *Exchange, serverOptions ServerOptions, poolOptions PoolOptions) *testNode {
	t.Helper()
	node := new(testNode)
	serverOptions.Exchange, serverOptions.TrafficMeter = exchange, &node.meter
	node.testServer = startServer(t, serverOptions)
	poolOptions.Exchange, poolOptions.TrafficMeter, poolOptions.EventLoop = exchange, &node.meter, node.options.EventLoop
	poolOptions.Credentials, poolOptions.IsPlaintext = NewPeerCredentials(serverOptions.Secret), serverOptions.IsPlaintext
	poolOptions.ProveContinuity = serverOptions.ProveContinuity
	node.pool = NewPool(poolOptions)
	t.Cleanup(node.pool.Close)
	return node
}

// newExchangePair returns the Exchange whose dialed connection becomes two-way, and the one that adopts it.
func newExchangePair() (dialer, adopter *Exchange) {
	if dialer, adopter = NewExchange(), NewExchange(); dialer.shouldAdopt(adopter.processID) {
		return adopter, dialer
	}
	return dialer, adopter
}

func startNodePair(t *testing.T, serverOptions ServerOptions, poolOptions PoolOptions) (dialer, adopter *testNode) {
	t.Helper()
	serverOptions.Secret = auth.GenerateSecret()
	first, second := newExchangePair()
	return startNode(t, first, serverOptions, poolOptions), startNode(t, second, serverOptions, poolOptions)
}

func (n *testNode) findConnection(address string) *callerConnection {
	n.pool.mutex.RLock()
	defer n.pool.mutex.RUnlock()
	return n.pool.connections[route{address: address}]
}

func (n *testNode) isTwoWay(address string) bool {
	connection := n.findConnection(address)
	return connection != nil && connection.callee.Load() != nil
}

// mergeConnections returns when the two nodes have one socket between them.
func mergeConnections(t *testing.T, dialer, adopter *testNode) {
	t.Helper()
	waitUntil(t, "one two-way connection is left", func() bool {
		return sendPing(dialer.pool, adopter.address) == nil && sendPing(adopter.pool, dialer.address) == nil &&
			dialer.isTwoWay(adopter.address) && adopter.isTwoWay(dialer.address) &&
			dialer.connections.getCount() == 1 && adopter.connections.getCount() == 1
	})
}

func TestNoCallIsLostWhileConnectionsMerge(t *testing.T) {
	t.Parallel()
	for _, isPlaintext := range []bool{false, true} {
		t.Run(fmt.Sprint("plaintext=", isPlaintext), func(t *testing.T) {
			t.Parallel()
			dialer, adopter := startNodePair(t, ServerOptions{IsPlaintext: isPlaintext}, PoolOptions{})
			var isMerged atomic.Bool
			var callers sync.WaitGroup
			for index, size := range []int{0, 1, 900, 70_000, 300_000, 1 << 20} {
				for from, to := range map[*testNode]*testNode{dialer: adopter, adopter: dialer} {
					callers.Go(func() {
						request := Request{Header: []byte(to.address), Body: bytes.Repeat([]byte{byte(index)}, size)}
						for isLast := false; !isLast; time.Sleep(pollInterval) {
							isLast = isMerged.Load()
							response, err := sendCall(from.pool, to.address, request)
							if !assert.NoError(t, err) || !assert.True(t, bytes.Equal(request.Header, response.Header) && bytes.Equal(request.Body, response.Body)) {
								return
							}
						}
					})
				}
			}
			mergeConnections(t, dialer, adopter)
			isMerged.Store(true)
			callers.Wait()
			waitUntil(t, "no bytes are counted as queued", func() bool {
				return dialer.queuedBytes.Load()|dialer.pool.queuedBytes.Load()|adopter.queuedBytes.Load()|adopter.pool.queuedBytes.Load() == 0
			})
		})
	}
}

func TestReplacedConnectionFinishesItsCalls(t *testing.T) {
	t.Parallel()
	held := make(chan *Call, 1)
	dialer, adopter := startNodePair(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		if call.Method == 1 {
			held <- call
		} else {
			echoCall(call)
		}
	})}, PoolOptions{})
	results := startCall(adopter.pool, dialer.address, Request{Method: 1})
	call, replaced := <-held, adopter.findConnection(dialer.address)
	waitUntil(t, "the connection is replaced", func() bool { return sendPing(dialer.pool, adopter.address) == nil && adopter.isTwoWay(dialer.address) })
	replaced.handleTimer()
	echoCall(call)
	require.NoError(t, (<-results).err)
	mergeConnections(t, dialer, adopter)
}

func TestResponseAndRequestLeaveInOneWrite(t *testing.T) {
	t.Parallel()
	var dialer, adopter *testNode
	var isReady atomic.Bool
	results := make(chan error, 1)
	dialer, adopter = startNodePair(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		if echoCall(call); call.Method == 1 && isReady.Load() {
			adopter.options.EventLoop.Defer(func() {
				adopter.pool.Send(dialer.address, Request{Timeout: longTimeout}, func(_ Response, err error) { results <- err })
			})
		}
	})}, PoolOptions{})
	mergeConnections(t, dialer, adopter)
	isReady.Store(true)
	waitUntil(t, "a pass has written both frames at once", func() bool {
		writeCount := adopter.meter.Peers.WriteCount.Load()
		_, err := sendCall(dialer.pool, adopter.address, Request{Method: 1})
		return errors.Join(err, <-results) == nil && adopter.meter.Peers.WriteCount.Load() == writeCount+1
	})
}

func TestEitherSideClosesBothDirectionsAndTheyMergeAgain(t *testing.T) {
	t.Parallel()
	held := make(chan *Call, 2)
	dialer, adopter := startNodePair(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		if call.Method == 1 {
			held <- call
		} else {
			echoCall(call)
		}
	})}, PoolOptions{})
	for _, closer := range []*testNode{dialer, adopter} {
		mergeConnections(t, dialer, adopter)
		forward, backward := startCall(dialer.pool, adopter.address, Request{Method: 1}), startCall(adopter.pool, dialer.address, Request{Method: 1})
		_, _ = <-held, <-held
		closer.pool.DropConnections()
		for _, err := range []error{(<-forward).err, (<-backward).err} {
			require.Error(t, err)
			require.NotErrorIs(t, err, ErrNotSent)
			require.NotErrorIs(t, err, ErrTimeout)
		}
	}
	mergeConnections(t, dialer, adopter)
}

func TestResponseBacklogsInBothDirectionsDrain(t *testing.T) {
	t.Parallel()
	body := make([]byte, 1<<20)
	dialer, adopter := startNodePair(t, ServerOptions{IsPlaintext: true, Handler: handlerFunc(func(call *Call) {
		call.Respond(Response{Body: body[:int(call.Method)*len(body)]})
	})}, PoolOptions{SilenceTimeout: longTimeout})
	mergeConnections(t, dialer, adopter)
	var results []<-chan result
	for range 5 * maxPeerResponseBacklog / len(body) {
		results = append(results, startCall(dialer.pool, adopter.address, Request{Method: 1}), startCall(adopter.pool, dialer.address, Request{Method: 1}))
	}
	for _, outcome := range results {
		require.NoError(t, (<-outcome).err)
		require.Less(t, max(dialer.queuedBytes.Load(), adopter.queuedBytes.Load()), int64(maxPeerResponseBacklog+2*len(body)))
	}
}

func TestTwoWayConnectionIsIdleOnlyWithoutCallsInEitherDirection(t *testing.T) {
	t.Parallel()
	dialer, adopter := startNodePair(t, ServerOptions{}, PoolOptions{})
	mergeConnections(t, dialer, adopter)
	for from, to := range map[*testNode]*testNode{dialer: adopter, adopter: dialer} {
		calledAt := getTimestamp()
		require.NoError(t, sendPing(from.pool, to.address))
		connection := to.findConnection(from.address)
		connection.mutex.Lock()
		closesAt, cause := connection.getCloseDeadline(getTimestamp())
		connection.mutex.Unlock()
		require.ErrorIs(t, cause, errIdle)
		require.Greater(t, closesAt, calledAt+defaultIdleTimeout)
		require.Less(t, closesAt, getTimestamp()+defaultIdleTimeout)

		callee := from.findConnection(to.address).callee.Load()
		require.False(t, callee.hasUnansweredInput(callee.link.socket.receivedAt.load()), "a response is no reason for a heartbeat")
	}
}

// A node must not send requests on a connection whose proof (R18) it has not completed, although it could.
func TestUnprovenConnectionIsNotAdopted(t *testing.T) {
	t.Parallel()
	dialer, adopter := startNodePair(t, ServerOptions{ProveContinuity: func(context.Context) error { return nil }}, PoolOptions{})
	require.NoError(t, sendPing(adopter.pool, dialer.address))
	unproven := NewPool(PoolOptions{Credentials: dialer.pool.options.Credentials, EventLoop: dialer.options.EventLoop, Exchange: dialer.options.Exchange})
	defer unproven.Close()
	waitUntil(t, "the server closes the connection", func() bool { return sendPing(unproven, adopter.address) != nil })
	require.False(t, adopter.isTwoWay(dialer.address))
}

func TestClientCannotIntroduceItself(t *testing.T) {
	t.Parallel()
	node, _ := startNodePair(t, ServerOptions{}, PoolOptions{})
	link := node.openRawLink(t, false)
	writeRaw(t, link, append((&prefix{kind: kindIntroduction, headerSize: introductionSize}).appendTo(nil), make([]byte, introductionSize)...))
	count, err := link.stream.Read(make([]byte, 1))
	require.Error(t, err)
	require.Zero(t, count)
}

// Without TLS a server is not authenticated, so it may call back only with the ticket.
func TestServerWithoutTicketCannotSendRequests(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int32
	node, _ := startNodePair(t, ServerOptions{IsPlaintext: true, Handler: handlerFunc(func(*Call) { requestCount.Add(1) })}, PoolOptions{})
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	results := startCall(node.pool, listener.Addr().String(), Request{})
	conn, err := listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	output := append([]byte(protocolMagic), peerProtocolVersion)
	output = append(output, make([]byte, 1+nonceSize+1)...) // Both statuses are statusAccepted.
	output = append((&prefix{kind: kindIntroduction, headerSize: introductionSize}).appendTo(output), node.options.Exchange.processID[:]...)
	_, err = conn.Write((&prefix{kind: kindRequest, id: 1, timeout: longTimeout}).appendTo(output))
	require.NoError(t, err)
	require.ErrorContains(t, (<-results).err, "server sent a request")
	require.Zero(t, requestCount.Load())
}

func TestOneWayRequestGetsNoResponseOnTwoWayConnection(t *testing.T) {
	t.Parallel()
	const noticeMethod = 1
	notices := make(chan string, 1)
	dialer, adopter := startNodePair(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		method, header := call.Method, string(call.Header)
		if echoCall(call); method == noticeMethod {
			notices <- header
		}
	})}, PoolOptions{})
	notice := Request{Method: noticeMethod, Header: []byte("notice"), IsOneWay: true}
	response, err := sendCall(dialer.pool, adopter.address, notice)
	require.NoError(t, err)
	require.False(t, response.IsLocal, "a connection with one direction has a response")
	<-notices
	mergeConnections(t, dialer, adopter)
	for from, to := range map[*testNode]*testNode{dialer: adopter, adopter: dialer} {
		callee := to.findConnection(from.address).callee.Load()
		requestedAt := callee.requestedAt.load()
		response, err = sendCall(from.pool, to.address, notice)
		require.NoError(t, err)
		require.True(t, response.IsLocal)
		require.Equal(t, "notice", <-notices)
		require.Equal(t, requestedAt, callee.requestedAt.load(), "the caller is owed no heartbeat")
		require.Less(t, callee.answeredAt.load(), callee.link.socket.receivedAt.load(), "no frame has followed the request")
		require.Zero(t, callee.callCount.Load())
		require.False(t, from.findConnection(to.address).hasCalls())
	}
}
