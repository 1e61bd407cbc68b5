package simulation

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
)

// restartStore opens and closes the stopped node's store count times, and returns the length of its lineage. Each incarnation
// adds a row to the feed, as the recovery of another bucket would.
func (s *scenario) restartStore(name string, count int) (lineageLength int) {
	host, logger := s.getMachine(name), slog.New(slog.DiscardHandler)
	for index := range count {
		store, err := storage.Open(storage.Options{FS: &disk{host.filesystem, &host.diskFaults, host.random, nil}, Directory: dataDirectory,
			NodeID: host.getNodeID(), Mark: host.mark, IsSimulation: true, Logger: logger})
		require.NoError(s.t, err)
		registry, err := replica.Open(host.getNodeID(), store, logger)
		require.NoError(s.t, err)
		local := registry.GetReplica(s.partitionID)
		deleted := &object.Entry{Key: "filler", Version: object.Version{Timestamp: uint64(time.Now().UnixNano()) + uint64(index)}, IsTombstone: true}
		require.NoError(s.t, local.Apply(local.GetConfig().Version, replica.Item{Entry: deleted}))
		lineageLength = len(store.GetIdentity().Lineage)
		require.NoError(s.t, store.Close())
		s.setUpWriteCount.Add(1)
	}
	return lineageLength
}

// R11: a cannot recover while b is stopped. Only these two hold the write, so a must not come to count as lost.
func TestWaitingSourceOutlastsMoreRestartsThanLineageLength(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		s.crashMachines("a", "b")
		s.restartStore("a", storage.MaxLineageLength+2)
		s.startMachines("a")
		require.False(t, s.getReplica("a").GetStanding().IsLost)
		require.NoError(t, s.confirmDisk("a"))
		s.waitForVoter("a")
		s.requireRead(written)
		s.healCluster()
		s.crashMachines("a")
		require.Equal(t, storage.MaxLineageLength, s.restartStore("a", 2), "the lineage shrinks once the source has recovered")
	})
}
