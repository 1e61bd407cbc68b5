package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// a has lost its disk, and has learned the newest config, which does not name its new incarnation yet.
func TestRecoveringNodeGivesStaleClientItsConfig(t *testing.T) {
	runScenario(t, func(s *scenario) {
		accessKey, stale := s.createKey(mainBucket, adminapi.RightRead).AccessKey, s.getConfig()
		newest, err := s.proposeLabel("e", "newest")
		require.NoError(s.t, err)
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchBucket(s.partitionID))
		s.getMachine("a").wipeDisk()
		s.startMachines("a")
		s.waitForCondition("a has the newest config", func() bool {
			return s.getReplica("a") != nil && s.getReplica("a").GetConfig().Version == newest.Version
		})
		err = s.readWithKey(accessKey, "a", stale)
		require.Equal(s.t, wire.CodeRedirect, wire.GetCode(err), "%v", err)
		require.Equal(s.t, newest.Version, wire.GetStatus(err).Config.GetVersion(), "%v", err)
		require.Equal(s.t, wire.CodeUnknownBucket, wire.GetCode(s.readWithKey(accessKey, "a", newest)))
		err = s.readWithKey(s.createKey("other", adminapi.RightRead).AccessKey, "a", stale)
		require.Equal(s.t, wire.CodeDenied, wire.GetCode(err), "%v", err)
		require.Nil(s.t, wire.GetStatus(err).Config)
	})
}
