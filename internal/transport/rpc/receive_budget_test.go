package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPartlyReceivedRequestsDelayNoOtherWithinTheBudget(t *testing.T) {
	t.Parallel()
	server := startServer(t, ServerOptions{StallTimeout: time.Hour})
	for range 7 { // 56 of 64 MiB.
		writeRaw(t, server.openRawLink(t, false), encodeRequestPrefix(MaxFrameSize, longTimeout))
	}
	waitUntil(t, "every sender has its memory", func() bool {
		return !slices.ContainsFunc(server.connections.listMembers(), func(c *serverConnection) bool { return !c.holdsBudget.Load() })
	})
	upload := startCall(server.newPool(t, PoolOptions{}), server.address, Request{Body: make([]byte, 20<<10)})
	require.NoError(t, (<-upload).err)
	require.Zero(t, server.GetStatistics().EvictionCount)
}
