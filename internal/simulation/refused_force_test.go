package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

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
