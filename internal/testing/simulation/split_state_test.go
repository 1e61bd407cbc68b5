package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The scripts in this file race the changes of a split bucket's state (R17).

// changeRootStatus changes the root only.
func (s *scenario) changeRootStatus(status routing.Status) *routing.Config {
	s.t.Helper()
	root, err := s.proposeConfig("d", s.partitionID, func(current *routing.Config, _ int64) (*routing.Config, error) {
		return current.ChangeStatus(status), nil
	})
	require.NoError(s.t, err)
	return root
}

// changeRootACL changes the root only.
func (s *scenario) changeRootACL(isPublic bool) *routing.Config {
	s.t.Helper()
	root, err := s.proposeConfig("d", s.partitionID, func(current *routing.Config, _ int64) (*routing.Config, error) {
		settings := current.Settings
		settings.IsPublicRead = isPublic
		return current.ChangeSettings(settings), nil
	})
	require.NoError(s.t, err)
	return root
}

func (s *scenario) propagateState(root *routing.Config) error {
	return s.runCommand("d", func(ctx context.Context, running *node.Node) error {
		return running.Reconfigurer.PropagateState(ctx, root)
	})
}

// readWithKey sends one read of testKey, which names config, to the node called via.
func (s *scenario) readWithKey(accessKey, via string, config *routing.Config) error {
	request := &wire.GetRequest{Target: wire.Target{PartitionID: config.PartitionID, ConfigVersion: config.Version}, Key: testKey}
	response, err := wire.Call(s.t.Context(), s.newKeyTransport(accessKey), via, rpc.Request{Method: wire.MethodGet, Header: wire.Encode(request), Timeout: time.Second})
	if err == nil {
		_, err = wire.DecodeResponse(response, nil)
	}
	return err
}

func matchStatusProposal(status routing.Status) filter {
	return matchProposal(func(config *routing.Config) bool { return config.IsRoot() && config.Status == status })
}

func TestLateChangeToPublicDoesNotReachChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		key := s.createKey("other", adminapi.RightRead)
		s.completeSplit(splitPoint, childSourceNames)
		s.blockDirectoryFeed("i", "j", "k")
		public, private := s.changeRootACL(true), s.changeRootACL(false)
		require.NoError(s.t, s.propagateState(private))
		require.NoError(s.t, s.propagateState(public))
		require.Equal(s.t, wire.CodeDenied, wire.GetCode(s.readWithKey(key.AccessKey, "j", s.getOwner(testKey))))
	})
}

// The child's acceptors choose the private config, but none installs it, so the public one keeps its quorum.
func TestChangeOfSettingsWaitsForInstallInChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		key := s.createKey("other", adminapi.RightRead)
		s.putOn("a", "b")
		s.changeRootACL(true)
		s.completeSplit(splitPoint, childSourceNames)
		public, reveal := s.getOwner(testKey), s.hideConfigsFrom("i", "j", "k")
		private := s.changeRootACL(false)
		require.Error(s.t, s.propagateState(private))
		require.NoError(s.t, s.readWithKey(key.AccessKey, "j", public))
		reveal()
		require.NoError(s.t, s.propagateState(private))
		require.Equal(s.t, wire.CodeDenied, wire.GetCode(s.readWithKey(key.AccessKey, "j", public)))
	})
}

// The node that makes the change knows the root, but neither its child nor that one's child.
func TestChangeOfSettingsFindsUnknownPartitions(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.changeRootACL(true)
		feed := s.blockDirectoryFeed("d")
		s.completeSplit(splitPoint, childSourceNames)
		s.completeSplit("t", "abl")
		private := s.changeRootACL(false)
		s.blockDirectoryFeed("a", "b", "i", "j", "k", "l")
		feed.releaseMessages()
		require.NoError(s.t, s.propagateState(private))
		for _, key := range []string{testKey, "z"} {
			require.False(s.t, s.getOwner(key).Settings.IsPublicRead, "the partition of %q", key)
		}
	})
}

func TestChildAdoptsStateFromDirectory(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.completeSplit(splitPoint, childSourceNames)
		s.healCluster()
		s.changeRootACL(true)
		s.waitForCondition("the child is public", func() bool { return s.getOwner(testKey).Settings.IsPublicRead })
	})
}

// b admits the read under the public joint config, and finishes it under the child's private one.
func TestPublicReadIsAuthorizedAgainInChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		key := s.createKey("other", adminapi.RightRead)
		s.putOn("a", "b", "c")
		s.changeRootACL(true)
		childID, commit := s.holdSplitCommit()
		joint := s.getConfig()
		s.hideConfigsFrom("b")
		s.blockDirectoryFeed("i", "j", "k")
		s.network.rejectMessages(matchRequests(wire.MethodProbe), matchSender("b"))
		s.blockSettling()
		commit.releaseMessages()
		s.waitForSplitStep(routing.SplitCommitted)
		require.NoError(s.t, s.propagateState(s.changeRootACL(false)))
		require.Equal(s.t, childID, s.getOwner(testKey).PartitionID)
		// Only a and c have the root's private config, so b meets that state first in the child.
		s.network.dropMessages(matchSender("b"), matchReceiver("a", "c"))
		require.Equal(s.t, wire.CodeDenied, wire.GetCode(s.readWithKey(key.AccessKey, "b", joint)))
		require.True(s.t, s.getReplica("b").GetConfig().Settings.IsPublicRead)
	})
}

