package simulation

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The read was admitted before the split. CodeMissingChunk would tell a put that none of its attempts was stored.
func TestReadOfChunkThatSplitHasMovedIsRedirected(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		found := s.storeChunkedObject(s.newClientVia(dispatch.DefaultTimeout).dispatcher, testKey+"-chunked", make([]byte, object.ChunkSize))
		request := &wire.GetChunkRequest{Key: found.Entry.Key, Chunk: object.ChunkID{Blob: found.Entry.Extents[0].Blob}}
		admittedConfig := s.getConfig()
		s.completeSplit(splitPoint, childSourceNames)
		s.waitForCondition("a has removed the chunk", func() bool {
			_, err := s.getReplica("a").ReadChunk(request.Chunk, object.Range{})
			return err != nil
		})
		var err error
		require.NoError(s.t, s.runCommand("a", func(ctx context.Context, running *node.Node) error {
			_, err = running.Reconfigurer.Coordinator.ReadChunk(ctx, admittedConfig, request, nil)
			return nil
		}))
		require.Equal(s.t, wire.CodeRedirect, wire.GetCode(err), "%v", err)
	})
}
