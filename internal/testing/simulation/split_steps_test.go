package simulation

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The scripts in this file race the steps of a split (R14). The parent is on a, b and c, and the child on i, j and k.

const childSourceNames = "ijk"

// stopSplitBefore starts a split, which does not reach step until the caller releases block.
func (s *scenario) stopSplitBefore(step routing.SplitStep) (childID routing.PartitionID, block *interceptor) {
	s.t.Helper()
	if step == routing.SplitNone {
		block = s.blockSettling()
	} else {
		block = s.network.rejectMessages(matchSplitProposal(step))
	}
	childID = s.beginSplit(splitPoint, childSourceNames)
	s.waitForCapture(block)
	return childID, block
}

// blockSettling keeps the parent's sources from recording a committed split. A rejected proposal would not do, because its
// proposer has accepted it.
func (s *scenario) blockSettling() *interceptor {
	return s.network.rejectMessages(matchRequests(wire.MethodReplicate), matchBucket(routing.SystemBucketID), matchSender("a", "b", "c"),
		func(m *message) bool {
			return strings.HasPrefix(m.decodeRequest().(*wire.ReplicateRequest).Entry.Key, "config/")
		})
}

// holdSplitCommit starts a split, and delays the accept messages of its commit.
func (s *scenario) holdSplitCommit() (childID routing.PartitionID, commit *interceptor) {
	s.t.Helper()
	commit = s.network.holdMessages(matchSplitProposal(routing.SplitCommitted))
	childID = s.beginSplit(splitPoint, childSourceNames)
	s.waitForCapture(commit)
	return childID, commit
}

func (s *scenario) getPartitionReplica(name string, partitionID routing.PartitionID) *replica.Replica {
	return s.getMachine(name).getNode().Replicas.GetReplica(partitionID)
}

func (s *scenario) crashMachines(names ...string) {
	for _, name := range names {
		s.getMachine(name).crashProcess()
	}
}

// advanceVersion has an unchanged successor of a partition's config chosen.
func (s *scenario) advanceVersion(partitionID routing.PartitionID) {
	s.t.Helper()
	_, err := s.proposeConfig("e", partitionID, func(current *routing.Config, _ int64) (*routing.Config, error) { return current.CreateSuccessor(), nil })
	require.NoError(s.t, err)
}

// movePartitionSource returns once the move has committed.
func (s *scenario) movePartitionSource(partitionID routing.PartitionID, from, to string) {
	s.t.Helper()
	_, err := s.startMove("e", partitionID, from, to, 0)
	require.NoError(s.t, err)
	s.waitForCondition("the move has committed", func() bool {
		s.observeMachines()
		return s.monitor.getNewestByID(partitionID).FindSource(routing.NodeID(from)) == nil
	})
}

// hideConfigsFrom keeps names from learning of a config other than in the replies to their own requests.
func (s *scenario) hideConfigsFrom(names ...string) (reveal func()) {
	blocks := []*interceptor{s.blockDirectoryFeed(names...),
		s.network.rejectMessages(matchRequests(wire.MethodExchangeConfig), matchReceiver(names...)),
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender(names...))}
	return func() {
		for _, block := range blocks {
			block.releaseMessages()
		}
	}
}

// requireSplitStays requires that the root's split is at step after observationTime.
func (s *scenario) requireSplitStays(step routing.SplitStep) {
	s.t.Helper()
	time.Sleep(observationTime)
	require.Equal(s.t, step, s.getConfig().GetSplitStep(), "%v", s.getConfig())
}

// requireSplitAborted waits for the abort, whose reason must contain reason.
func (s *scenario) requireSplitAborted(reason string) {
	s.t.Helper()
	s.waitForSplitStep(routing.SplitNone)
	require.Contains(s.t, s.getConfig().Split.Record.AbortReason, reason)
}

func TestJointSplitWaitsForEveryChildSource(t *testing.T) {
	for _, lagging := range strings.Split(childSourceNames, "") {
		t.Run(lagging, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				expected := s.putOn("a", "b")
				s.blockSyncs(lagging, "a", "b")
				s.beginSplit(splitPoint, childSourceNames)
				s.requireSplitStays(routing.SplitPending)
				s.healCluster()
				s.requireRead(expected)
			})
		})
	}
}

