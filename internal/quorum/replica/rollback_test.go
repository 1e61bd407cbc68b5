package replica

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

func buildSingleSourceConfig(version uint64) *routing.Config {
	return &routing.Config{PartitionID: 1, Version: version,
		Sources: []routing.Source{{ID: routing.SourceID(version), NodeID: "a", State: routing.StateActive}}}
}

// openTestReplica returns the replica of bucket 1 on node "a", with config version 1 installed.
func openTestReplica(t *testing.T, filesystem vfs.FS) *Replica {
	store, err := storage.Open(storage.Options{FS: filesystem, Directory: "/data", NodeID: "a", IsSimulation: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	registry, err := Open("a", store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	replica := registry.getOrCreateReplica(1)
	require.NoError(t, store.Update(func(transaction *storage.Transaction) error {
		replica.installConfig(transaction, buildSingleSourceConfig(1))
		return nil
	}))
	return replica
}

func TestAbortedTransactionLeavesMemoryUnchanged(t *testing.T) {
	base := object.Version{Timestamp: 1}
	buildItem := func(key string, timestamp uint64) Item {
		return Item{Entry: &object.Entry{Key: key, Version: object.Version{Timestamp: timestamp}}}
	}
	for name, change := range map[string]func(*Replica, *storage.Transaction) error{
		"open an instance": func(r *Replica, transaction *storage.Transaction) error {
			return r.applyItem(transaction, 1, buildItem(object.FormatInstanceKey("other", base), 1))
		},
		"drop an instance": func(r *Replica, transaction *storage.Transaction) error {
			return r.applyItem(transaction, 1, buildItem("clip", 2))
		},
		"replace the source": func(r *Replica, transaction *storage.Transaction) error {
			r.installConfig(transaction, buildSingleSourceConfig(2))
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			replica := openTestReplica(t, vfs.NewMem())
			require.NoError(t, replica.Apply(1, buildItem(object.FormatInstanceKey("clip", base), 1)))
			errAborted := errors.New("transaction aborted by the test")
			require.ErrorIs(t, replica.registry.store.Update(func(transaction *storage.Transaction) error {
				require.NoError(t, change(replica, transaction))
				return errAborted
			}), errAborted)
			require.NoError(t, replica.registry.store.Update(func(transaction *storage.Transaction) error {
				require.Empty(t, transaction.GetAccepted(1, "other"))
				require.NotNil(t, storage.FindAccepted(transaction.GetAccepted(1, "clip"), base))
				return nil
			}))
			require.Len(t, replica.registry.store.ListAccepted(1), 1)
			require.Same(t, replica.durable.Load(), replica.pending)
			_, err := replica.GetEntry(1, "clip")
			require.NoError(t, err)
		})
	}
}
