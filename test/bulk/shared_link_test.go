package bulk

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/rpc"
)

func TestPacingOfUploadDoesNotFailDownload(t *testing.T) {
	runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
		client := c.createDistantClient(500e3, 900*time.Millisecond)
		require.NoError(t, listPage(t.Context(), client, 1))
		transfers, ctx := errgroup.WithContext(context.Background())
		transfers.Go(func() error { return uploadZeros(ctx, client, 3*object.ChunkSize) })
		time.Sleep(200 * time.Millisecond)
		transfers.Go(func() error { return downloadZeros(ctx, client, 3*object.ChunkSize) })
		err := transfers.Wait()
		knownbug.AllowFailure(t, "An upload and a download can fail each other on a slow, distant link", func(t require.TestingT) { require.NoError(t, err) })
	})
}