func TestJointSplitWaitsForDirectory(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.blockDirectoryWrites()
		childID := s.beginSplit(splitPoint, childSourceNames)
		s.requireSplitStays(routing.SplitPending)
		s.healCluster()
		require.Equal(s.t, childID, s.getOwner(testKey).PartitionID)
	})
}

// R9: the write follows the child sources' backfill, and precedes the joint config.
func TestSplitCommitNeedsEveryChildSourceUnderJointView(t *testing.T) {
	for _, lagging := range strings.Split(childSourceNames, "") {
		t.Run(lagging, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				joint := s.network.holdMessages(matchSplitProposal(routing.SplitJoint))
				s.beginSplit(splitPoint, childSourceNames)
				s.waitForCapture(joint)
				s.blockSyncs(lagging, "a", "b")
				expected := s.putOn("a", "b")
				joint.releaseMessages()
				s.requireSplitStays(routing.SplitJoint)
				s.healCluster()
				s.requireRead(expected)
			})
		})
	}
}

// Each operation has a majority of one set, and one source of the other.
func TestJointSplitNeedsMajorityOfEachSet(t *testing.T) {
	operations := map[string]func(s *scenario, sender *client, key string) error{
		"read": func(_ *scenario, sender *client, key string) error {
			_, err := sender.getObject(mainBucket, key, dispatch.GetOptions{})
			return err
		},
		"listing": func(_ *scenario, sender *client, key string) error {
			_, err := sender.listObjects(mainBucket, dispatch.ListOptions{Prefix: key + "/"})
			return err
		},
		"token": func(s *scenario, sender *client, key string) error {
			_, err := sender.dispatcher.CreateToken(s.t.Context(), mainBucket, &object.Entry{Key: key}, dispatch.WriteOptions{})
			return err
		},
		"chunk": func(s *scenario, sender *client, key string) error {
			_, err := sender.dispatcher.UploadBlob(s.t.Context(), mainBucket, key, strings.NewReader("body"))
			return err
		},
		"batch": func(s *scenario, sender *client, key string) error {
			result, err := sender.dispatcher.GetBatch(s.t.Context(), s.getConfig(), []wire.BatchQuery{{Key: key}, {Key: key + "/absent"}}, false)
			if err == nil && result.Answers[0].Outcome == wire.BatchDeferred {
				return errors.New("the key was deferred")
			}
			return err
		},
	}
	for _, isolated := range []string{"jk", "bc"} {
		for name, operation := range operations {
			t.Run(name+" without "+isolated, func(t *testing.T) {
				runSplitScenario(t, func(s *scenario) {
					s.putOn("a", "b", "c")
					s.stopSplitBefore(routing.SplitCommitted)
					s.isolateMachines(strings.Split(isolated, "")...)
					require.Error(s.t, operation(s, s.newClientVia(time.Second, "a"), testKey))
					if isolated == "jk" {
						require.NoError(s.t, operation(s, s.newClientVia(time.Second, "a"), lowerKey))
					}
				})
			})
		}
	}
}

// The token has its quorums. The method that stores the value misses j and k, which import nothing either.
func TestJointSplitAcknowledgesNoWriteOnOneChildSource(t *testing.T) {
	for name, isConditional := range map[string]bool{"put": false, "conditional put": true} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				s.stopSplitBefore(routing.SplitCommitted)
				s.network.rejectMessages(matchValues(), matchReceiver("j", "k"))
				s.network.rejectMessages(matchRequests(wire.MethodFeed, wire.MethodVerify), matchSender("j", "k"))
				for key, isAcknowledged := range map[string]bool{testKey: false, lowerKey: true} {
					w := s.newPut(key)
					if isConditional {
						w.condition = history.IfAbsent
					}
					err := s.newClientVia(time.Second, "a").writeObject(w)
					require.Equal(s.t, isAcknowledged, err == nil, "the write of %q returned %v", key, err)
				}
				s.healCluster()
			})
		})
	}
}

