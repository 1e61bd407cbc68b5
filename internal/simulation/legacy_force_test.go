package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/routing"
)

func TestDirectoryIsRestoredAfterForcedRecoveryOfEarlierRelease(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
		s.waitForRegistration()
		s.loseDirectoryWrites(func() {
			_, err := s.createBucket("a", lostBucket, []string{"a", "b", "c"})
			require.NoError(s.t, err)
		})
		s.startMachines("h")
		time.Sleep(time.Second)
		survivor := s.getMachine("h")
		forced, err := survivor.getNode().Directory.GetSystemConfig().ForceRebuild(survivor.getDestination(), s.listDestinations([]string{"d", "e"}), time.Now().UnixNano())
		require.NoError(s.t, err)
		forced.Epoch = 0
		require.NoError(s.t, survivor.getNode().Replicas.Install(forced))
		s.healCluster()
		s.waitForEveryDirectory("the name is restored", func(copied *directory.Directory) bool { return copied.GetConfigByName(lostBucket) != nil })
	})
}