func TestForcedChildKeepsItsState(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		childID := s.completeSplit(splitPoint, childSourceNames)
		s.getMachine("i").wipeDisk()
		s.getMachine("j").wipeDisk()
		s.network.rejectMessages(matchReceiver("i", "j"))
		_, err := s.forceRecover("e", childID, "k", []string{"d", "l"}, s.listStoppedSources(childID)...)
		require.NoError(s.t, err)
		s.changeRootACL(true)
		s.healCluster()
		require.True(s.t, s.getOwner(testKey).Settings.IsPublicRead)
	})
}

// The write reaches the child between the first listing and the seal.
func TestDeletionListsEveryPartitionUnderItsSeal(t *testing.T) {
	for _, step := range []routing.SplitStep{routing.SplitJoint, routing.SplitCommitted, routing.SplitNone} {
		t.Run("before "+step.String(), func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				s.stopSplitBefore(step)
				seal := s.network.holdMessages(matchStatusProposal(routing.StatusSealed))
				waitForDeletion := startCall(func() error { return s.deleteBucket("e", s.partitionID) })
				s.waitForCapture(seal)
				w := s.newPut(testKey)
				require.NoError(s.t, s.newClientVia(time.Second).writeObject(w))
				seal.releaseMessages()
				require.Equal(s.t, wire.CodeNotEmpty, wire.GetCode(waitForDeletion()))
				s.healCluster()
				s.requireRead(w.content)
			})
		})
	}
}

func TestDeletionDoesNotSealBucketWithObjectInChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.putOn("a", "b")
		s.completeSplit(splitPoint, childSourceNames)
		require.Equal(s.t, wire.CodeNotEmpty, wire.GetCode(s.deleteBucket("e", s.partitionID)))
		require.Zero(s.t, s.getConfig().StateVersion)
	})
}

// The reopening of a first deletion reaches the child after a second deletion has listed it.
func TestLateReopeningDoesNotUnsealChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.completeSplit(splitPoint, childSourceNames)
		s.blockDirectoryFeed("i", "j", "k")
		s.changeRootStatus(routing.StatusSealed)
		reopened := s.changeRootStatus(routing.StatusOpen)
		deletion := s.network.holdMessages(matchStatusProposal(routing.StatusDeleted))
		waitForDeletion := startCall(func() error { return s.deleteBucket("e", s.partitionID) })
		s.waitForCapture(deletion)
		require.NoError(s.t, s.propagateState(reopened))
		writer := s.newClientVia(200 * time.Millisecond)
		writer.dispatcher.AdvanceConfig(s.getOwner(testKey))
		err := writer.writeObject(s.newPut(testKey))
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		deletion.releaseMessages()
		require.NoError(s.t, waitForDeletion())
		s.healCluster()
	})
}

// The listings of e are empty. Before its proposal, the bucket is reopened, takes a write and is sealed again.
func TestListingsUnderOldSealDeleteNothing(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.completeSplit(splitPoint, childSourceNames)
		scans := s.network.rejectMessages(matchRequests(wire.MethodScan), matchSender("a", "b", "c"))
		proposal := s.network.holdMessages(matchStatusProposal(routing.StatusDeleted))
		waitForDeletion := startCall(func() error { return s.deleteBucket("e", s.partitionID) })
		s.waitForCapture(proposal)
		require.NoError(s.t, s.propagateState(s.changeRootStatus(routing.StatusOpen)))
		w := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(w))
		s.changeRootStatus(routing.StatusSealed)
		proposal.releaseMessages()
		require.Equal(s.t, wire.CodeNotEmpty, wire.GetCode(waitForDeletion()))
		scans.releaseMessages()
		s.healCluster()
		s.requireRead(w.content)
	})
}

func TestSealedPartitionCommitsNoSplit(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		childID, block := s.stopSplitBefore(routing.SplitCommitted)
		s.network.rejectMessages(matchRequests(wire.MethodScan))
		s.changeRootStatus(routing.StatusSealed)
		block.releaseMessages()
		s.requireSplitStays(routing.SplitJoint)
		s.healCluster()
		require.Equal(s.t, routing.StatusDeleted, s.getConfig().Status)
		require.Nil(s.t, s.monitor.getNewestByID(childID))
	})
}

func TestSealedBucketReopensIfChildCannotBeListed(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.completeSplit(splitPoint, childSourceNames)
		s.crashMachines("i", "j")
		s.changeRootStatus(routing.StatusSealed)
		time.Sleep(25 * time.Second)
		require.Equal(s.t, routing.StatusSealed, s.getConfig().Status)
		s.waitForCondition("the bucket has reopened", func() bool { return s.getConfig().Status == routing.StatusOpen })
		s.writeOn(s.newPut(lowerKey), "a", "b", "c")
		s.healCluster()
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(s.newPut(testKey)))
	})
}
