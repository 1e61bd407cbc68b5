package s3

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// outageDispatcher serves the bucket "healthy". A call for another bucket fails once timedOut is closed.
type outageDispatcher struct {
	Dispatcher
	waitingCount, releaseCount atomic.Int64
	timedOut                   chan struct{}
}

func (d *outageDispatcher) waitForQuorum(bucket string) error {
	if bucket == "healthy" {
		return nil
	}
	d.waitingCount.Add(1)
	<-d.timedOut
	return wire.NewError(wire.CodeUnavailable, "no quorum")
}

func (d *outageDispatcher) Get(_ context.Context, bucket, key string, _ dispatch.GetOptions) (*dispatch.Object, error) {
	if err := d.waitForQuorum(bucket); err != nil {
		return nil, err
	}
	return &dispatch.Object{Bucket: bucket, Entry: object.Entry{Key: key}}, nil
}

func (d *outageDispatcher) List(_ context.Context, bucket string, _ dispatch.ListOptions) (*wire.ListReply, error) {
	return new(wire.ListReply), d.waitForQuorum(bucket)
}

func (d *outageDispatcher) PutChunk(_ context.Context, bucket, _ string, _ object.ChunkID, _ dispatch.ChunkData) error {
	return d.waitForQuorum(bucket)
}

func (d *outageDispatcher) StartRenewals(context.Context, string, string, object.BlobID) func(error) {
	return func(err error) {
		if err != nil {
			d.releaseCount.Add(1)
		}
	}
}

func formatBody(size int, headers ...string) string {
	return fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", strings.Join(append(headers, ""), "\r\n"), size, strings.Repeat("x", size))
}

func TestBucketsWithoutQuorumBlockNoOther(t *testing.T) {
	const requestCount = 32 // Enough for all the memory.
	for _, test := range []struct{ method, key, rest string }{{http.MethodPut, "/key", formatBody(300_000)}, {http.MethodGet, "", "\r\n"}} {
		t.Run(test.method, func(t *testing.T) {
			t.Parallel()
			dispatcher := &outageDispatcher{timedOut: make(chan struct{})}
			defer close(dispatcher.timedOut)
			address := startServer(t, &mockNode{Dispatcher: dispatcher, write: func(dispatch.WriteOptions) error { return nil }},
				Options{TransferMemory: 4 * requestCount * object.ChunkSize, SpillDirectory: t.TempDir()}, nil)
			for index := range requestCount {
				startRequest(t, address, test.method, fmt.Sprintf("/unavailable-%d%s", index, test.key), test.rest)
			}
			require.Eventually(t, func() bool { return dispatcher.waitingCount.Load() == requestCount }, waitTimeout, time.Millisecond)
			response, body := readResponse(t, startRequest(t, address, test.method, "/healthy"+test.key, test.rest))
			require.Equal(t, http.StatusOK, response.StatusCode, body)
		})
	}
}

func TestMissingQuorumIsNotCountedAsOverload(t *testing.T) {
	for code, expected := range map[wire.Code]bool{wire.CodeUnavailable: false, wire.CodeOverloaded: true} {
		observed := make(chan bool, 1)
		address := startServer(t, &mockNode{write: func(dispatch.WriteOptions) error { return wire.NewError(code, "refused") }},
			Options{OnRequest: func(_ string, _ int, isOverloaded bool, _ time.Duration) { observed <- isOverloaded }}, nil)
		response, _ := readResponse(t, startPut(t, address, nil, "Content-Length: 0"))
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		require.Equal(t, expected, <-observed)
	}
}

func TestRefusedUploadReleasesItsChunks(t *testing.T) {
	for _, test := range []struct {
		header        string
		code          wire.Code
		expectedCount int64
	}{
		{"Content-MD5: 1B2M2Y8AsgTpgAmY7PhCfg==", wire.CodeInternal, 1},
		{"If-None-Match: *", wire.CodePreconditionFailed, 1},
		{"If-None-Match: *", wire.CodeOutcomeUnknown, 0},
	} {
		dispatcher := new(outageDispatcher)
		address := startServer(t, &mockNode{Dispatcher: dispatcher, write: func(dispatch.WriteOptions) error { return wire.NewError(test.code, "failed") }}, Options{}, nil)
		_, body := readResponse(t, startRequest(t, address, http.MethodPut, "/healthy/key", formatBody(300_000, test.header)))
		require.Equal(t, test.expectedCount, dispatcher.releaseCount.Load(), body)
	}
}
