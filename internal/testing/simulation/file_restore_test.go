package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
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
