package rpc

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// The response to a call that survives would share a slow link with the chunk that is paced next.
func TestDropBulkConnectionsFailsCallsThatAwaitAHandshake(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{})
	mayDial := make(chan struct{})
	pool := server.newPool(t, PoolOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		<-mayDial
		return DialTCP(ctx, address)
	}})
	results := startCall(pool, server.address, Request{IsBulk: true})
	pool.DropBulkConnections()
	close(mayDial)
	err := (<-results).err
	require.ErrorIs(t, err, ErrNotSent)
}