// All child sources miss the commit, and next see later configs of the parent, which then moves onto one of them.
func TestChildSourcesThatMissCommitKeepTheirData(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		expected := s.putOn("a", "b")
		childID, commit := s.holdSplitCommit()
		s.crashMachines("i", "j", "k")
		commit.releaseMessages()
		s.waitForSplitStep(routing.SplitCommitted)
		s.advanceVersion(s.partitionID)
		s.movePartitionSource(s.partitionID, "c", "d")
		s.requireSplitStays(routing.SplitCommitted)
		s.requireHolder("a", expected)
		_, err := s.startSplit("e", s.partitionID, "b", []string{"c", "e", "l"})
		require.ErrorIs(s.t, err, routing.ErrSplitInProgress)

		s.startMachines("i")
		s.movePartitionSource(s.partitionID, "b", "i")
		require.Equal(s.t, routing.SplitCommitted, s.getConfig().GetSplitStep(), "one child source is no majority")
		s.healCluster()
		require.EqualValues(s.t, 1, s.getPartitionReplica("i", childID).GetSummary().ObjectCount)
		s.requireRead(expected)
	})
}

// k is down from before the commit until the split has settled, which to k looks like an abort.
func TestOmittedChildSourceReadsDirectoryBeforeItDiscards(t *testing.T) {
	for name, isReplaced := range map[string]bool{"listed": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				expected := s.putOn("a", "b")
				childID, commit := s.holdSplitCommit()
				s.crashMachines("k")
				commit.releaseMessages()
				s.waitForSplitStep(routing.SplitNone)
				if isReplaced {
					s.movePartitionSource(childID, "k", "d")
				}
				time.Sleep(observationTime) // The pushes to k time out.
				s.hideConfigsFrom("k")
				s.network.rejectMessages(matchRequests(wire.MethodReplicate), matchSender("k")) // So R10 is not met.
				reads := s.network.rejectMessages(matchRequests(wire.MethodVersions), matchSender("k"))
				s.resumeMachines("k")
				s.waitForCondition("k has the parent's config", func() bool { return s.getReplica("k").GetConfig().IsEqual(s.getConfig()) })
				time.Sleep(observationTime)
				require.True(s.t, s.getMachine("k").hasData(childID))

				reads.releaseMessages()
				s.waitForCondition("k has the child's config", func() bool { return !s.getPartitionReplica("k", childID).GetConfig().IsView() })
				require.EqualValues(s.t, 1, s.getPartitionReplica("k", childID).GetSummary().ObjectCount)
				s.healCluster()
				s.requireRead(expected)
			})
		})
	}
}

// b and c keep the joint config while the child leaves i and j. Those four were a quorum of the view.
func TestChildConfigEndsVotesUnderView(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		childID, commit := s.holdSplitCommit()
		view := s.getConfig().GetChildView()
		s.hideConfigsFrom("b", "c")
		s.network.rejectMessages(matchRequests(wire.MethodProbe), matchSender("b", "c"))
		commit.releaseMessages()
		s.waitForSplitStep(routing.SplitCommitted)
		s.crashMachines("a")
		_, err := s.getMachine("e").getNode().Reconfigurer.Caller.Probe(s.t.Context(), view, routing.NewSet(view.FindIndex("j")), nil)
		require.Equal(s.t, wire.CodeRedirect, wire.GetCode(err), "%v", err)
		s.movePartitionSource(childID, "i", "d")
		s.movePartitionSource(childID, "j", "l")

		require.Equal(s.t, routing.SplitJoint, s.getReplica("b").GetConfig().GetSplitStep())
		s.network.rejectMessages(matchCrossing("b"), func(m *message) bool { return m.from == "k" || m.to == "k" })
		written := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(time.Second, "b").writeObject(written))
		s.healCluster()
		s.requireRead(written.content)
	})
}

func TestChildSourceWithNewIncarnationAbortsSplit(t *testing.T) {
	for faultName, applyFault := range map[string]func(*machine){"reboot": (*machine).cutPower, "wipe": (*machine).wipeDisk} {
		for _, step := range []routing.SplitStep{routing.SplitJoint, routing.SplitCommitted} {
			for _, name := range []string{"i", "j"} {
				t.Run(fmt.Sprintf("%s of %s before %s", faultName, name, step), func(t *testing.T) {
					runSplitScenario(t, func(s *scenario) {
						expected := s.putOn("a", "b")
						childID, _ := s.stopSplitBefore(step)
						applyFault(s.getMachine(name))
						s.startMachines(name)
						s.requireSplitAborted("node " + name + " restarted")
						s.healCluster()
						require.Nil(s.t, s.monitor.getNewestByID(childID))
						s.requireRead(expected)
					})
				})
			}
		}
	}
}

