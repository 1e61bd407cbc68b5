package s3

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
)

// inlineDispatcher adds one inline object to the listings.
type inlineDispatcher struct {
	listingDispatcher
	body []byte
}

func (d *inlineDispatcher) Get(context.Context, string, string, dispatch.GetOptions) (*dispatch.Object, error) {
	return &dispatch.Object{Entry: dispatch.DescribeInlineBody(d.body), Body: d.body}, nil
}

// startDownload returns a response whose body is unread.
func startDownload(t *testing.T, address, target string) *http.Response {
	response, err := http.ReadResponse(bufio.NewReader(startRequest(t, address, http.MethodGet, target, "\r\n")), nil)
	require.NoError(t, err)
	return response
}

func TestSlowResponsesAboveMemoryLimitAreComplete(t *testing.T) {
	const clientCount = 16
	// Both responses exceed the kernel's socket buffers.
	dispatcher := &inlineDispatcher{body: bytes.Repeat([]byte("0123456"), 750_000)}
	for name, target := range map[string]string{"listing": "/bucket", "object": "/bucket/key"} {
		t.Run(name, func(t *testing.T) {
			address := startServer(t, &mockNode{Dispatcher: dispatcher}, Options{WaitingMemory: 2 * testWaitingMemory, SpillDirectory: t.TempDir()}, nil)
			_, expected := readResponse(t, startRequest(t, address, http.MethodGet, target, "\r\n"))
			var responses []*http.Response
			for range clientCount {
				responses = append(responses, startDownload(t, address, target))
			}
			for _, response := range responses {
				body, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, response.StatusCode)
				require.True(t, expected == string(body), "the body differs")
			}
		})
	}
}

func TestResponseTakesMemoryOfStalledClientIfDiskIsFull(t *testing.T) {
	address := startServer(t, &mockNode{Dispatcher: new(listingDispatcher)}, Options{WaitingMemory: 1 << 20, GetSpillSpace: func() int64 { return 0 }}, nil)
	for range 2 {
		for deadline := time.Now().Add(waitTimeout); startDownload(t, address, "/bucket").StatusCode != http.StatusOK; time.Sleep(250 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "stalled clients keep the memory")
		}
	}
}
