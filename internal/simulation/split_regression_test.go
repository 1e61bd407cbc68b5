package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/wire"
)

// Each test here is the interleaving of a seed with splits that has failed. journal/fault-simulation.md describes the bugs.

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
