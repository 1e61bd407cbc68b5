package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// blockConfigRecordsAfterSwitch lets the directory record the pending config of the next move, and no later config.
func (s *scenario) blockConfigRecordsAfterSwitch() {
	pendingVersion := s.getConfig().Version + 1
	s.network.rejectMessages(matchRequests(wire.MethodReplicate), func(m *message) bool {
		entry := m.decodeRequest().(*wire.ReplicateRequest).Entry
		return entry.Key == routing.ConfigKeyPrefix+s.partitionID.String() && entry.Version.Timestamp > pendingVersion
	})
}

// R10: a becomes the destination of a move while the directory has not recorded its removal.
func TestMoveBackKeepsRemovedCopy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written, removedID := s.putOn("a", "b"), s.getReplica("a").GetSourceID()
		hasRemovedCopy := func() bool {
			stored, err := s.getMachine("a").getNode().Store.GetEntry(removedID, testKey)
			require.NoError(t, err)
			return stored.MD5 == written.md5
		}
		s.blockConfigRecordsAfterSwitch()
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		s.beginMove("d", "a")
		s.waitForCondition("a has filled its new source", func() bool {
			return s.getReplica("a").GetSourceID() != removedID && s.getReplica("a").GetSummary().ObjectCount == 1
		})
		time.Sleep(observationTime)
		s.crashMachines("a")
		s.startMachines("a")
		require.True(t, hasRemovedCopy())
		s.requireHolder("a", written)
		require.Equal(t, routing.StatePending, s.getConfig().FindSource("a").State) // Its switch would record the removal.
		s.healCluster()
		s.waitForSources("bca")
		require.False(t, hasRemovedCopy())
		s.requireHolder("a", written)
	})
}
