package simulation

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The command fences two child sources, and is then refused because the third is down.
func TestRefusedForcedRecoveryLeavesNoFence(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		expected := s.putOn("a", "b", "c")
		fencedName, stoppedName := childSourceNames[:1], childSourceNames[2:]
		backfill := s.network.rejectMessages(matchRequests(wire.MethodSync), matchReceiver(stoppedName))
		childID := s.beginSplit(splitPoint, childSourceNames)
		s.waitForCapture(backfill)
		s.crashMachines("a", "b", stoppedName)
		_, err := s.forceRecoveryVia("e", "c", []string{"d", "e"})
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		require.EqualValues(s.t, "c", s.getPartitionReplica(fencedName, childID).GetSurvivor())

		s.crashMachines("c")
		s.resumeMachines("a", "b", stoppedName)
		s.requireSplitAborted("forced recovery")
		s.waitForCondition("the fenced source is discarded", func() bool { return !s.getMachine(fencedName).hasData(childID) })
		backfill.stopCapturing()
		s.completeSplit(splitPoint, childSourceNames)
		s.requireRead(expected)
	})
}

// commitFencedSplit has a and b accept the commit of a split before a forced recovery fences the child sources.
// They finish that proposal while the survivor c is down. The recovery is refused, or else its forced config gets no answer.
func (s *scenario) commitFencedSplit(isRefused bool) {
	s.waitForRegistration()
	s.putOn("a", "b", "c")
	stoppedNames, expectedCode := []string{"a", "b"}, wire.CodeUnavailable
	if isRefused {
		stoppedNames, expectedCode = append(stoppedNames, childSourceNames[2:]), wire.CodePreconditionFailed
	}
	s.network.rejectMessages(matchRequests(wire.MethodExchangeConfig), func(m *message) bool {
		return m.decodeRequest().(*wire.ExchangeConfigRequest).Config.WasForced()
	})
	_, commit := s.holdSplitCommit()
	replies := s.network.dropMessages(matchSender("a", "b", "c"), func(m *message) bool { return m.request.Method == wire.MethodConfigPaxos })
	commit.releaseMessages()
	s.waitForCondition("a and b have accepted the commit", func() bool {
		_, first := s.getReplica("a").GetAcceptedSuccessor()
		_, second := s.getReplica("b").GetAcceptedSuccessor()
		return first != nil && second != nil
	})
	s.crashMachines(stoppedNames...)
	_, err := s.forceRecoveryVia("e", "c", []string{"d", "e"})
	require.Equal(s.t, expectedCode, wire.GetCode(err), "%v", err)
	s.crashMachines("c")
	replies.stopCapturing()
	s.resumeMachines(stoppedNames...)
	s.waitForCondition("the split has committed", func() bool { return !s.getOwner(testKey).IsRoot() })
	time.Sleep(2 * observationTime)
}

func TestFencedChildIsReportedAsWaiting(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.commitFencedSplit(false)
		showChild := func() adminapi.Partition {
			shown, err := s.newAdminVia("e").ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
			require.NoError(s.t, err)
			require.Len(s.t, shown.Partitions, 2)
			return shown.Partitions[1]
		}
		child := showChild()
		require.Equal(s.t, adminapi.HealthWaiting, child.Health)
		require.Contains(s.t, child.Reason, "is fenced by a forced recovery (its survivor c ")
		s.startMachines("c")
		s.waitForCondition("the child is healthy", func() bool { return showChild().Health == adminapi.HealthOK })
	})
}

func TestFencedChildServesWithoutSurvivorOfRefusedRecovery(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.commitFencedSplit(true)
		written := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(time.Second, childSourceNames[2:]).writeObject(written))
		s.startMachines("c")
		s.healCluster()
		s.requireRead(written.content)
	})
}

// R14: the child's sources end their fences and take a write while the command's record is in transit.
func TestForcedRecoveryKeepsChildThatEndedItsFences(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.stopSplitBefore(routing.SplitCommitted)
		committed, err := s.getConfig().CommitSplit(routing.MoveRecord{})
		require.NoError(s.t, err)
		s.getMachine("a").wipeDisk()
		s.getMachine("b").wipeDisk()
		s.network.rejectMessages(matchReceiver("a", "b"))
		s.blockDirectoryFeed("c", "e")
		s.network.rejectMessages(matchReceiver("c", "e"), func(m *message) bool { return m.from != "e" }, matchRequests(wire.MethodExchangeConfig, wire.MethodProbe))
		s.network.rejectMessages(matchSender("c"), func(m *message) bool { return m.to != "e" && m.to != "d" })
		held := s.network.holdMessages(matchSender("e"), func(m *message) bool { return bytes.Contains(m.request.Header, []byte("split-override/")) })
		waitForCommand := startCall(func() error {
			_, err := s.forceRecoveryVia("e", "c", []string{"d", "e"})
			return err
		})
		s.waitForCapture(held)
		s.deliverToChildSources(committed)
		s.waitForCheck(func() error {
			child := committed.GetCarriedChild()
			return errors.Join(s.getMachine("i").checkVoter(child), s.getMachine("j").checkVoter(child))
		})
		written := s.newPut(testKey)
		require.NoError(s.t, s.newClientVia(time.Second, "j").writeObject(written))
		require.True(s.t, s.getReplica("c").GetConfig().IsSplitting())
		held.releaseMessages()
		require.NoError(s.t, waitForCommand())
		require.Equal(s.t, splitPoint, s.getConfig().Interval.End)
		s.healCluster()
		s.requireRead(written.content)
	})
}