// j is wiped after it has given its evidence, and its abort is too late.
func TestChildSourceWipedDuringCommitDoesNotVote(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		childID, commit := s.holdSplitCommit()
		expected := s.putOn("a", "b", "i", "j")
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender("j"), matchBucket(s.partitionID))
		s.network.rejectMessages(matchRequests(wire.MethodFeed), matchSender("j", "k"), func(m *message) bool { return m.getFence().PartitionID != routing.SystemBucketID })
		s.getMachine("j").wipeDisk()
		s.startMachines("j")
		commit.releaseMessages()
		s.waitForCondition("j has the child's config", func() bool {
			local := s.getPartitionReplica("j", childID)
			return local != nil && !local.GetConfig().IsView()
		})
		s.isolateMachines("i")
		s.requireReadRefused("k", "j")
		s.healCluster()
		s.requireRead(expected)
	})
}

func TestParentAbortsSplitOfUnreachableChildSource(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		expected := s.putOn("a", "b", "c")
		childID, _ := s.stopSplitBefore(routing.SplitCommitted)
		s.crashMachines("j", "k")
		_, err := s.startMove("e", s.partitionID, "a", "d", 0)
		require.ErrorIs(s.t, err, routing.ErrSplitInProgress)
		time.Sleep(node.DefaultAbortTimeout)
		s.requireSplitAborted("unreachable")
		time.Sleep(observationTime)
		require.False(s.t, s.getMachine("i").hasData(childID), "i still waits for the evidence of j and k")
		s.requireRead(expected)
		s.healCluster()
	})
}

// A split that waited for space would exclude every repair of the parent, and in the joint step refuse its writes.
func TestChildSourceWithFullDiskAbortsSplit(t *testing.T) {
	for _, name := range []string{"i", "j"} {
		for _, step := range []routing.SplitStep{routing.SplitJoint, routing.SplitCommitted} {
			t.Run(name+" before "+step.String(), func(t *testing.T) {
				runSplitScenario(t, func(s *scenario) {
					precedingVersion := s.getConfig().Version + uint64(step-routing.SplitPending)
					syncs := s.network.holdMessages(matchRequests(wire.MethodFeed), matchSender(name), matchReceiver("a", "b", "c"),
						func(m *message) bool {
							return m.getFence().ChildID != 0 && m.getFence().ConfigVersion == precedingVersion
						})
					s.beginSplit(splitPoint, childSourceNames)
					s.waitForCapture(syncs)
					s.fillDisks(name)
					expected := s.putOn("a", "b", "i", "j", "k")
					require.Equal(s.t, step-1, s.getConfig().GetSplitStep())
					syncs.releaseMessages()
					s.requireSplitAborted("the disk of node " + name + " is nearly full")
					s.healCluster()
					s.requireRead(expected)
				})
			})
		}
	}
}

func TestSplitSettlesOnlyAfterDirectoryHasBothConfigs(t *testing.T) {
	for _, blocked := range []string{"parent", "child"} {
		t.Run(blocked, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				expected := s.putOn("a", "b")
				childID, commit := s.holdSplitCommit()
				blockedID := map[string]routing.PartitionID{"parent": s.partitionID, "child": childID}[blocked]
				s.network.rejectMessages(matchRequests(wire.MethodReplicate), func(m *message) bool {
					return m.decodeRequest().(*wire.ReplicateRequest).Entry.Key == "config/"+blockedID.String()
				})
				commit.releaseMessages()
				s.requireSplitStays(routing.SplitCommitted)
				s.requireHolder("a", expected)
				s.healCluster()
			})
		})
	}
}

