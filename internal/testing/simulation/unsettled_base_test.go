package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Only a has the timestamped base, and then loses its disk. A token on that base would sort above the later write.
func TestAbandonedWriteOnTimestampedBaseDoesNotOverwriteLaterWrite(t *testing.T) {
	script := func(s *scenario) {
		for _, name := range []string{"b", "c"} {
			s.blockSyncs(name, "a")
		}
		s.writeTimestampedOn(s.newLargePut(), "a")
		writeBacks := s.network.dropMessages(matchRequests(wire.MethodReplicate), matchBucket(s.partitionID))
		gateway := s.newClientVia(time.Second, "a")
		entry, inline, err := gateway.uploadContent(s.t.Context(), s.newBlindPut())
		require.NoError(s.t, err)
		entry.Key = testKey
		token, tokenErr := gateway.dispatcher.CreateToken(s.t.Context(), mainBucket, &entry, dispatch.WriteOptions{InlineBody: inline})
		s.getMachine("a").wipeDisk()
		writeBacks.releaseMessages()
		later, writer := s.newPut(testKey), s.newClientVia(stepTimeout, "b")
		require.NoError(s.t, writer.writeObject(later))
		if tokenErr == nil {
			_, err = writer.dispatcher.WriteWithToken(s.t.Context(), mainBucket, token, &entry, inline)
			s.t.Logf("result of the abandoned write: %v", err)
		}
		s.requireRead(later.content, "b")
	}
	t.Run("epoch 1", func(t *testing.T) { runScenario(t, script) })
	t.Run("epoch 0", func(t *testing.T) { runLegacyScenario(t, script) })
}

// Only a has accepted a large value, which c cannot copy. An overwrite that skipped that value would sort above the later write.
func TestAbandonedWriteBehindAcceptedValueDoesNotOverwriteLaterWrite(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.getMachine("c").crashProcess()
		s.blockSyncs("b", "a")
		votes := s.network.dropMessages((*message).isAccept, matchRequests(wire.MethodInstancePaxos), matchReceiver("b"))
		require.Equal(s.t, wire.CodeOutcomeUnknown, wire.GetCode(s.newClientVia(time.Second, "a").writeObject(s.newLargePut())))
		time.Sleep(observationTime)
		votes.releaseMessages()
		s.startLaggingSource()
		s.network.dropMessages(matchRequests(wire.MethodReplicate), matchBucket(s.partitionID), matchSender("a"), matchReceiver("c"))
		require.Error(s.t, s.newClientVia(time.Second, "a").writeObject(s.newBlindPut()))
		s.isolateMachines("a")
		s.resumeMachines("b")
		later := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(stepTimeout, "b").writeObject(later))
		s.healCluster()
		s.requireRead(later.content, "a")
	})
}
