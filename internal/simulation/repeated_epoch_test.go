package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
)

// R13: the survivor's backup precedes another forced recovery, and all nodes that know of that one are down.
// The forced config repeats a version too, which the final check of runScenario would report.
func TestSecondSystemRecoveryFromOneBackupRestoresRevocation(t *testing.T) {
	holders := []string{"a", "b", "c", "d", "e", "i", "j"}
	var hasRevokedKey bool
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		revokedKey := s.createCopiedKey("h")
		restore := s.takeFileBackups("h")
		s.loseDirectoryWrites(func() {})
		s.forceSystemRecovery()
		time.Sleep(observationTime)
		require.NoError(s.t, s.newAdminVia("h").RevokeKey(s.t.Context(), revokedKey))
		s.crashMachines(s.names...)
		restore("h")
		s.getMachine("f").wipeDisk()
		s.getMachine("g").wipeDisk()
		s.startMachines("f", "g", "h")
		s.forceSystemRecovery()
		s.startMachines(holders...)
		time.Sleep(observationTime)
		s.requireRevokedOn(revokedKey, holders...)
		_, hasRevokedKey = s.getMachine("h").getNode().Directory.AccessKeys.Get(revokedKey)
	})
	knownbug.AllowFailure(t, "A forced recovery of `_system` can repeat an epoch", func(t require.TestingT) {
		require.False(t, hasRevokedKey, "node h has the revoked key after all nodes have returned")
	})
}
