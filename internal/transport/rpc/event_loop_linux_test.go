package rpc

import (
	"bytes"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func encodeRequest(id uint32, header, body []byte) []byte {
	p := prefix{kind: kindRequest, id: id, headerSize: len(header), bodySize: len(body), timeout: longTimeout}
	return append(append(p.appendTo(nil), header...), body...)
}

func TestRequestSplitAtEveryByteArrivesWhole(t *testing.T) {
	t.Parallel()
	calls := make(chan *Call, 2)
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) { calls <- call })})
	link := server.openRawLink(t, false)
	header, body := []byte("a header that is longer than the prefix that a gate sees"), []byte("body")
	for _, value := range encodeRequest(1, header, body) { // One TLS record per byte.
		writeRaw(t, link, []byte{value})
		time.Sleep(time.Millisecond)
	}
	_, err := link.stream.Write(encodeRequest(2, header, body))
	require.NoError(t, err)
	for _, value := range *link.socket.output { // One segment per byte of a record.
		_, err := link.socket.Conn.Write([]byte{value})
		require.NoError(t, err)
		time.Sleep(time.Millisecond)
	}
	for range cap(calls) {
		call := <-calls
		require.Equal(t, header, call.Header)
		require.Equal(t, body, call.Body)
	}
}

func TestEndOfStreamBehindARequestClosesTheConnection(t *testing.T) {
	t.Parallel()
	calls := make(chan *Call)
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) { calls <- call })})
	link := server.openRawLink(t, false)
	writeRaw(t, link, encodeRequest(1, nil, nil))
	<-calls
	time.Sleep(50 * time.Millisecond)
	writeRaw(t, link, encodeRequest(2, nil, nil))
	time.Sleep(50 * time.Millisecond) // The handler blocks the loop, so one event reports both of the following.
	writeRaw(t, link, encodeRequest(3, nil, nil))
	require.NoError(t, link.socket.Conn.(interface{ CloseWrite() error }).CloseWrite())
	waitUntil(t, "the connection is closed", func() bool {
		select {
		case <-calls: // The server skips the requests that it reads after it has noticed the disconnect.
		default:
		}
		return server.GetStatistics().ConnectionCount == 0
	})
}

func TestDeferredTaskFollowsAllInputOfItsPass(t *testing.T) {
	t.Parallel()
	require.Equal(t, 100, countCallsBeforeDeferredTask(t, 1, 100))
}

func TestLongPipelineIsReadInSeveralPasses(t *testing.T) {
	t.Parallel()
	require.Equal(t, maxRequestsPerTurn, countCallsBeforeDeferredTask(t, minSpinProcessorCount, 100))
}

// countCallsBeforeDeferredTask sends requestCount requests in one write, the first of which defers a task.
func countCallsBeforeDeferredTask(t *testing.T, processorCount, requestCount int) int {
	t.Helper()
	loops, observedCounts := make(chan *EventLoop, 1), make(chan int, requestCount)
	var mutex sync.Mutex
	var callCount int
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(*Call) {
		mutex.Lock()
		defer mutex.Unlock()
		if callCount++; callCount == 1 {
			(<-loops).Defer(func() {
				mutex.Lock()
				defer mutex.Unlock()
				observedCounts <- callCount
			})
		}
	})})
	loop := server.options.EventLoop
	loop.mutex.Lock()
	loop.processorCount, loop.helperCount = processorCount, processorCount-1 // No helper starts, so tasks run in order.
	loop.mutex.Unlock()
	loops <- loop
	writeRaw(t, server.openRawLink(t, false), bytes.Repeat(encodeRequest(1, nil, nil), requestCount))
	waitUntil(t, "every request is delivered", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return callCount == requestCount
	})
	return <-observedCounts
}

func TestIdleConnectionsHaveNoGoroutine(t *testing.T) {
	const connectionCount = 2*maxClientReadsPerPass + 1
	server, loop := startServer(t, ServerOptions{}), startEventLoop(t)
	initialCount := runtime.NumGoroutine()
	for range connectionCount {
		require.NoError(t, sendPing(server.newPool(t, PoolOptions{EventLoop: loop}), server.address))
	}
	require.Equal(t, connectionCount, server.GetStatistics().ConnectionCount)
	waitUntil(t, "the goroutines of the handshakes end", func() bool { return runtime.NumGoroutine() < initialCount+connectionCount/8 })
}

func TestBodyBufferIsReusedOnlyAfterItsResponseIsWritten(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) {
		var response Response
		response.Body = response.Buffer.Allocate(len(call.Body))
		copy(response.Body, call.Body)
		call.Respond(response)
	})})
	pool := server.newPool(t, PoolOptions{})
	var callers sync.WaitGroup
	for index := range 64 {
		callers.Go(func() {
			for _, size := range []int{1, 4096, 4097, 6700, 65536, 6700, 1} {
				body := bytes.Repeat([]byte{byte(index)}, size)
				response, err := sendCall(pool, server.address, Request{Body: body})
				assert.NoError(t, err)
				assert.True(t, bytes.Equal(body, response.Body))
			}
		})
	}
	callers.Wait()
}

func TestNoCallIsLostWhenSpinningStartsAndStops(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	loop := server.options.EventLoop
	pools := []*Pool{server.newPool(t, PoolOptions{Credentials: NewPeerCredentials(server.options.Secret)})}
	for range 7 {
		pools = append(pools, server.newPool(t, PoolOptions{}))
	}
	for round := range 300 {
		loop.mutex.Lock()
		loop.processorCount, loop.maySpin, loop.intervalStart = minSpinProcessorCount, round%4 != 0, getTimestamp()
		loop.mutex.Unlock()
		var results []<-chan result
		for _, pool := range pools {
			results = append(results, startCall(pool, server.address, Request{}))
		}
		for _, outcome := range results {
			require.NoError(t, (<-outcome).err)
		}
	}
	require.Positive(t, loop.GetSpinTime())
}
