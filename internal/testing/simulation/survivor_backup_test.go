package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// restoreSurvivorAfter rebuilds the bucket from an empty c, runs script, and then restores c's backup from before the loss.
func (s *scenario) restoreSurvivorAfter(script func()) {
	backup := s.getMachine("c").takeSnapshot()
	s.crashMachines("a", "b", "c")
	for _, name := range []string{"a", "b", "c"} {
		s.getMachine(name).wipeDisk()
	}
	s.startMachines("a", "b", "c")
	time.Sleep(observationTime)
	require.NoError(s.t, s.forceRecovery("c", "d", "e"))
	s.healCluster()
	script()
	s.getMachine("c").restoreDisk(backup)
}

// storeEmptyObject bypasses the history, which does not know of lost writes.
func (s *scenario) storeEmptyObject(key string, version object.Version) {
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, replica.Item{Entry: &object.Entry{Key: key, Version: version}}))
	}
}

func TestBackupOfSurvivorDoesNotUndoWriteOfLaterEpoch(t *testing.T) {
	for name, version := range map[string]object.Version{"timestamped": {Timestamp: math.MaxInt64}, "upgraded": object.GetUpgradeBase(0, 0).GetSuccessor()} {
		t.Run(name, func(t *testing.T) {
			runLegacyScenario(t, func(s *scenario) {
				var later *content
				s.storeEmptyObject(testKey, version)
				s.restoreSurvivorAfter(func() {
					later = s.putOn("c", "d", "e")
					stored, err := s.getReplica("c").GetEntry(s.getConfig().Version, testKey)
					require.NoError(s.t, err)
					require.True(s.t, version.IsBelow(stored.Version))
				})
				s.healCluster()
				s.requireRead(later, "c")
			})
		})
	}
}

func TestBackupOfSurvivorDoesNotReviveLostObject(t *testing.T) {
	for name, isRebooted := range map[string]bool{"beside voters": false, "beside a rebooted source": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				var kept *content
				s.storeEmptyObject(testKey, object.Version{CASCount: 1})
				s.restoreSurvivorAfter(func() {
					s.requireRead(nil)
					if kept = s.writeOn(s.newPut("kept"), "c", "d"); isRebooted {
						s.getMachine("d").cutPower()
					}
				})
				s.startMachines("c")
				s.waitForCondition("c knows the epoch", func() bool { return s.getReplica("c").GetConfig().WasForced() })
				s.crashMachines("c")
				s.healCluster()
				s.requireRead(nil, "c")
				s.requireHolder("c", kept)
				s.waitForCondition("the backup's rows are discarded", func() bool { return len(s.getReplica("c").ListReplacedSources()) == 0 })
			})
		})
	}
}

func TestBackupOfSurvivorServesSecondForcedRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.storeEmptyObject("saved", object.Version{CASCount: 1})
		s.restoreSurvivorAfter(func() {
			s.crashMachines("c", "d", "e")
			s.getMachine("d").wipeDisk()
			s.getMachine("e").wipeDisk()
		})
		s.startMachines("c", "d", "e")
		time.Sleep(observationTime)
		require.NoError(s.t, s.forceRecovery("c", "a", "b"))
		s.healCluster()
		_, err := s.newClientVia(time.Second, "a").dispatcher.Get(s.t.Context(), mainBucket, "saved", dispatch.GetOptions{})
		require.NoError(s.t, err)
	})
}
