package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogsOfRequestsAndResponsesInBothDirectionsDrain(t *testing.T) {
	t.Parallel()
	const methodLargeResponse = 1
	body := make([]byte, 1<<20)
	dialer, adopter := startNodePair(t, ServerOptions{IsPlaintext: true, Handler: handlerFunc(func(call *Call) {
		call.Respond(Response{Body: body[:int(call.Method)*len(body)]})
	})}, PoolOptions{})
	mergeConnections(t, dialer, adopter)
	directions := map[*testNode]*testNode{dialer: adopter, adopter: dialer}
	for from, to := range directions {
		c := from.findConnection(to.address)
		c.mutex.Lock()
		c.isWriting = true // Both queues fill before either side writes, as during a stall of the network.
		c.mutex.Unlock()
		for range maxPeerResponseBacklog/len(body) + 4 {
			startCall(from.pool, to.address, Request{Method: methodLargeResponse})
		}
		for range maxQueuedBytes / len(body) {
			startCall(from.pool, to.address, Request{Body: body})
		}
	}
	for from, to := range directions {
		c := from.findConnection(to.address)
		c.mutex.Lock()
		c.startWriter()
		c.mutex.Unlock()
	}
	waitUntil(t, "a ping is answered", func() bool {
		_, err := sendCall(dialer.pool, adopter.address, Request{Timeout: time.Second})
		return err == nil
	})
	require.Zero(t, dialer.evictionCount.Load()+adopter.evictionCount.Load())
}
