package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// R10: a becomes the destination of a move while the directory has not recorded its removal.
func TestMoveBackKeepsRemovedCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written, removedID := s.putOn("a", "b"), s.getReplica("a").GetSourceID()
		hasRemovedCopy := func() bool {
			stored, err := s.getMachine("a").getNode().Store.GetEntry(removedID, testKey)
			require.NoError(t, err)
			return stored.MD5 == written.md5
		}
		s.blockDirectoryWrites()
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		s.beginMove("d", "a")
		s.waitForSources("bca")
		time.Sleep(observationTime)
		s.crashMachines("a")
		s.startMachines("a")
		require.True(t, hasRemovedCopy())
		s.healCluster()
		require.False(t, hasRemovedCopy())
		s.requireHolder("a", written)
	})
}
