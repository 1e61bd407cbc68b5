package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Both buckets are of disk format 1. The later one is deleted, at version 12, before the nodes of the lost one return.
func TestBucketIsRenamedAfterDeletionOfBucketThatReusedItsName(t *testing.T) {
	var readErr error
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.clearEpoch(routing.SystemBucketID))
		s.waitForRegistration()
		var lost *routing.Config
		s.loseDirectoryWrites(func() {
			s.crashMachines("d", "e")
			lost, _ = s.installLegacyBucket(legacyBucket{0, 1, "lost"}, lostBucketID, "a", "b", "c")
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
		readErr = s.waitForObjectOnAllNodes(lost.DeriveRecoveredName(), "lost")
	})
	require.NoError(t, readErr)
}