// The child has replaced sources before the parent asks, so no majority of its first config can answer.
func TestSplitSettlesAfterChildHasMovedOn(t *testing.T) {
	for name, dead := range map[string][]string{"by a redirect": {"i", "k"}, "by the directory": {"i", "j", "k"}} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				expected := s.putOn("a", "b")
				childID, commit := s.holdSplitCommit()
				probes := s.network.rejectMessages(matchRequests(wire.MethodProbe), matchSender("a", "b", "c"), matchBucket(childID))
				feed := s.blockDirectoryFeed("a", "b", "c")
				commit.releaseMessages()
				s.waitForSplitStep(routing.SplitCommitted)
				s.movePartitionSource(childID, "k", "d")
				s.movePartitionSource(childID, "i", "l")
				s.crashMachines(dead...)
				if slices.Contains(dead, "j") {
					feed.releaseMessages()
				} else {
					probes.releaseMessages()
				}
				s.waitForSplitStep(routing.SplitNone)
				actual, err := s.newClientVia(dispatch.DefaultTimeout).getObject(mainBucket, testKey, dispatch.GetOptions{})
				require.NoError(s.t, err)
				require.Same(s.t, expected, actual)
				s.healCluster()
			})
		})
	}
}

// j confirms the first attempt's abort only after the second attempt has settled.
func TestLateDiscardOfAbortedSplitSparesRepeatedSplit(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		expected := s.putOn("a", "b")
		abortedID, block := s.stopSplitBefore(routing.SplitCommitted)
		s.network.rejectMessages(matchRequests(wire.MethodVersions), matchSender("j"), matchReceiver(systemNames...))
		_, err := s.abortSplit("e", s.partitionID)
		require.NoError(s.t, err)
		block.releaseMessages()
		childID := s.completeSplit(splitPoint, childSourceNames)
		require.NotEqual(s.t, abortedID, childID)
		require.True(s.t, s.getMachine("j").hasData(abortedID))
		s.healCluster()
		s.isolateMachines("i")
		s.requireRead(expected, "j")
	})
}

func TestSplitSurvivesNewAddressesOfAllItsSources(t *testing.T) {
	for _, step := range []routing.SplitStep{routing.SplitJoint, routing.SplitCommitted} {
		t.Run("before "+step.String(), func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				expected, cached := s.putOn("a", "b"), s.newCachedClient()
				childID, _ := s.stopSplitBefore(step)
				s.restartAt(map[string]string{"a": "a2", "b": "b2", "c": "c2", "i": "i2", "j": "j2", "k": "k2"})
				s.healCluster()
				if s.getOwner(testKey).IsRoot() { // The restart of a child source has aborted the split.
					childID = s.completeSplit(splitPoint, childSourceNames)
				}
				require.Equal(s.t, childID, s.getOwner(testKey).PartitionID)
				s.waitForCheck(func() error { return s.checkAddresses(s.getOwner(testKey)) })
				s.requireServed(cached, expected)
			})
		})
	}
}

// No repair can succeed once the source is gone.
func TestDiscardOfChildSourceEndsItsRepairs(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		childID, _ := s.stopSplitBefore(routing.SplitJoint)
		s.network.rejectMessages(matchRequests(wire.MethodBackfill), matchSender("j"), matchBucket(s.partitionID))
		s.corruptBody("j", written.body)
		countFailures := func() int { return strings.Count(s.trace.String(), "damaged data is not repaired yet") }
		s.waitForCondition("a repair has failed", func() bool { return countFailures() > 0 })
		_, err := s.abortSplit("e", s.partitionID)
		require.NoError(s.t, err)
		s.waitForCondition("j has discarded its copy", func() bool { return !s.getMachine("j").hasData(childID) })
		failureCount := countFailures()
		time.Sleep(time.Minute)
		require.Equal(s.t, failureCount, countFailures())
	})
}

// forceRecoveryVia runs the forced recovery of the root on the node called via.
func (s *scenario) forceRecoveryVia(via, survivor string, destinations []string, destroyed ...routing.NodeID) (*routing.Config, error) {
	return s.forceRecover(via, s.partitionID, survivor, destinations, append(s.listStoppedSources(s.partitionID), destroyed...)...)
}

