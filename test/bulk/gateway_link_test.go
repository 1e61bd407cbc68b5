package bulk

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/knownbug"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// createLimitedGateway returns the dispatcher of a node whose link carries bytesPerSecond.
func (c *cluster) createLimitedGateway(bytesPerSecond rate.Limit) *dispatch.Dispatcher {
	shared := link{rate.NewLimiter(bytesPerSecond, dialSize), rate.NewLimiter(bytesPerSecond, dialSize)}
	return c.createDispatcherWithDialer(dispatch.Options{LocalAddress: "gateway:1"}, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.dialSource(ctx, address)
		return limitedConn{conn, shared}, err
	})
}

// The chunks in flight and their hedges take the link for longer than the timeout.
func TestGatewayTransfersCrossASaturatedLink(t *testing.T) {
	for name, transfer := range map[string]transferFunc{"download": downloadZeros, "upload": uploadZeros} {
		t.Run(name, func(t *testing.T) {
			var transferErr error
			runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
				transferErr = runTransfers(t.Context(), c.createLimitedGateway(4e6), transfer, 2, 16*object.ChunkSize)
			})
			require.NoError(t, transferErr)
		})
	}
}

// runGatewayDownloads returns the first error of eight loops that download two chunks at a time for 70 s.
func runGatewayDownloads(t *testing.T, bytesPerSecond rate.Limit) (err error) {
	repeatDownload := func(ctx context.Context, gateway *dispatch.Dispatcher, size int) (err error) {
		for startedAt := time.Now(); err == nil && time.Since(startedAt) < 70*time.Second; {
			err = downloadZeros(ctx, gateway, size)
		}
		return err
	}
	runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
		err = runTransfers(t.Context(), c.createLimitedGateway(bytesPerSecond), repeatDownload, 8, 2*object.ChunkSize)
	})
	return err
}

func TestGatewayDownloadsSucceedAtTenMegabits(t *testing.T) {
	require.NoError(t, runGatewayDownloads(t, 10e6/8))
}

// The attempts from before the saturation take the link for longer than a chunk may wait.
func TestGatewayDownloadsSucceedAtThreeMegabits(t *testing.T) {
	err := runGatewayDownloads(t, 3e6/8)
	knownbug.ExpectFailure(t, "S3 downloads can fail on a very slow link between nodes", func(t require.TestingT) { require.NoError(t, err) })
}
