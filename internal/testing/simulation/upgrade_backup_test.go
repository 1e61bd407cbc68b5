package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// c loses its disk before the upgrade, and before any other source has seen its write. Its backup returns between the token and the write.
func TestBackupFromBeforeUpgradeRefillsFromEmpty(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.stopWithInterruptedWrite(s.newPut(testKey))
		backup := s.getMachine("c").takeSnapshot()
		s.getMachine("c").wipeDisk()
		s.healCluster()
		require.NoError(s.t, s.clearEpoch(s.partitionID))
		entry, writer := &object.Entry{Key: testKey}, s.newClientVia(time.Second).dispatcher
		token, err := writer.CreateToken(s.t.Context(), mainBucket, entry, createOptions)
		require.NoError(s.t, err)
		sourceID := s.getReplica("c").GetSourceID()
		s.network.dropMessages(matchProposal(func(proposed *routing.Config) bool {
			return proposed.PartitionID == s.partitionID && proposed.FindSource("c").ID != sourceID
		}))
		s.getMachine("c").restoreDisk(backup)
		s.crashMachines("a", "b")
		s.startMachines("a", "b", "c") // The recovery of a and b tries to sync from c, which still has its rows.
		time.Sleep(observationTime)
		s.healCluster()
		s.requireRead(nil, "c")
		_, err = writer.WriteWithToken(s.t.Context(), mainBucket, token, entry, nil)
		require.NoError(s.t, err)
		s.putOn("a", "b", "c") // The history does not know the empty object.
	})
}

func TestBackupFromAfterUpgradeKeepsItsRows(t *testing.T) {
	runLegacyScenario(t, func(s *scenario) {
		backup, sourceID := s.getMachine("c").takeSnapshot(), s.getReplica("c").GetSourceID()
		s.putOn("a", "b", "c")
		s.getMachine("c").restoreDisk(backup)
		s.healCluster()
		require.Equal(s.t, sourceID, s.getReplica("c").GetSourceID())
	})
}
