package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestSourceCoordinatesItsOwnChunksUnlessItStalls(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{LocalAddress: "a"})
		dispatcher.advancePartition(cluster.config)
		dispatcher.getServer("a").avoidedUntil.store(time.Now().Add(time.Hour))
		cluster.script = answerFrom(scriptedAnswer{delay: localChunkHedgeDelay / 2}, "a")
		require.NoError(t, dispatcher.PutChunk(t.Context(), testBucket, "key", object.ChunkID{}, ChunkData{Bytes: testBody}))
		require.Equal(t, map[string]int{"a": 1}, countByAddress(cluster.takeRequests(wire.MethodPutChunk)))

		cluster.script = answerFrom(scriptedAnswer{delay: time.Minute}, "a")
		require.NoError(t, dispatcher.PutChunk(t.Context(), testBucket, "key", object.ChunkID{}, ChunkData{Bytes: testBody}))
		require.Len(t, countByAddress(cluster.takeRequests(wire.MethodPutChunk)), 2)
	})
}
