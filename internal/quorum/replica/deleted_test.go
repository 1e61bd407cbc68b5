package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var threeDestinations = []routing.Destination{{NodeID: "a", Address: "a:1", Incarnation: 1}, {NodeID: "b", Address: "b:1", Incarnation: 1}, {NodeID: "c", Address: "c:1", Incarnation: 1}}

// openTestStore returns a function that loads a new Registry of node a from one store.
func openTestStore(t *testing.T) (openRegistry func() *Registry) {
	store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/data", NodeID: "a", IsSimulation: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return func() *Registry {
		registry, err := Open("a", store, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return registry
	}
}

func TestPackedReplicaKeepsItsFence(t *testing.T) {
	openRegistry := openTestStore(t)
	first, err := routing.NewConfig(7, "clips", 1, threeDestinations, 1)
	require.NoError(t, err)
	deleted := first.CreateSuccessor()
	deleted.Status, deleted.Sources = routing.StatusDeleted, nil
	registry := openRegistry()
	require.NoError(t, registry.Install(first, deleted))
	released := registry.GetReplica(7)
	packedIDs, err := registry.PackDeletedReplicas()
	require.NoError(t, err)
	require.Empty(t, packedIDs, "the source has not been discarded")
	require.NoError(t, released.Discard(deleted.Version))
	packedIDs, err = registry.PackDeletedReplicas()
	require.NoError(t, err)
	require.Equal(t, []routing.PartitionID{7}, packedIDs)

	for _, opened := range []*Registry{registry, openRegistry()} {
		require.NoError(t, opened.Install(first))
		require.Empty(t, opened.ListReplicas())
		err := opened.GetReplica(7).Apply(first.Version, Item{Entry: &object.Entry{Key: "clip", Version: object.Version{Timestamp: 1}}})
		require.Equal(t, wire.CodeRedirect, wire.GetCode(err))
		require.True(t, deleted.IsEqual(opened.GetReplica(7).GetConfig()))
	}

	forced, err := routing.NewConfig(7, "clips", 1_000_000, threeDestinations, 1)
	require.NoError(t, err)
	require.NoError(t, registry.Install(forced))
	require.NoError(t, released.Discard(deleted.Version))
	for _, opened := range []*Registry{registry, openRegistry()} {
		require.True(t, forced.IsEqual(opened.GetReplica(7).GetConfig()), "a late discard has undone a later config")
	}
}
