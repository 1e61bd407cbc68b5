package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

func TestSyncedWriteReplacesRowOfEarlierEpoch(t *testing.T) {
	expected := object.Version{CASCount: 1} // 2fac5f8 gave this version to a conditional write of an absent key.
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
		require.ErrorContains(s.t, err, "the copy on c predates a forced recovery, and would undo later writes that [f] hold")
		reply, err := s.runForceRecoverCommand("")
		require.NoError(s.t, err)
		require.Contains(s.t, reply.Warning, "The copies on [c] predate a forced recovery")
		s.healCluster()
		found, err := s.getMachine("e").getNode().Dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
		require.NoError(s.t, err)
		require.Equal(s.t, expected, found.Entry.Version)
	})
}
