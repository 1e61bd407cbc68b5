package simulation

import (
	"testing"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R12: a and c reach no witness of the restore, but they reach the system bucket, which has recorded the moves.
func TestDirectoryKeepsMovesThatRestoredMarkHasUndone(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
		var acknowledged *content
		s.undoWithMemory(func() {
			s.crashMachines("c")
			acknowledged = s.putOn("a", "b")
			s.moveSource("c", "d")
			s.moveSource("a", "e")
			time.Sleep(checkpointDelay)
		})
		s.isolateMachines("b", "d", "e")
		s.startMachines("a", "c")
		s.waitForCondition("a and c have installed the moves", func() bool {
			return formatSources(s.getReplica("a").GetConfig()) == "bde" && formatSources(s.getReplica("c").GetConfig()) == "bde"
		})
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

func TestNodeWithoutSharedBucketProvesRestoredMark(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints), matchCrossing("c"))
		acknowledged := s.undoAcknowledgedWrite(checkpointDelay)
		s.startMachines("a")
		s.waitForCondition("a is lost", func() bool { return s.getReplica("a").GetStanding().IsLost })
		s.requireReadRefused("a", "c")
		s.healCluster()
		s.requireRead(acknowledged)
	})
}

// No config names the incarnation of the reboot, because b and c are down.
func TestWitnessesProveRestoredMarkAfterReboot(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var acknowledged *content
		s.undoWithMemory(func() {
			s.crashMachines("c")
			acknowledged = s.putOn("a", "b")
			time.Sleep(checkpointDelay)
			s.crashMachines("b")
			s.getMachine("a").cutPower()
			s.startMachines("a")
			time.Sleep(checkpointDelay)
		})
		s.startMachines("a")
		s.waitForCondition("a is lost", func() bool { return s.getReplica("a").GetStanding().IsLost })
		s.healCluster()
		s.requireRead(acknowledged)
	})
}
