package simulation

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/routing"
)

// forceSystemRecoveryFromBackup restores h, wipes f and g, and forces the system bucket while all other nodes are down. It then starts those.
func (s *scenario) forceSystemRecoveryFromBackup(restore func(names ...string)) {
	s.crashMachines(s.names...)
	restore("h")
	s.getMachine("f").wipeDisk()
	s.getMachine("g").wipeDisk()
	s.startMachines(systemNames...)
	s.forceSystemRecovery()
	s.startMachines(slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return slices.Contains(systemNames, name) })...)
	time.Sleep(observationTime)
}

// R13: the survivor's backup follows a forced recovery of disk format 2, and precedes the epoch that the upgrade raises for it.
func TestSystemRecoveryFromBackupSkipsEpochOfUpgrade(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
		s.waitForRegistration()
		validKey, revokedKey := s.createCopiedKey("h"), s.createCopiedKey("h")
		legacy := s.getMachine("h").getNode().Directory.GetSystemConfig().CreateSuccessor()
		legacy.Version += 1_000_000
		require.True(s.t, legacy.LacksForcedEpoch())
		isolation := s.network.rejectMessages(matchSender(systemNames...), matchReceiver(systemNames...))
		for _, name := range systemNames {
			require.NoError(s.t, s.getMachine(name).getNode().Replicas.Install(legacy))
		}
		restore := s.takeFileBackups("h")
		isolation.releaseMessages()
		time.Sleep(observationTime)
		require.NoError(s.t, s.newAdminVia("h").RevokeKey(s.t.Context(), revokedKey))
		s.forceSystemRecoveryFromBackup(restore)
		s.requireRevokedOn(revokedKey, s.names...)
		for _, name := range s.names {
			require.NoError(s.t, errors.Join(s.lookUpKey(name, validKey)), "node %s", name)
		}
	})
}

// R13: the survivor's backup precedes another forced recovery, and all nodes that know of that one are down.
// The forced config repeats a version too, which the final check of runScenario would report.
func TestSecondSystemRecoveryFromOneBackupRestoresRevocation(t *testing.T) {
	var hasRevokedKey bool
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		revokedKey := s.createCopiedKey("h")
		restore := s.takeFileBackups("h")
		s.loseDirectoryWrites(func() {})
		s.forceSystemRecovery()
		time.Sleep(observationTime)
		require.NoError(s.t, s.newAdminVia("h").RevokeKey(s.t.Context(), revokedKey))
		s.forceSystemRecoveryFromBackup(restore)
		s.requireRevokedOn(revokedKey, "a", "b", "c", "d", "e", "i", "j")
		_, hasRevokedKey = s.getMachine("h").getNode().Directory.AccessKeys.Get(revokedKey)
	})
	knownbug.AllowFailure(t, "A forced recovery of `_system` can repeat an epoch", func(t require.TestingT) {
		require.False(t, hasRevokedKey, "node h has the revoked key after all nodes have returned")
	})
}
