package simulation

import (
	"testing"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A client with one connection, or behind a cut, may reach only the source that the write's quorum did not need.
func TestSourceThatLacksChunkServesItFromPeer(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.dropMessages(matchRequests(wire.MethodReplicateChunk), func(m *message) bool { return m.to == "c" })
		large := write{bucket: mainBucket, key: testKey, content: s.contents.createContent(testKey, object.ChunkSize+1, false)}
		s.requireRead(s.writeOn(large, "a", "b"), "c")
	})
}
