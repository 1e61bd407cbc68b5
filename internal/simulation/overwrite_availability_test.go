package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/wire"
)

// Node c lacks the key's object, b is down, and a copy of the object's chunks outlasts the write's timeout.
func TestS3OverwriteDoesNotWaitForChunksOfOldObject(t *testing.T) {
	var err error
	runScenario(t, func(s *scenario) {
		s.getMachine("c").crashProcess()
		require.NoError(s.t, s.newClientVia(time.Minute, "a").writeObject(s.newLargePut()))
		s.blockSyncs("c", "a", "b")
		s.network.dropMessages(matchSender("c"), matchRequests(wire.MethodFetchChunk))
		s.startMachines("c")
		s.waitForVoter("c")
		s.getMachine("b").crashProcess()
		writer, otherKey := s.newClientVia(3*time.Second, "a"), s.newPut("other")
		otherKey.shouldReserve = true
		require.NoError(s.t, writer.writeObject(otherKey), "the bucket has a quorum")
		err = writer.writeObject(s.newBlindPut())
	})
	knownbug.AllowFailure(t, "An S3 overwrite can wait for the old object", func(t require.TestingT) { require.NoError(t, err) })
}
