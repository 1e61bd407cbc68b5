package bulk

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// requireOppositeTransfers starts a download of three chunks downloadDelay after such an upload, or before it if that is negative.
func requireOppositeTransfers(t *testing.T, client *dispatch.Dispatcher, downloadDelay time.Duration) {
	require.NoError(t, listPage(t.Context(), client, 1))
	transfers, ctx := errgroup.WithContext(context.Background())
	transfers.Go(func() error {
		time.Sleep(-downloadDelay)
		return uploadZeros(ctx, client, 3*object.ChunkSize)
	})
	transfers.Go(func() error {
		time.Sleep(downloadDelay)
		return downloadZeros(ctx, client, 3*object.ChunkSize)
	})
	require.NoError(t, transfers.Wait())
}

func TestPacingOfUploadDoesNotFailDownload(t *testing.T) {
	for _, dialDelay := range []time.Duration{900 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(dialDelay.String(), func(t *testing.T) {
			runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
				requireOppositeTransfers(t, c.createDistantClient(500e3, dialDelay), 200*time.Millisecond)
			})
		})
	}
}

func TestOppositeTransfersShareOneSlowConnection(t *testing.T) {
	for _, downloadDelay := range []time.Duration{5 * time.Second, -5 * time.Second} {
		t.Run(downloadDelay.String(), func(t *testing.T) {
			runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
				shared := link{rate.NewLimiter(100e3, dialSize), rate.NewLimiter(100e3, dialSize)}
				client := c.createDispatcherWithDialer(dispatch.Options{ConnectionLimit: 256, Seeds: sourceAddresses}, func(ctx context.Context, address string) (net.Conn, error) {
					if address != sourceAddresses[0] {
						return nil, syscall.ECONNREFUSED
					}
					conn, err := c.dialSource(ctx, address)
					return limitedConn{conn, shared}, err
				})
				requireOppositeTransfers(t, client, downloadDelay)
			})
		})
	}
}
