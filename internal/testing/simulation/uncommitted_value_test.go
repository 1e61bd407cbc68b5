package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// These tests follow an acknowledged write that a and b have accepted, and that no source has committed (W4).

// writeUncommitted acknowledges w through a, whose process stops before its own commit is durable, and then continues. Until
// resolution is released, no source of the main bucket can read a key, and so none resolves the instance.
func (s *scenario) writeUncommitted(w write) (resolution *interceptor) {
	s.t.Helper()
	notices := s.network.dropMessages(matchRequests(wire.MethodCommit))
	votes := s.network.dropMessages(matchRequests(wire.MethodInstancePaxos), matchReceiver("c"), matchBucket(s.partitionID))
	require.NoError(s.t, s.newClientVia(time.Second, "a").writeObject(w))
	s.crashMachines("a")
	resolution = s.network.rejectMessages(matchRequests(wire.MethodVersions), func(m *message) bool { return !slices.Contains(systemNames, m.to) })
	s.resumeMachines("a")
	notices.releaseMessages()
	votes.releaseMessages()
	s.requireUncommitted(s.partitionID, "a", "b")
	return resolution
}

func (s *scenario) requireUncommitted(partitionID routing.PartitionID, names ...string) {
	s.t.Helper()
	for _, name := range names {
		require.NotNil(s.t, s.getPartitionReplica(name, partitionID).FindAccepted(testKey), "the accepted value on node %s", name)
	}
}

// runUncommittedScenarios runs script after each kind of write. expected is nil after the delete.
func runUncommittedScenarios(t *testing.T, script func(s *scenario, expected *content, resolution *interceptor)) {
	for _, kind := range []string{"inline", "chunked", "delete"} {
		t.Run(kind, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				s.putOn("a", "b", "c")
				time.Sleep(100 * time.Millisecond)
				w := s.newPut(testKey)
				if w.isChunked = kind == "chunked"; kind == "delete" {
					w.content = nil
				}
				script(s, w.content, s.writeUncommitted(w))
			})
		})
	}
}

func TestMoveKeepsUncommittedValue(t *testing.T) {
	runUncommittedScenarios(t, func(s *scenario, expected *content, resolution *interceptor) {
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		s.beginMove("b", "e")
		s.waitForSources("cde")
		s.requireUncommitted(s.partitionID, "d", "e")
		s.crashMachines("a", "b", "e")
		resolution.releaseMessages()
		s.requireRead(expected, "c")
	})
}

func TestSplitKeepsUncommittedValue(t *testing.T) {
	runUncommittedScenarios(t, func(s *scenario, expected *content, resolution *interceptor) {
		childID := s.completeSplit(splitPoint, "ijk")
		s.requireUncommitted(childID, "i", "j", "k")
		s.waitForCondition("the parent has removed the value", func() bool {
			return s.getReplica("a").FindAccepted(testKey) == nil && s.getReplica("b").FindAccepted(testKey) == nil
		})
		s.crashMachines("i")
		resolution.releaseMessages()
		s.requireRead(expected)
	})
}

func TestRefillKeepsUncommittedValue(t *testing.T) {
	runUncommittedScenarios(t, func(s *scenario, expected *content, resolution *interceptor) {
		s.getMachine("a").wipeDisk()
		s.startMachines("a")
		s.waitForVoter("a")
		s.requireUncommitted(s.partitionID, "a")
		s.crashMachines("b")
		resolution.releaseMessages()
		s.requireRead(expected, "c")
	})
}

func TestRecoveryFromEarlierDiskKeepsUncommittedValue(t *testing.T) {
	runScenario(t, func(s *scenario) {
		snapshot, w := s.getMachine("b").takeSnapshot(), s.newPut(testKey)
		resolution := s.writeUncommitted(w)
		s.getMachine("b").restoreDisk(snapshot)
		s.getMachine("b").cutPower()
		s.startMachines("b")
		s.waitForVoter("b")
		s.crashMachines("a")
		resolution.releaseMessages()
		s.requireRead(w.content, "c")
	})
}

