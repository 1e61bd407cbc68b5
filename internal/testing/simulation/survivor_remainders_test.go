package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// c has missed a write, and is the only intact copy.
func TestForcedRecoveryKeepsWritesOfRestoredCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("c")
		s.putUnrecorded()
		s.waitForCondition("b has the key", func() bool { return s.isLiveOn("b", testKey) })
		backup := s.getMachine("b").takeSnapshot()
		require.NoError(s.t, s.getReplica("b").Apply(s.getConfig().Version, replica.Item{Entry: &object.Entry{Key: "later", Version: object.Version{CASCount: 1}}})) // The mark passes the backup.
		s.crashMachines("a", "b")
		s.getMachine("b").restoreDisk(backup)
		s.network.rejectMessages(matchOrdinaryFeeds(), matchBucket(s.partitionID))
		s.startMachines("b", "c")
		time.Sleep(2 * observationTime)
		require.True(s.t, s.getReplica("b").GetStanding().IsLost)
		require.False(s.t, s.isLiveOn("c", testKey))
		reply, err := s.runForceRecoverCommand("")
		require.NoError(s.t, err)
		require.Equal(s.t, routing.NodeID("c"), reply.Survivor)
		s.network.removeFaults()
		require.True(s.t, s.isTestKeyKept())
	})
}

// c has missed a write, which only a keeps after its move to d.
func TestForcedRecoveryKeepsWritesOfRemovedCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
		s := startScenario(t, func(c *cluster) {
			c.timing.DiscardGrace = time.Hour
			setCluster(c)
		})
		s.waitForRegistration()
		s.crashMachines("c")
		s.putUnrecorded()
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		time.Sleep(observationTime)
		s.crashMachines("b", "d")
		s.startMachines("c")
		time.Sleep(2 * observationTime)
		require.False(s.t, s.isLiveOn("c", testKey))
		reply, err := s.runForceRecoverCommand("")
		require.NoError(s.t, err)
		require.Contains(s.t, reply.Warning, "first copies what it lacks from [a]")
		require.True(s.t, s.isTestKeyKept())
	})
}

// matchOrdinaryFeeds selects the requests for a feed that do not come from the survivor of a forced recovery.
func matchOrdinaryFeeds() filter {
	return matchAll(matchRequests(wire.MethodFeed), func(m *message) bool { return !m.decodeRequest().(*wire.FeedRequest).IsForSurvivor })
}
