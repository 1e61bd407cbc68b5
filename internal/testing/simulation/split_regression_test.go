package simulation

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Each test here is the interleaving of a seed with splits that has failed. journal/measurements/fault-simulation.md describes the bugs.

// The forwarder admits the read under the parent's public config, and has it served under the child's private config of
// the same version number.
func TestForwarderRechecksPublicReadUnderChildWithEqualVersion(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		key := s.createKey("other", adminapi.RightRead)
		s.putOn("a", "b")
		require.NoError(t, s.setPublicRead(true))
		s.completeSplit(splitPoint, "dij")
		parent, forwarder := s.getConfig(), s.getMachine("l").getNode()
		s.waitForCondition("the forwarder knows the parent", func() bool { return forwarder.Directory.IsRecorded(parent) })
		s.blockDirectoryFeed("l")
		require.NoError(t, s.setPublicRead(false))
		require.Equal(t, parent.Version, s.getOwner(testKey).Version)
		require.Equal(t, wire.CodeDenied, s.callWithKey(key.AccessKey, "l", wire.MethodGet))
	})
}

// Bit rot destroys the log frame that has removed the child's keys. The replay restores them, and a later frame says that
// they are gone.
func TestParentRemovesChildKeysAgainAfterUntracedDamage(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		const movedKey = "moved to the child"
		s.writeOn(s.newPut(movedKey), "a", "b")
		s.completeSplit(splitPoint, "dij")
		s.waitForCheck(func() error { return s.checkTrimmed(s.getConfig()) })
		require.NoError(t, s.setPublicRead(true))
		s.waitForVoter("a")
		damaged := s.getMachine("a")
		damaged.hasBitRot.Store(true)
		damaged.crashProcess()
		segments := listFiles(damaged.getFilesystem(), dataDirectory+"/log")
		_, err := flipBit(damaged.getFilesystem(), segments[len(segments)-1], func(content []byte) int { return bytes.LastIndex(content, []byte(movedKey)) })
		require.NoError(t, err)
		s.healCluster()
	})
}
