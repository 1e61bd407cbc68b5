package server_test

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// startStallingProxy returns the address of a proxy that passes 64 KiB of each connection in each direction, until ctx ends.
func startStallingProxy(ctx context.Context, t *testing.T, target string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	context.AfterFunc(ctx, func() { listener.Close() })
	copyPrefix := func(destination, source net.Conn) {
		context.AfterFunc(ctx, func() { destination.Close() })
		_, _ = io.CopyN(destination, source, 64<<10) // The node may close the connection.
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if node, err := newStallingDialer().DialContext(ctx, "tcp", target); err == nil {
				go copyPrefix(node, client)
				go copyPrefix(client, node)
			}
		}
	}()
	return listener.Addr().String()
}

// stallNativeClients fills the first node's buffers of queued responses and of partly received requests and chunks.
func stallNativeClients(ctx context.Context, t *testing.T, cluster *testCluster) {
	require.Eventually(t, func() bool { return cluster.putObject(ctx, "inline", make([]byte, object.MaxInlineSize)) == nil }, waitTimeout, 100*time.Millisecond)
	config, err := cluster.dispatcher.GetState(ctx, bucketName)
	require.NoError(t, err)
	options, err := cluster.File.NewPoolOptions()
	require.NoError(t, err)
	address := startStallingProxy(ctx, t, cluster.File.Nodes[0].Address)
	target, body := wire.Target{PartitionID: config.PartitionID, ConfigVersion: config.Version}, make([]byte, object.ChunkSize)
	var calls sync.WaitGroup
	startClient := func(request rpc.Request, callCount int) {
		pool := rpc.NewPool(options)
		context.AfterFunc(ctx, pool.Close)
		request.Timeout = 3 * time.Second
		for range callCount {
			calls.Add(1)
			pool.Send(address, request, func(rpc.Response, error) { calls.Done() })
		}
	}
	for index := range 256 {
		startClient(rpc.Request{Method: wire.MethodPut, Header: wire.Encode(&wire.PutRequest{Target: target}), Body: body[:object.MaxInlineSize]}, 1)
		if index%4 == 0 {
			startClient(rpc.Request{Method: wire.MethodPutChunk, Header: wire.Encode(&wire.PutChunkRequest{Target: target}), Body: body, IsBulk: true}, 1)
			startClient(rpc.Request{Method: wire.MethodGet, Header: wire.Encode(&wire.GetRequest{Target: target, Key: "inline"})}, 24)
		}
	}
	calls.Wait()
}

func TestStalledS3AndNativeClientsStayWithinMemoryBound(t *testing.T) {
	checkStalledTransfers(t, func(ctx context.Context, cluster *testCluster) { stallNativeClients(ctx, t, cluster) })
}
