package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R3: b coordinates a write and stores it. Its copy for a is held up, in the network or, after admission, in the fetch of
// its chunks. Meanwhile c and d commit the move from a without syncing from b. The write must not rest on a and b.
func TestWriteCannotLandOnOutgoingCopyAfterFinalSync(t *testing.T) {
	for name, isChunked := range map[string]bool{"delayed message": false, "long upload": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				put, firstConfig := s.newPut(testKey), wire.NewFence(s.getConfig())
				put.isChunked = isChunked
				s.network.dropMessages(matchRequests(wire.MethodReplicateChunk), matchReceiver("a"))
				s.network.dropMessages(matchValues(), matchReceiver("c"), func(m *message) bool { return m.getFence() == firstConfig })
				delayed := s.network.holdMessages(matchReceiver("a"), func(m *message) bool {
					return isChunked && m.request.Method == wire.MethodFetchChunk || !isChunked && matchValues()(m)
				})
				writer := s.newClientVia(dispatch.DefaultTimeout, "b")
				waitForWrite := startCall(func() error { return writer.writeObject(put) })
				s.waitForCapture(delayed)

				s.blockSyncs("c", "b")
				s.blockSyncs("d", "b")
				s.network.rejectMessages(matchRequests(wire.MethodSync), matchReceiver("b"))
				s.beginMove("a", "d")
				s.waitForSources("bcd")
				time.Sleep(10 * time.Millisecond)
				delayed.releaseMessages()
				require.NoError(s.t, waitForWrite())
				s.isolateMachines("b")
				s.requireRead(put.content, "c")
			})
		})
	}
}

// R1 and R4: a and c, a majority of the old set, are still in the joint config when b and d acknowledge a write under the next.
func TestJointReadNeedsNewSet(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		committedVersion := s.getConfig().Version + 3
		s.blockDirectoryFeed("a", "c")
		s.network.dropMessages(matchReceiver("a", "c"), func(m *message) bool { return m.getFence().ConfigVersion >= committedVersion })
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		s.waitForVoter("b")
		s.isolateMachines("a", "c")
		s.putOn("b", "d")
		require.True(s.t, s.getReplica("c").GetConfig().IsJoint())
		s.requireReadRefused("c")
	})
}

// R3: c has missed the whole move, and reaches only the removed source a, which still has its old data.
func TestRemovedSourceDoesNotConfirmRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		isolation := s.isolateMachines("c")
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		s.waitForVoter("b")
		s.putOn("b", "d")
		s.isolateMachines("a", "c")
		isolation.releaseMessages()
		s.requireReadRefused("c")
	})
}

// R9: a write is on a and b. d replaces a, and can reach only c.
func TestMoveSyncsFromTwoSources(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		block := s.blockSyncs("d", "a", "b")
		s.beginMove("a", "d")
		time.Sleep(observationTime)
		require.True(s.t, s.getConfig().IsMoving())
		block.releaseMessages()
		s.waitForSources("bcd")
		s.requireHolder("d", written)
	})
}

// R9: a write lands on a and b after the backfill, just before the joint config.
func TestCommitNeedsSyncUnderJointConfig(t *testing.T) {
	runScenario(t, func(s *scenario) {
		joint := s.network.holdMessages(matchProposal((*routing.Config).IsJoint))
		s.beginMove("a", "d")
		s.waitForCapture(joint)
		written := s.putOn("b", "a")
		joint.releaseMessages()
		s.waitForSources("bcd")
		s.requireHolder("d", written)
	})
}

// R9: d has synced and verified in one joint phase. It misses the abort, a write and the start of the same move, and
// next hears of the second joint phase.
func TestEvidenceDoesNotSurviveAbort(t *testing.T) {
	runScenario(t, func(s *scenario) {
		evidence := s.network.holdMessages(matchRequests(wire.MethodSync))
		s.beginMove("a", "d")
		s.waitForCapture(evidence)
		isolation := s.isolateMachines("d")
		_, err := s.abortMove("e", s.partitionID)
		require.NoError(s.t, err)
		written := s.putOn("a", "b")
		s.beginMove("a", "d")
		_, err = s.proposeConfig("e", s.partitionID, func(current *routing.Config, now int64) (*routing.Config, error) { return current.EnterJoint(now), nil })
		require.NoError(s.t, err)
		evidence.releaseMessages()
		isolation.releaseMessages()
		s.waitForSources("bcd")
		s.requireHolder("d", written)
	})
}

// R9: d proposes the commit and is wiped. Whether or not that proposal is chosen, d must not vote without the write.
func TestEvidenceDoesNotSurviveIncarnation(t *testing.T) {
	for name, isCommitFirst := range map[string]bool{"commit arrives first": true, "recovery starts first": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				written := s.putOn("a", "b")
				commit := s.network.holdMessages(matchProposal(func(config *routing.Config) bool { return !config.IsMoving() }))
				s.beginMove("a", "d")
				s.waitForCapture(commit)
				s.getMachine("d").wipeDisk()
				if commit.stopCapturing(); isCommitFirst {
					commit.releaseMessages()
				}
				block := s.blockSyncs("d", "a", "b")
				s.startMachines("d")
				time.Sleep(observationTime)
				commit.releaseMessages()
				require.True(s.t, s.getConfig().FindSource("d").IsRecovering)
				block.releaseMessages()
				s.waitForSources("bcd")
				s.waitForVoter("d")
				s.requireHolder("d", written)
			})
		})
	}
}

