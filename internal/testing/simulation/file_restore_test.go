package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// No peer sees the feeds of a and b after their backups, and their processes crash without having restarted since.
func TestTwoRestoredDirectoriesWithoutWitnessBlockBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		time.Sleep(2 * time.Second)
		isolation := s.network.dropMessages(matchRequests(wire.MethodAnnounce, wire.MethodFeed, wire.MethodExchangeCheckpoints))
		for _, name := range []string{"a", "b"} {
			host := s.getMachine(name)
			backup := host.takeSnapshot()
			deleted := &object.Entry{Key: testKey, Version: object.Version{Timestamp: math.MaxInt64}, IsTombstone: true}
			require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, replica.Item{Entry: deleted}))
			time.Sleep(2 * time.Second)
			host.restoreFiles(backup)
			host.cutPower()
		}
		isolation.releaseMessages()
		for range 2 { // The second start finds a stamp of its own.
			s.getMachine("a").cutPower()
			s.startMachines("a", "b")
			time.Sleep(observationTime)
			require.True(s.t, s.getReplica("a").IsConfirmable())
			s.requireReadRefused()
		}
	})
}

func TestOneCopiedDirectoryRecoversByItself(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).copyFiles()
			s.startMachines(name)
			s.waitForVoter(name)
			require.False(s.t, s.getReplica(name).GetStanding().IsLost)
		}
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).cutPower()
		}
		s.healCluster()
		s.requireRead(written)
	})
}

func TestCopiedSourcesWaitForConfirmation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("b", "c")
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).copyFiles()
		}
		s.startMachines("a", "b", "c")
		for _, name := range []string{"a", "b"} {
			time.Sleep(observationTime)
			s.requireReadRefused()
			require.NoError(s.t, s.getMachine(name).getNode().Replicas.ConfirmDisk())
		}
		s.waitForVoter("c")
		s.requireRead(written)
	})
}

// The backups are newer than the last periodic renewal of the stamps, and the restore skips unchanged files.
func TestRestoreInPlaceAfterCleanStopCountsAsCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		time.Sleep(2 * time.Second)
		s.network.dropMessages(matchRequests(wire.MethodFeed, wire.MethodExchangeCheckpoints))
		for _, name := range []string{"a", "b"} {
			host := s.getMachine(name)
			backup := host.takeSnapshot()
			require.NoError(s.t, host.getNode().Close())
			host.restoreFiles(backup)
			host.cutPower()
		}
		s.startMachines("a", "b")
		time.Sleep(observationTime)
		require.True(s.t, s.getReplica("a").IsConfirmable())
		s.requireReadRefused()
	})
}

// A backup of disk format 3 records no birth time. But each node has taken an incarnation at the upgrade, which the backup lacks.
func TestTwoBackupsFromBeforeUpgradeCountAsLost(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		time.Sleep(2 * time.Second)
		s.network.dropMessages(matchRequests(wire.MethodExchangeCheckpoints))
		for _, name := range []string{"a", "b"} {
			require.NoError(s.t, s.getMachine(name).getNode().Store.Update(func(transaction *storage.Transaction) error {
				transaction.DeleteRecord("directory-birth")
				return nil
			}))
		}
		restore := s.takeFileBackups("a", "b")
		s.crashMachines("a", "b", "c")
		s.startMachines("a", "b", "c")
		for _, name := range []string{"a", "b", "c"} {
			s.waitForVoter(name)
		}
		s.putOn("a", "b")
		restore("a", "b")
		s.startMachines("a", "b")
		time.Sleep(observationTime)
		for _, name := range []string{"a", "b"} {
			require.True(s.t, s.getReplica(name).GetStanding().IsLost)
			require.False(s.t, s.getReplica(name).IsConfirmable())
		}
		s.requireReadRefused()
	})
}
