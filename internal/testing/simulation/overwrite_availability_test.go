package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Node c lacks the key's object, b is down, and a copy of the object's chunks outlasts the write's timeout.
func TestS3OverwriteDoesNotWaitForChunksOfOldObject(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.getMachine("c").crashProcess()
		require.NoError(s.t, s.newClientVia(time.Minute, "a").writeObject(s.newLargePut()))
		s.blockSyncs("c", "a", "b")
		s.network.dropMessages(matchSender("c"), matchRequests(wire.MethodFetchChunk))
		s.resumeMachines("c")
		s.waitForVoter("c")
		s.getMachine("b").crashProcess()
		writer, otherKey := s.newClientVia(3*time.Second, "a"), s.newPut("other")
		otherKey.shouldReserve = true
		require.NoError(s.t, writer.writeObject(otherKey), "the bucket has a quorum")
		overwrite := s.newBlindPut()
		require.NoError(s.t, writer.writeObject(overwrite))
		s.requireRead(overwrite.content, "c")
	})
}

// Only a holds the base of the abandoned write. The later write misses that base, so the abandoned one is stored two
// versions above the later one's base, where a concurrent write would count as having overwritten it.
func TestAbandonedWriteOnUnconfirmedBaseDoesNotOverwriteLaterWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		base := s.newBlindPut()
		base.isChunked = true
		s.writeCommittedOn(base, "a")
		writeBacks := s.network.dropMessages(matchRequests(wire.MethodReplicate), matchBucket(s.partitionID))
		abandoned, gateway := s.newBlindPut(), s.newClientVia(time.Second, "a")
		entry, inline, err := gateway.uploadContent(s.t.Context(), abandoned)
		require.NoError(s.t, err)
		entry.Key = testKey
		token, err := gateway.dispatcher.CreateToken(s.t.Context(), mainBucket, &entry, dispatch.WriteOptions{InlineBody: inline})
		require.NoError(s.t, err)
		isolation, later := s.isolateMachines("a"), s.newBlindPut()
		writeBacks.releaseMessages()
		later.delay = time.Second
		waitForWrite := startCall(func() error { return s.newClientVia(stepTimeout, "b").writeObject(later) })
		time.Sleep(later.delay / 4)
		isolation.releaseMessages()
		_, err = gateway.dispatcher.WriteWithToken(s.t.Context(), mainBucket, token, &entry, inline)
		require.NoError(s.t, err)
		require.NoError(s.t, waitForWrite())
		s.requireRead(later.content)
	})
}
