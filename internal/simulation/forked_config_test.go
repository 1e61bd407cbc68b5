package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// runUndoneConfigScenario is runSplitScenario without the final check of the promises, which an undone config violates at once.
func runUndoneConfigScenario(t *testing.T, script func(*scenario)) {
	synctest.Test(t, func(t *testing.T) {
		var simulated *cluster
		defer func() { simulated.close() }()
		script(startSizedScenario(t, func(created *cluster) { simulated = created }, 10))
	})
}

// undoMovesWithMark has a and b acknowledge testKey and move the bucket to b, d and e. It then restores a with its mark, and leaves it down.
func (s *scenario) undoMovesWithMark() {
	host := s.getMachine("a")
	host.crashProcess()
	disk, mark := host.takeSnapshot(), host.mark.Clone()
	s.startMachines("a")
	s.waitForVoter("a")
	time.Sleep(observationTime) // The peers of a reconnect.
	s.putUnrecorded()
	s.moveSource("c", "d")
	s.moveSource("a", "e")
	time.Sleep(checkpointDelay)
	s.crashMachines("a")
	host.restoreDisk(disk)
	host.mark = mark
	host.hasRestoredMark.Store(true)
}

// a and c reach no witness of the restore, but they reach the system bucket, which has recorded the moves.
func TestDirectoryKeepsMovesThatRestoredMarkHasUndone(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("c")
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints), matchCrossing("a", "b"))
		s.undoMovesWithMark()
		s.isolateMachines("b", "d", "e")
		s.startMachines("a", "c")
		s.waitForCondition("a and c have installed the moves", func() bool {
			return formatSources(s.getReplica("a").GetConfig()) == "bde" && formatSources(s.getReplica("c").GetConfig()) == "bde"
		})
		s.healCluster()
		require.True(s.t, s.isTestKeyKept())
	})
}

// a and c are also a quorum of the system bucket. With i and j they reach no node that has seen the undone moves.
func TestConfigsForkedByRestoredMarkConverge(t *testing.T) {
	var undone, later *routing.Config
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		for index, name := range []string{"a", "b", "c"} {
			s.movePartitionSource(routing.SystemBucketID, systemNames[index], name)
		}
		s.healCluster()
		isolation := s.isolateMachines("c", "i", "j")
		s.undoMovesWithMark()
		s.isolateMachines("a", "c", "i", "j")
		isolation.stopCapturing()
		s.startMachines("a")
		for _, move := range []struct{ from, to, expected string }{{"b", "i", "aci"}, {"a", "j", "cij"}} {
			time.Sleep(observationTime) // The peers of a reconnect, and each source installs the config.
			_, err := s.startMove("c", s.partitionID, move.from, move.to, 0)
			require.NoError(s.t, err)
			s.waitForCondition("the move has committed", func() bool { return formatSources(s.getReplica("c").GetConfig()) == move.expected })
		}
		s.removeFaults()
		s.waitForSnapshotDetection()
		time.Sleep(stepTimeout)
		undone, later = s.getReplica("b").GetConfig(), s.getReplica("c").GetConfig()
	})
	knownbug.ExpectFailure(t, "A machine that is restored with its memory can fork a bucket", func(t require.TestingT) {
		require.True(t, undone.IsEqual(later), "b has config %v, and c has %v", undone, later)
	})
}