func TestPowerCutOfAllSourcesKeepsUncommittedValue(t *testing.T) {
	runUncommittedScenarios(t, func(s *scenario, expected *content, resolution *interceptor) {
		sources := []string{"a", "b", "c"}
		for _, name := range sources {
			s.getMachine(name).cutPower()
		}
		s.startMachines(sources...)
		for _, name := range sources {
			s.waitForVoter(name)
		}
		s.requireUncommitted(s.partitionID, "a", "b")
		s.crashMachines("a")
		resolution.releaseMessages()
		s.requireRead(expected, "c")
	})
}

func TestForcedRecoveryKeepsUncommittedValue(t *testing.T) {
	runUncommittedScenarios(t, func(s *scenario, expected *content, resolution *interceptor) {
		accepted := s.getReplica("b").FindAccepted(testKey)
		s.crashMachines("a", "c")
		require.NoError(s.t, s.forceRecovery("b", "d", "e"))
		stored, err := s.getReplica("b").GetEntry(s.getReplica("b").GetConfig().Version, testKey)
		require.NoError(s.t, err)
		require.Equal(s.t, accepted.WriterID, stored.WriterID)
		require.Equal(s.t, s.getConfig().Epoch, stored.Version.GetEpoch(), "the abandoned sources may have given version %v another content", accepted.Version)
		if resolution.releaseMessages(); expected != nil {
			expected.version.Store(new(stored.Version.String()))
		}
		s.waitForSources("bde")
		s.crashMachines("b")
		s.requireRead(expected, "d")
	})
}

// c lacks the value, and b answers but cannot vote, because it has restarted beside the destroyed a.
func TestForcedRecoveryAdoptsUncommittedValueOfOtherSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		w := s.newPut(testKey)
		resolution := s.writeUncommitted(w)
		s.crashMachines("a", "b")
		s.startMachines("b")
		time.Sleep(2 * observationTime)
		require.Nil(s.t, s.getReplica("c").FindAccepted(testKey))
		require.EqualValues(s.t, 1, s.getReplica("b").CountObjects(), "the command must not take the copy for an empty one")
		_, err := s.runForceRecoverCommand("c")
		require.NoError(s.t, err)
		s.requireHolder("c", w.content)
		resolution.releaseMessages()
		s.requireRead(w.content, "c") // It also requires the acknowledged version.
	})
}

func TestDamagedUncommittedValueIsRepaired(t *testing.T) {
	runScenario(t, func(s *scenario) {
		w := s.newPut(testKey)
		resolution := s.writeUncommitted(w)
		s.corruptBody("a", w.content.body)
		isolation := s.isolateMachines("b")
		resolution.releaseMessages()
		s.requireReadRefused("a", "c")
		isolation.releaseMessages()
		s.waitForCondition("a has no damage", func() bool {
			damage, err := s.getMachine("a").getNode().Store.ListDamage()
			return err == nil && len(damage) == 0
		})
		s.isolateMachines("b")
		s.requireRead(w.content, "a")
	})
}

func TestBlindWriteReplacesUncommittedValueThatEverySourceHoldsDamaged(t *testing.T) {
	runScenario(t, func(s *scenario) {
		w := s.newPut(testKey)
		resolution := s.writeUncommitted(w)
		s.corruptBody("a", w.content.body)
		s.corruptBody("b", w.content.body)
		resolution.releaseMessages()
		s.requireReadRefused("a")
		s.requireRead(s.putOn("a", "b", "c"))
	})
}

