package s3

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// partitionOutageDispatcher lists only the prefix "healthy", as if the partitions of all other keys had no quorum.
type partitionOutageDispatcher struct{ outageDispatcher }

func (d *partitionOutageDispatcher) List(_ context.Context, _ string, options dispatch.ListOptions) (*wire.ListReply, error) {
	return new(wire.ListReply), d.waitForQuorum(options.Prefix)
}

func TestPartitionWithoutQuorumBlocksNoListingOfAnother(t *testing.T) {
	t.Parallel()
	const requestCount = maxListedItemsPerBucket / maxPageSize
	dispatcher := &partitionOutageDispatcher{outageDispatcher{timedOut: make(chan struct{})}}
	defer close(dispatcher.timedOut)
	address := startServer(t, &mockNode{Dispatcher: dispatcher}, Options{}, nil)
	response, body := readResponse(t, startRequest(t, address, http.MethodGet, "/bucket?prefix=healthy", "\r\n"))
	require.Equal(t, http.StatusOK, response.StatusCode, body)
	for range requestCount {
		startRequest(t, address, http.MethodGet, "/bucket?prefix=unavailable", "\r\n")
	}
	require.Eventually(t, func() bool { return dispatcher.waitingCount.Load() == requestCount }, waitTimeout, time.Millisecond)
	response, body = readResponse(t, startRequest(t, address, http.MethodGet, "/bucket?prefix=healthy", "\r\n"))
	require.Equal(t, http.StatusOK, response.StatusCode, body)
}
