package bulk

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/rpc"
)

// The chunks in flight and their hedges take the link for longer than the timeout.
func TestGatewayTransfersCrossASaturatedLink(t *testing.T) {
	for name, transfer := range map[string]transferFunc{"download": downloadZeros, "upload": uploadZeros} {
		t.Run(name, func(t *testing.T) {
			var transferErr error
			runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
				shared := link{rate.NewLimiter(4e6, dialSize), rate.NewLimiter(4e6, dialSize)}
				gateway := c.createDispatcherWithDialer(dispatch.Options{LocalAddress: "gateway:1"}, func(ctx context.Context, address string) (net.Conn, error) {
					conn, err := c.dialSource(ctx, address)
					return limitedConn{conn, shared}, err
				})
				transferErr = runTransfers(t.Context(), gateway, transfer, 2, 16*object.ChunkSize)
			})
			require.NoError(t, transferErr)
		})
	}
}
