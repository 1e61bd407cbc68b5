package frontend_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestChunkIsMissingOnlyIfEverySourceLacksIt(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	request := &wire.GetChunkRequest{Target: wire.Target{PartitionID: f.config.PartitionID, ConfigVersion: f.config.Version}, Key: "key"}
	status := sendRequest(t, f.pool, f.source, wire.MethodGetChunk, request, nil)
	require.Equal(t, wire.CodeMissingChunk, status.Code, status)
	for _, source := range f.config.Sources[1:] {
		require.NoError(t, f.cluster.KillNode(string(source.NodeID)))
		status = sendRequest(t, f.pool, f.source, wire.MethodGetChunk, request, nil)
		require.Equal(t, wire.CodeUnavailable, status.Code, status)
	}
}
