package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/routing"
)

// Both buckets are of disk format 1. The later one is deleted, at version 12, before the nodes of the lost one return.
func TestBucketIsRenamedAfterDeletionOfBucketThatReusedItsName(t *testing.T) {
	for _, lostVersion := range []uint64{1, 20} {
		t.Run(fmt.Sprint("version ", lostVersion), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
				s.waitForRegistration()
				var lost *routing.Config
				s.loseDirectoryWrites(func() {
					s.crashMachines("d", "e")
					lost, _ = s.installLegacyBucket(legacyBucket{0, lostVersion, "lost"}, lostBucketID, "a", "b", "c")
				})
				s.crashMachines("a", "b", "c")
				s.startMachines("d", "e")
				time.Sleep(time.Second) // Orders the creation times.
				s.installLegacyBucket(legacyBucket{0, 10, ""}, laterBucketID, "d", "e", "h")
				s.forceLegacySystemRecovery()
				s.waitForCheck(func() error {
					return s.getMachine("h").getNode().Reconfigurer.DeleteBucket(s.t.Context(), laterBucketID)
				})
				s.startMachines("a", "b", "c")
				for range 2 {
					require.NoError(s.t, s.waitForObjectOnAllNodes(lost.DeriveRecoveredName(), "lost"))
					s.waitForEveryDirectory("the name is free", func(copied *directory.Directory) bool {
						named := copied.GetConfigByName(lostBucket)
						return named != nil && named.Status == routing.StatusDeleted
					})
					s.crashMachines(s.names...)
					s.healCluster()
				}
			})
		})
	}
}
