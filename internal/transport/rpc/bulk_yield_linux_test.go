package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBulkConnectionServesTheLoopInPlaceOfTheRuntime(t *testing.T) {
	t.Parallel()
	calls := make(chan *Call, 100)
	server := startServer(t, ServerOptions{Handler: handlerFunc(func(call *Call) { calls <- call })})
	small, bulk := server.openRawLink(t, false), server.openRawLink(t, true)
	writeRaw(t, small, encodeRequest(1, nil, nil))
	require.False(t, (<-calls).IsBulk)
	loop := server.options.EventLoop
	loop.poller.stopWatching() // As if the runtime never polled the network.
	waitUntil(t, "the loop is idle", func() bool { return !loop.isRunning() })

	writeRaw(t, small, encodeRequest(2, nil, nil))
	id := uint32(0)
	waitUntil(t, "the small request arrives", func() bool {
		id++
		writeRaw(t, bulk, encodeRequest(id, nil, nil))
		return !(<-calls).IsBulk
	})
}