// Neither c nor the operator's node l has seen the split, and the directory has recorded only its first step.
func TestForcedRecoveryLeavesCommittedChildItsKeys(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		lower := s.writeOn(s.newPut(lowerKey), "a", "c")
		s.putOn("a", "c")
		s.crashMachines("c")
		s.blockDirectoryFeed("c", "l")
		s.network.rejectMessages(matchRequests(wire.MethodProbe), matchSender("c"))
		joint := s.network.holdMessages(matchSplitProposal(routing.SplitJoint))
		childID := s.beginSplit(splitPoint, childSourceNames)
		s.waitForCapture(joint)
		s.network.rejectMessages(matchRequests(wire.MethodReplicate), matchBucket(routing.SystemBucketID), func(m *message) bool { return m.from != "l" })
		joint.releaseMessages()
		s.waitForSplitStep(routing.SplitCommitted)
		written := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(time.Second, "j").writeObject(written))
		s.getMachine("a").wipeDisk()
		s.getMachine("b").wipeDisk()
		s.network.rejectMessages(matchReceiver("a", "b"))
		time.Sleep(observationTime) // The pushes to c time out.
		s.startMachines("c")

		isolation := s.isolateMachines("i", "j", "k")
		_, err := s.forceRecoveryVia("l", "c", []string{"d", "e"}, "i", "j")
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		isolation.releaseMessages()
		forced, err := s.forceRecoveryVia("l", "c", []string{"d", "e"})
		require.NoError(s.t, err)
		require.Equal(s.t, splitPoint, forced.Interval.End)
		recorded, err := s.getMachine("f").getNode().Directory.ReadConfig(s.t.Context(), childID)
		require.NoError(s.t, err)
		require.NotNil(s.t, recorded)
		s.healCluster()
		s.requireRead(written.content)
		s.requireHolder("d", lower)
	})
}

// a and b chose the commit, and told only node l and a client before they were destroyed. No child source knows of it.
func TestForcedRecoveryOverridesChildThatNoSourceInstalled(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		expected := s.putOn("a", "c")
		childID, _ := s.stopSplitBefore(routing.SplitCommitted)
		committed, err := s.getConfig().CommitSplit(routing.MoveRecord{})
		require.NoError(s.t, err)
		child, cached, informed := committed.GetCarriedChild(), s.newClientVia(3*time.Second), s.getMachine("l").getNode().Directory
		cached.dispatcher.AdvanceConfig(child)
		informed.AdvanceConfig(child)
		s.getMachine("a").wipeDisk()
		s.getMachine("b").wipeDisk()
		s.network.rejectMessages(matchReceiver("a", "b"))
		_, err = s.forceRecoveryVia("e", "c", []string{"d", "e"})
		require.NoError(s.t, err)
		s.healCluster()

		for range 2 { // The child's config is known before the forced one, and arrives again after it.
			require.Equal(s.t, s.partitionID, informed.FindPartition(s.partitionID, testKey).PartitionID)
			require.False(s.t, slices.Contains(informed.ListPartitions(), child))
			actual, err := cached.getObject(mainBucket, testKey, dispatch.GetOptions{})
			require.NoError(s.t, err)
			require.Same(s.t, expected, actual)
			cached.dispatcher.AdvanceConfig(child)
			require.Equal(s.t, s.partitionID, cached.dispatcher.GetNewestConfig(child, testKey).PartitionID)
			informed.AdvanceConfig(child)
		}
		require.NoError(s.t, s.getMachine("i").getNode().Replicas.Install(child))
		require.False(s.t, s.getMachine("i").hasData(childID), "an empty source votes in the child")
	})
}

func TestForcedRecoveryDropsSplitOfDestroyedChildSources(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		expected := s.putOn("a", "c")
		s.stopSplitBefore(routing.SplitCommitted)
		for _, name := range []string{"a", "b", "i", "j", "k"} {
			s.getMachine(name).wipeDisk()
			s.network.rejectMessages(matchReceiver(name))
		}
		forced, err := s.forceRecoveryVia("e", "c", []string{"d", "e"}, "i", "j", "k")
		require.NoError(s.t, err)
		require.True(s.t, forced.Interval.IsWhole())
		s.healCluster()
		s.requireRead(expected)
	})
}
