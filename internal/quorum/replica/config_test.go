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

func TestReadDuringTheReplacementOfASourceNeverReportsAbsence(t *testing.T) {
	store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/data", NodeID: "a", IsSimulation: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	registry, err := Open("a", store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	replica := registry.getOrCreateReplica(1)
	// afterPublication runs between the change of the index and that of the installed config.
	installSource := func(version uint64, afterPublication func()) {
		require.NoError(t, store.Update(func(transaction *storage.Transaction) error {
			transaction.OnCommit(afterPublication)
			replica.installConfig(transaction, &routing.Config{PartitionID: 1, Version: version,
				Sources: []routing.Source{{ID: routing.SourceID(version), NodeID: "a", State: routing.StateActive}}})
			return nil
		}))
	}
	installSource(1, func() {})
	require.NoError(t, replica.Apply(1, Item{Entry: &object.Entry{Key: "clip", Version: object.Version{Timestamp: 1}}}))
	_, err = replica.GetEntry(1, "clip")
	require.NoError(t, err)
	installSource(5, func() { _, err = replica.GetEntry(1, "clip") })
	require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
}