// R9: an entry disappears from the new copy after the feed has delivered it.
func TestVerificationFillsGap(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b", "c")
		joint := s.network.holdMessages(matchProposal((*routing.Config).IsJoint))
		s.beginMove("a", "d")
		s.waitForCapture(joint)
		require.NoError(s.t, s.syncCopy("d", "b"))
		require.NoError(s.t, s.syncCopy("d", "c"))
		require.NoError(s.t, s.getMachine("d").getNode().Store.Update(func(transaction *storage.Transaction) error {
			return transaction.RemoveEntry(s.getReplica("d").GetSourceID(), testKey)
		}))
		joint.releaseMessages()
		s.waitForSources("bcd")
		s.requireHolder("d", written)
		require.Positive(s.t, s.getConfig().Move.GapCount)
	})
}

// R10: the removed source keeps its data while the directory or the new set lacks the config that removed it.
func TestDiscardWaitsForDirectoryAndNewSet(t *testing.T) {
	for name, block := range map[string]func(*scenario){
		"directory": (*scenario).blockConfigRecordsAfterSwitch,
		"new set": func(s *scenario) {
			committedVersion := s.getConfig().Version + 3
			s.blockDirectoryFeed("b", "c")
			s.network.rejectMessages(matchReceiver("b", "c"), func(m *message) bool { return m.getFence().ConfigVersion >= committedVersion })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				written := s.putOn("a", "b")
				block(s)
				s.beginMove("a", "d")
				s.waitForSources("bcd")
				time.Sleep(observationTime)
				require.Nil(s.t, s.getReplica("a").GetConfig().FindSource("a"))
				s.requireHolder("a", written)
				s.healCluster()
				require.False(s.t, s.getReplica("a").HasData())
			})
		})
	}
}

// A move that was not scheduled must not wait until the destination's clock reaches the proposer's.
func TestImmediateMoveIgnoresClocks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.getMachine("e").clockOffset.Store(int64(5 * time.Hour))
		s.beginMove("a", "d")
		s.waitForSources("bcd")
	})
}

// preparePut gets a token from b, and returns a function that sends the put to one node and names configVersion.
func (s *scenario) preparePut() (sendPut func(name string, configVersion uint64) error) {
	put, writer := s.newPut(testKey), s.newClientVia(time.Second, "b")
	entry := dispatch.DescribeInlineBody(put.content.body)
	entry.Key = testKey
	token, err := writer.dispatcher.CreateToken(s.t.Context(), mainBucket, &entry, dispatch.WriteOptions{InlineBody: put.content.body})
	require.NoError(s.t, err)
	return func(name string, configVersion uint64) error {
		request := &wire.PutRequest{Target: wire.Target{PartitionID: s.partitionID, ConfigVersion: configVersion}, Token: token, Entry: entry}
		response, err := wire.Call(s.t.Context(), &endpoint{network: s.network, name: "caller", principal: rpc.Principal{IsPeer: true}}, name,
			rpc.Request{Method: wire.MethodPut, Header: wire.Encode(request), Body: put.content.body, Timeout: time.Second})
		require.NoError(s.t, err)
		_, err = wire.DecodeResponse(response, nil)
		return err
	}
}

// a has missed the move and cannot reach its peers in time. The client names the joint config, in which a is leaving.
func TestSourceBehindClientDoesNotServe(t *testing.T) {
	runScenario(t, func(s *scenario) {
		sendPut := s.preparePut()
		delayed := s.network.holdMessages(matchCrossing("a"), matchSender(s.names...), matchReceiver(s.names...))
		s.network.holdMessages(matchRequests(wire.MethodSync))
		s.beginMove("a", "d")
		s.waitForCondition("the config is joint", func() bool { return s.getConfig().IsJoint() })
		time.AfterFunc(500*time.Millisecond, delayed.releaseMessages)
		err := sendPut("a", s.getConfig().Version)
		require.Equal(s.t, wire.CodeUnknownBucket, wire.GetCode(err), "%v", err)
	})
}

// The joint config is chosen, but only d has installed it. So a quorum confirms the config in which a is still active.
func TestOutgoingSourceRefusesClientAheadOfQuorum(t *testing.T) {
	runScenario(t, func(s *scenario) {
		sendPut := s.preparePut()
		joint := s.network.holdMessages(matchProposal((*routing.Config).IsJoint))
		pending := s.beginMove("a", "d")
		s.waitForCapture(joint)
		s.network.rejectMessages(matchCrossing("d"), func(m *message) bool { return m.request.Method != wire.MethodConfigPaxos })
		joint.releaseMessages()
		s.waitForCondition("the config is joint", func() bool { return s.getConfig().IsJoint() })
		err := sendPut("a", pending.Version+1)
		require.Equal(s.t, wire.CodeUnknownBucket, wire.GetCode(err), "%v", err)
		require.NoError(s.t, sendPut("b", pending.Version+1))
		require.Equal(s.t, pending.Version, s.getReplica("b").GetConfig().Version)
	})
}
