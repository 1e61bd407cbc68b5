package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSecondSystemRecoveryFromOneBackupKeepsRevocation(t *testing.T) {
	repeatSystemRecovery(t, 0)
}

func TestSecondSystemRecoveryWithEarlierClockKeepsRevocation(t *testing.T) {
	repeatSystemRecovery(t, -time.Hour)
}

// R19: a second recovery from the same backup needs the other nodes, whatever the survivor's clockOffset. Once those
// run, the nodes with the former cluster ID exit instead.
func repeatSystemRecovery(t *testing.T, clockOffset time.Duration) {
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		revokedKey := s.createCopiedKey("h")
		restore := s.takeFileBackups("h")
		s.loseDirectoryWrites(func() {})
		s.waitForCheck(func() error { return s.runSystemRecoveryCommand("h") })
		s.waitForOneCluster(s.names...)
		time.Sleep(observationTime)
		require.NoError(s.t, s.newAdminVia("h").RevokeKey(s.t.Context(), revokedKey))
		s.getMachine("h").clockOffset.Store(int64(clockOffset))
		s.restartFromSystemBackup(restore)
		require.ErrorContains(s.t, s.runSystemRecoveryCommand("h"), "do not answer")
		for _, name := range systemNames {
			s.getMachine(name).isDestroyed.Store(true) // The simulation does not restart it after its exit.
		}
		s.removeFaults()
		for _, name := range systemNames {
			s.waitForCondition(name+" has exited", func() bool { return s.getMachine(name).getNode() == nil })
		}
		for _, name := range systemNames {
			s.getMachine(name).wipeDisk()
		}
		s.startMachines(systemNames...)
		s.waitForOneCluster(s.names...)
		time.Sleep(observationTime) // The empty nodes copy the directory.
		s.requireRevokedOn(revokedKey, s.names...)
	})
}
