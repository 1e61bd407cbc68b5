package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

func TestSyncedWriteReplacesRowOfEarlierEpoch(t *testing.T) {
	expected := object.Version{CASCount: 1} // 2fac5f8 gave this version to a conditional write of an absent key.
	var actual object.Version
	runLegacyScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.storeEmptyObject(testKey, object.Version{Timestamp: 1})
		s.restoreSurvivorAfter(func() {
			for _, name := range []string{"c", "d", "e"} {
				require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, replica.Item{Entry: &object.Entry{Key: testKey, Version: expected}}))
			}
			_, err := s.startMove("e", s.partitionID, "c", "f", time.Hour)
			require.NoError(s.t, err)
			s.waitForCondition("f has copied the key", func() bool { return s.getReplica("f") != nil && s.isLiveOn("f", testKey) })
			s.crashMachines("c", "d", "e")
			s.getMachine("e").wipeDisk()
		})
		s.startMachines("c", "e")
		time.Sleep(2 * observationTime)
		_, err := s.runForceRecoverCommand("c")
		require.ErrorContains(t, err, "is from before a forced recovery")
		s.getMachine("c").wipeDisk()
		s.startMachines("c")
		s.waitForCheck(func() error {
			_, err := s.runForceRecoverCommand("c")
			return err
		})
		stored, err := s.getMachine("c").getNode().Store.GetEntry(s.getReplica("c").GetSourceID(), testKey)
		require.NoError(s.t, err)
		actual = stored.Version
	})
	require.Equal(t, expected, actual)
}
