package bulk

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func uploadZeros(ctx context.Context, client *dispatch.Dispatcher, size int) error {
	var chunks []io.Reader
	for ; size > 0; size -= len(zeros) {
		chunks = append(chunks, bytes.NewReader(zeros[:min(size, len(zeros))]))
	}
	_, err := client.UploadExtents(ctx, bucketName, "key", io.MultiReader(chunks...))
	return err
}

func downloadZeros(ctx context.Context, client *dispatch.Dispatcher, size int) error {
	entry := object.Entry{Key: "key", Size: int64(size), Extents: []object.Extent{{Size: int64(size)}}}
	body := client.OpenBody(ctx, &dispatch.Object{Bucket: bucketName, Entry: entry}, object.Range{})
	defer body.Close()
	_, err := io.CopyN(io.Discard, body, int64(size))
	return err
}

func readInlineBody(ctx context.Context, client *dispatch.Dispatcher, _ int) error {
	_, err := client.Get(ctx, bucketName, "key", dispatch.GetOptions{})
	return err
}

func writeInlineBody(ctx context.Context, client *dispatch.Dispatcher, size int) error {
	entry := dispatch.DescribeInlineBody(zeros[:size])
	entry.Key = "key"
	_, err := client.Write(ctx, bucketName, &entry, zeros[:size], dispatch.WriteOptions{})
	return err
}

func listPage(ctx context.Context, client *dispatch.Dispatcher, limit int) error {
	_, err := client.List(ctx, bucketName, dispatch.ListOptions{Limit: limit})
	return err
}

type transferFunc func(ctx context.Context, client *dispatch.Dispatcher, size int) error

func runTransfers(ctx context.Context, client *dispatch.Dispatcher, transfer transferFunc, count, size int) error {
	var transfers errgroup.Group
	for range count {
		transfers.Go(func() error { return transfer(ctx, client, size) })
	}
	return transfers.Wait()
}

func TestTransfersSucceedOnLimitedLink(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		transfer                    transferFunc
		bytesPerSecond, count, size int
	}{
		"concurrent uploads":                   {uploadZeros, 12_500e3, 10, 8 * object.ChunkSize},
		"concurrent downloads":                 {downloadZeros, 12_500e3, 10, 8 * object.ChunkSize},
		"short last chunk":                     {downloadZeros, 60e3, 1, object.ChunkSize + inlineSize},
		"upload on connections that were idle": {uploadZeros, 45e3, 1, 6 * object.ChunkSize},
		"inline body":                          {readInlineBody, 100e3, 1, 0},
		"inline upload":                        {writeInlineBody, 35e3, 1, inlineSize},
		"concurrent inline uploads":            {writeInlineBody, 12_500e3, 200, inlineSize},
		"page of a listing":                    {listPage, 250e3, 1, wire.MaxListLimit},
	} {
		t.Run(name, func(t *testing.T) {
			runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
				fastClient := c.createLimitedClient(1e9)
				require.NoError(t, testCase.transfer(t.Context(), fastClient, testCase.size))
				client := c.createLimitedClient(testCase.bytesPerSecond)
				err := runTransfers(t.Context(), client, testCase.transfer, testCase.count, testCase.size)
				require.NoError(t, err)
			})
		})
	}
}

func TestManyInlineBodiesCrossASaturatedLink(t *testing.T) {
	runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
		require.NoError(t, runTransfers(t.Context(), c.createLimitedClient(12_500e3), readInlineBody, 100, 0))
	})
}

// Each source has memory for 8 partly received chunks, and 16 phones upload to it.
func TestUploadsOfMorePhonesThanTheReceiveBudgetHoldsSucceed(t *testing.T) {
	runWithIdleSources(t, rpc.ServerOptions{MaxBufferedBytes: 3 * rpc.MaxFrameSize}, func(t *testing.T, c *cluster) {
		var uploads errgroup.Group
		for range 48 {
			phone := c.createLimitedClient(125e3)
			uploads.Go(func() error { return uploadZeros(t.Context(), phone, object.ChunkSize) })
			time.Sleep(30 * time.Millisecond)
		}
		err := uploads.Wait()
		require.NoError(t, err)
	})
}