// The disk of b is restored to an earlier state during a reboot, and that of a fails all reads for a minute.
func TestUnreadableUncommittedValueIsNotRolledBackOnWordOfRestoredSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		a, b := s.getMachine("a"), s.getMachine("b")
		snapshot, w := b.takeSnapshot(), s.newPut(testKey)
		s.writeUncommitted(w)
		s.crashMachines("b")
		a.diskFaults.isUnreadable.Store(true)
		b.restoreDisk(snapshot)
		b.cutPower()
		s.startMachines("b")
		s.network.removeFaults()
		time.Sleep(time.Minute)
		s.requireReadRefused("c")
		a.diskFaults.isUnreadable.Store(false)
		s.healCluster()
		s.requireRead(w.content)
	})
}

func TestSourcesCommitValueWhoseNoticesAreLost(t *testing.T) {
	runUncommittedScenarios(t, func(s *scenario, _ *content, resolution *interceptor) {
		version := s.getReplica("b").FindAccepted(testKey).Version
		resolution.releaseMessages()
		s.waitForCondition("a and b have committed the value", func() bool {
			return !slices.ContainsFunc([]string{"a", "b"}, func(name string) bool {
				stored, err := s.getReplica(name).GetEntry(s.getConfig().Version, testKey)
				return err != nil || stored.Version != version || s.getReplica(name).FindAccepted(testKey) != nil
			})
		})
	})
}

// newAccept returns the accept message of an empty object as the first version of key.
func (s *scenario) newAccept(key string) *wire.InstancePaxosRequest {
	config, value := s.getConfig(), dispatch.DescribeInlineBody(nil)
	value.Key, value.Version, value.WriterID = key, consensus.ComputeSuccessor(config, key, object.Version{}), 1
	return &wire.InstancePaxosRequest{Fence: wire.NewFence(config), Key: key, Base: consensus.ComputeBase(value.Version), Value: &value,
		Ballot: paxos.Ballot{ConfigVersion: config.Version, Round: 1 << 20, Nonce: 1}}
}

func TestNoticeCommitsOnlyValueOfItsWriter(t *testing.T) {
	for name, isNoticeFirst := range map[string]bool{"accept first": false, "notice first": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.isolateMachines("a")
				for key, writerID := range map[string]uint64{"winner": 1, "loser": 3} {
					accept := s.newAccept(key)
					steps := []func() error{
						func() error { _, _, err := s.getReplica("a").VoteOnInstance(accept, nil); return err },
						func() error {
							return s.getMachine("a").getNode().Replicas.CommitValues([]wire.CommitNotice{{Fence: accept.Fence, Key: key, Version: accept.Value.Version, WriterID: writerID}})
						},
					}
					if isNoticeFirst {
						slices.Reverse(steps)
					}
					for _, step := range steps {
						require.NoError(s.t, step())
					}
					time.Sleep(100 * time.Millisecond)
					stored, err := s.getReplica("a").GetEntry(accept.ConfigVersion, key)
					require.NoError(s.t, err)
					require.Equal(s.t, key == "winner", stored.IsLive(), key)
				}
			})
		})
	}
}

func TestForcedRecoveryDropsValueThatIsKnownToHaveLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.crashMachines("b", "c")
		accept, survivor := s.newAccept(testKey), s.getReplica("a")
		_, _, err := survivor.VoteOnInstance(accept, nil)
		require.NoError(s.t, err)
		notice := wire.CommitNotice{Fence: accept.Fence, Key: testKey, Version: accept.Value.Version, WriterID: accept.Value.WriterID + 2}
		require.NoError(s.t, s.getMachine("a").getNode().Replicas.CommitValues([]wire.CommitNotice{notice}))
		require.NoError(s.t, s.forceRecovery("a", "d", "e"))
		s.waitForSources("ade")
		require.Nil(s.t, s.getReplica("d").FindAccepted(testKey), "a second forced recovery would store the value")
		s.requireRead(nil)
	})
}

