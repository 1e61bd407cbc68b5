package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// These tests cover the operations that find a value which is accepted and not committed (W5).

// acceptOn makes names accept body as the first version of testKey, from the writer writerID in round.
func (s *scenario) acceptOn(body []byte, writerID, round uint64, names ...string) *wire.InstancePaxosRequest {
	s.t.Helper()
	accept, value := s.newAccept(testKey), dispatch.DescribeInlineBody(body)
	value.Key, value.Version, value.WriterID = testKey, accept.Value.Version, writerID
	accept.Value, accept.Ballot.Round = &value, accept.Ballot.Round+round
	for _, name := range names {
		reply, _, err := s.getReplica(name).VoteOnInstance(accept, body)
		require.NoError(s.t, err)
		require.Equal(s.t, accept.Ballot, reply.Acceptor.Accepted)
	}
	return accept
}

// In a joint config, a has the notice of the winner, which it has accepted at a lower ballot than d has accepted the loser.
func TestReadOfNoticedValueDoesNotReturnLoserOfHigherBallot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockSyncs("d", "a", "b", "c")
		s.beginMove("a", "d")
		_, err := s.proposeConfig("e", s.partitionID, func(current *routing.Config, now int64) (*routing.Config, error) { return current.EnterJoint(now), nil })
		require.NoError(s.t, err)
		for _, name := range []string{"a", "b", "c", "d"} {
			s.waitForCondition("the joint config is installed", func() bool { return s.getReplica(name).GetConfig().IsJoint() })
		}
		winner, loser := []byte("winner"), []byte("loser")
		s.acceptOn(winner, 1, 1, "a")
		s.acceptOn(loser, 3, 2, "d")
		chosen := s.acceptOn(winner, 1, 3, "b", "c")
		s.getMachine("a").diskFaults.syncLatency.Store(int64(500 * time.Millisecond))
		notice := wire.CommitNotice{Fence: chosen.Fence, Key: testKey, Version: chosen.Value.Version, Ballot: chosen.Ballot, WriterID: 1}
		require.NoError(s.t, s.getMachine("a").getNode().Replicas.CommitValues([]wire.CommitNotice{notice}))
		s.network.rejectMessages(matchSender("d"), matchReceiver("c"))
		s.delayMessages(func(*message) time.Duration { return 20 * time.Millisecond }, matchRequests(wire.MethodFetch), matchReceiver("a", "b"))
		found, err := s.newClientVia(time.Second, "d").dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
		require.NoError(s.t, err)
		require.EqualValues(s.t, 1, found.Entry.WriterID, "the read returned the loser")
	})
}

// R6: b and c have chosen the object of a Complete, and their replies to fetches are late. A put that replaced the object without
// reading it would store no receipt, and the next Complete would write the object again.
func TestPutOverUncommittedMultipartObjectStoresReceipt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		started, err := s.newClientVia(dispatch.DefaultTimeout).startUpload(mainBucket, testKey, 100)
		require.NoError(s.t, err)
		isOfObject := func(m *message) bool {
			request, isPaxos := m.decodeRequest().(*wire.InstancePaxosRequest)
			return isPaxos && !object.IsHiddenKey(request.Key)
		}
		accepts := s.network.dropMessages(isOfObject, func(m *message) bool { return m.to == "a" || m.from == "c" })
		gateway := s.newClientVia(50*time.Millisecond, "b")
		s.network.rejectMessages(matchSender(gateway.name), func(*message) bool { return accepts.hasCaptured() }) // The gateway fails.
		require.Error(s.t, started.completeUpload(gateway))
		s.requireUncommitted(s.partitionID, "b", "c")
		accepts.releaseMessages()
		s.requireRead(started.write.content, "c")

		fetches := s.network.dropMessages(matchRequests(wire.MethodFetch), matchSender("a"), func(m *message) bool {
			return object.IsInstanceKey(m.decodeRequest().(*wire.FetchRequest).Keys[0])
		})
		put := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(stepTimeout, "a").writeObject(put))
		fetches.releaseMessages()
		time.Sleep(commitTime)
		_, err = s.proposeLabel("e", "closed instances are void")
		require.NoError(s.t, err)
		require.NoError(s.t, started.completeUpload(started.client))
		s.requireRead(put.content)
	})
}

// The survivor of the second recovery has imported the value, and has never had the notice.
func TestSecondForcedRecoveryDoesNotAdoptValueThatHasLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.crashMachines("b", "c")
		accept := s.acceptOn(nil, 1, 0, "a")
		notice := wire.CommitNotice{Fence: accept.Fence, Key: testKey, Version: accept.Value.Version, WriterID: 3}
		require.NoError(s.t, s.getMachine("a").getNode().Replicas.CommitValues([]wire.CommitNotice{notice}))
		require.NoError(s.t, s.forceRecovery("a", "d", "e"))
		s.waitForSources("ade")
		s.requireRead(nil)
		s.crashMachines("a", "e")
		_, err := s.forceRecover("f", s.partitionID, "d", []string{"g", "h"}, s.listStoppedSources(s.partitionID)...)
		require.NoError(s.t, err)
		s.waitForSources("dgh")
		s.requireRead(nil)
	})
}

// Beyond the fault bound: no disk has the body of the acknowledged write any more, so the key must not read as absent.
func TestUncommittedValueThatIsCorruptBesideLostDiskIsNotRolledBack(t *testing.T) {
	for name, isWiped := range map[string]bool{"wiped": true, "restored": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				b := s.getMachine("b")
				snapshot, w := b.takeSnapshot(), s.newPut(testKey)
				s.writeUncommitted(w)
				s.corruptBody("a", w.content.body)
				if isWiped {
					b.wipeDisk()
				} else {
					b.restoreDisk(snapshot) // Its high-water mark proves that.
				}
				s.startMachines("b")
				s.network.removeFaults()
				time.Sleep(time.Minute)
				s.requireReadRefused("a", "b", "c")
			})
		})
	}
}

// A move can remove a source between the listing of its overdue values and their resolution.
func TestOverdueValueOnNodeThatIsNoSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		expected := s.putKey(testKey, 100)
		coordinator := s.getMachine("d").getNode().Reconfigurer.Coordinator
		entry, _, err := coordinator.Read(s.t.Context(), s.getConfig(), &wire.GetRequest{Key: testKey})
		require.NoError(s.t, err)
		err = coordinator.CommitAccepted(s.t.Context(), s.getConfig(), testKey, entry.Version)
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err))
		s.requireRead(expected)
	})
}
