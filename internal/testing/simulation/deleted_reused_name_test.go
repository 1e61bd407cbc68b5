package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// loseBucketAndDeleteSuccessor leaves a live bucket of disk format 1 at lostVersion, which only the stopped nodes a, b and c know.
// The bucket that has reused its name is deleted at version 12.
func (s *scenario) loseBucketAndDeleteSuccessor(lostVersion uint64) (lost *routing.Config, nameItem replica.Item) {
	require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
	s.waitForRegistration()
	s.loseDirectoryWrites(func() {
		s.crashMachines("d", "e")
		lost, _ = s.installLegacyBucket(legacyBucket{0, lostVersion, "lost"}, lostBucketID, "a", "b", "c")
	})
	s.crashMachines("a", "b", "c")
	s.startMachines("d", "e")
	time.Sleep(time.Second) // Orders the creation times.
	later, item := s.installLegacyBucket(legacyBucket{0, 10, ""}, laterBucketID, "d", "e", "h")
	deleted := later.ChangeStatus(routing.StatusSealed).ChangeStatus(routing.StatusDeleted)
	for _, name := range []string{"d", "e", "h"} {
		require.NoError(s.t, s.getMachine(name).getNode().Replicas.Install(deleted))
	}
	return lost, item
}

// checkUpgradeAndRestart upgrades a cluster whose forced system bucket has nameItem. It runs check before and after a restart.
func (s *scenario) checkUpgradeAndRestart(nameItem replica.Item, check func()) {
	s.forceLegacySystemRecovery()
	system := s.getMachine("h").getNode().Replicas.GetReplica(routing.SystemBucketID)
	s.waitForCheck(func() error { return system.Apply(system.GetConfig().Version, nameItem) })
	s.startMachines("a", "b", "c")
	check()
	s.crashMachines(s.names...)
	s.healCluster()
	check()
}

// The lost bucket is behind the deleted one, overtakes it during the renaming, or is ahead.
var lostVersions = []uint64{1, 9, 11, 20}

func TestBucketIsRenamedAfterDeletionOfBucketThatReusedItsName(t *testing.T) {
	for _, lostVersion := range lostVersions {
		t.Run(fmt.Sprint("version ", lostVersion), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				lost, item := s.loseBucketAndDeleteSuccessor(lostVersion)
				s.checkUpgradeAndRestart(item, func() {
					require.NoError(s.t, s.waitForObjectOnAllNodes(lost.DeriveRecoveredName(), "lost"))
					s.waitForEveryDirectory("no live bucket has the name", func(copied *directory.Directory) bool {
						return !slices.ContainsFunc(copied.ListConfigs(), func(config *routing.Config) bool { return config.Name == lostBucket })
					})
				})
				s.waitForCheck(func() error {
					_, err := s.createBucket("h", lostBucket, []string{"d", "e", "h"})
					return err
				})
			})
		})
	}
}

func TestThirdBucketWithOneNameKeepsIt(t *testing.T) {
	for _, lostVersion := range lostVersions {
		t.Run(fmt.Sprint("version ", lostVersion), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				lost, _ := s.loseBucketAndDeleteSuccessor(lostVersion)
				time.Sleep(time.Second)
				_, item := s.installLegacyBucket(legacyBucket{0, 13, "third"}, lostBucketID+1, "d", "e", "h")
				item.Entry.Version.CASCount++
				s.checkUpgradeAndRestart(item, func() {
					require.NoError(s.t, s.waitForObjectOnAllNodes(lost.DeriveRecoveredName(), "lost"))
					require.NoError(s.t, s.waitForObjectOnAllNodes(lostBucket, "third"))
				})
			})
		})
	}
}

// The survivor's record still holds the deleted predecessor, because the forced recovery has lost the creation.
func TestLostSuccessorOfDeletedBucketKeepsItsName(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, item := s.loseBucketAndDeleteSuccessor(1)
		time.Sleep(time.Second)
		s.installLegacyBucket(legacyBucket{0, 13, "successor"}, lostBucketID+1, "d", "e", "h")
		s.checkUpgradeAndRestart(item, func() { require.NoError(s.t, s.waitForObjectOnAllNodes(lostBucket, "successor")) })
	})
}