// The source misses the entries of two instances, and has accepted a value in the first.
func TestClosedInstancesKeepTheirValuesAndPromises(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.isolateMachines("a")
		accept, local := s.newAccept(testKey), s.getReplica("a")
		_, _, err := local.VoteOnInstance(accept, nil)
		require.NoError(s.t, err)
		promised := accept.Ballot
		promised.Round += 2
		require.True(s.t, s.getMachine("a").getNode().Replicas.AnswerQuery(&wire.VersionQuery{Fence: accept.Fence, Key: testKey, Prepare: &promised}).IsPromised)
		later := *accept.Value
		later.Version.CASCount += 2
		require.NoError(s.t, local.Apply(accept.ConfigVersion, replica.Item{Entry: &later}))

		for base, expected := range map[object.Version]paxos.Ballot{accept.Base: accept.Ballot, accept.Value.Version: {}} {
			prepare := &wire.InstancePaxosRequest{Fence: accept.Fence, Key: testKey, Base: base, Ballot: accept.Ballot, IsClosed: true}
			prepare.Ballot.Round++
			reply, _, err := local.VoteOnInstance(prepare, nil)
			require.NoError(s.t, err)
			require.Equal(s.t, paxos.Acceptor{Promised: promised, Accepted: expected}, reply.Acceptor)
		}
	})
}

// The lost promise is harmless only because no ballot of the earlier config version is granted afterwards (W2).
func TestRestartedSourceRefusesBallotsBelowItsLostPromise(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accept := s.newAccept(testKey)
		prepare := *accept
		prepare.Value, prepare.Ballot.Round = nil, accept.Ballot.Round+1
		_, _, err := s.getReplica("a").VoteOnInstance(&prepare, nil)
		require.NoError(s.t, err)
		reply, _, err := s.getReplica("a").VoteOnInstance(accept, nil)
		require.NoError(s.t, err)
		require.Equal(s.t, paxos.Acceptor{Promised: prepare.Ballot}, reply.Acceptor)

		s.crashMachines("a")
		s.startMachines("a")
		s.waitForVoter("a")
		_, _, err = s.getReplica("a").VoteOnInstance(accept, nil)
		require.Equal(s.t, wire.CodeRedirect, wire.GetCode(err), "%v", err)
		accept.Fence = wire.NewFence(s.getConfig())
		_, _, err = s.getReplica("a").VoteOnInstance(accept, nil)
		require.Equal(s.t, wire.CodeInvalid, wire.GetCode(err), "%v", err)
	})
}

func TestFullTableRefusesWritesUntilItIsResolved(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, err := s.createBucket("e", "other", []string{"a", "b", "c"})
		require.NoError(s.t, err)
		resolution := s.network.rejectMessages(matchRequests(wire.MethodVersions), matchSender("a", "b"), matchReceiver("a", "b", "c"))
		attributes := []object.Attribute{{Name: "x-amz-meta-padding", Value: fmt.Sprintf("%8000s", "")}}
		for _, name := range []string{"a", "b"} {
			var err error
			for count := 0; err == nil; count++ {
				require.Less(s.t, count, 1000, "node %s accepts without a limit", name)
				accept := s.newAccept(fmt.Sprint("filler/", count))
				accept.Value.Attributes = attributes
				_, _, err = s.getReplica(name).VoteOnInstance(accept, nil)
			}
			require.ErrorContains(s.t, err, "not committed yet")
		}
		writer, otherPut := s.newClientVia(time.Second, "c"), s.newPut(testKey)
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(writer.writeObject(s.newPut(testKey))))
		otherPut.bucket = "other"
		require.NoError(s.t, writer.writeObject(otherPut))
		require.GreaterOrEqual(s.t, s.getMachine("a").getNode().Store.GetAcceptedFill(), 1.)

		resolution.releaseMessages()
		s.waitForCondition("the table is empty", func() bool { return s.getMachine("a").getNode().Store.GetAcceptedFill() == 0 })
		s.requireRead(s.putOn("a", "b", "c"))
	})
}
