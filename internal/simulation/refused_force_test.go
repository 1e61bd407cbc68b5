package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/wire"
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
		s.startMachines("a", "b", stoppedName)
		s.requireSplitAborted("forced recovery")
		s.waitForCondition("the fenced source is discarded", func() bool { return !s.getMachine(fencedName).hasData(childID) })
		backfill.stopCapturing()
		s.completeSplit(splitPoint, childSourceNames)
		s.requireRead(expected)
	})
}

// commitFencedSplit has a and b accept the commit of a split before a refused forced recovery fences two child sources.
// They finish that proposal while the survivor c is down.
func (s *scenario) commitFencedSplit() {
	s.waitForRegistration()
	s.putOn("a", "b", "c")
	stoppedName := childSourceNames[2:]
	_, commit := s.holdSplitCommit()
	replies := s.network.dropMessages(matchSender("a", "b", "c"), func(m *message) bool { return m.request.Method == wire.MethodConfigPaxos })
	commit.releaseMessages()
	s.waitForCondition("a and b have accepted the commit", func() bool {
		_, first := s.getReplica("a").GetAcceptedSuccessor()
		_, second := s.getReplica("b").GetAcceptedSuccessor()
		return first != nil && second != nil
	})
	s.crashMachines("a", "b", stoppedName)
	_, err := s.forceRecoveryVia("e", "c", []string{"d", "e"})
	require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
	s.crashMachines("c")
	replies.stopCapturing()
	s.startMachines("a", "b", stoppedName)
	s.waitForCondition("the split has committed", func() bool { return !s.getOwner(testKey).IsRoot() })
	time.Sleep(2 * observationTime)
}

func TestFencedChildIsReportedAsWaiting(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.commitFencedSplit()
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
	var err error
	runSplitScenario(t, func(s *scenario) {
		s.commitFencedSplit()
		putObject := func() error { return s.newClientVia(time.Second, childSourceNames[2:]).writeObject(s.newPut(testKey)) }
		err = putObject()
		s.startMachines("c")
		s.waitForCheck(putObject)
	})
	knownbug.ExpectFailure(t, "A split that commits during a forced recovery waits for the survivor", func(t require.TestingT) { require.NoError(t, err) })
}
