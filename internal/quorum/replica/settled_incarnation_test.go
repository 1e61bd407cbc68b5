package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A release that stores no SettledIncarnation has named two incarnations since a restore.
func TestRestoreIsKnownAfterUpgradeDuringRecovery(t *testing.T) {
	for name, hasRecovered := range map[string]bool{"still recovering": false, "recovered in between": true} {
		t.Run(name, func(t *testing.T) {
			filesystem := vfs.NewMem()
			runIncarnation := func(run func(*Registry)) {
				store, err := storage.Open(storage.Options{FS: filesystem, Directory: "/data", NodeID: "a", IsSimulation: true})
				require.NoError(t, err)
				defer func() { require.NoError(t, store.Close()) }()
				registry, err := Open("a", store, slog.New(slog.DiscardHandler))
				require.NoError(t, err)
				run(registry)
			}
			var config *routing.Config
			runIncarnation(func(registry *Registry) {
				var err error
				config, err = routing.NewConfig(1<<63, "clips", 1, []routing.Destination{{NodeID: "a", Address: "a", Incarnation: registry.GetIncarnation()},
					{NodeID: "b", Address: "b", Incarnation: 1}, {NodeID: "c", Address: "c", Incarnation: 1}}, 1)
				require.NoError(t, err)
				require.NoError(t, registry.Install(config))
			})
			proof := []wire.Cursor{{SourceID: config.Sources[0].ID, Incarnation: config.Sources[0].Incarnation, Head: 1000}}
			for _, endsRecovery := range []bool{hasRecovered, false} {
				runIncarnation(func(registry *Registry) {
					local := registry.GetReplica(config.PartitionID)
					config = config.NameIncarnations(routing.NewSet(0), []routing.Standing{{Incarnation: registry.GetIncarnation()}})
					require.NoError(t, registry.Install(config))
					require.NoError(t, local.CheckCursors(proof))
					if endsRecovery {
						config = config.EndRecovery(routing.NewSet(0))
						require.NoError(t, registry.Install(config))
					}
					require.NoError(t, registry.store.Update(func(transaction *storage.Transaction) error {
						earlier := *local.pending
						earlier.SettledIncarnation = 0
						local.saveState(transaction, &earlier)
						return nil
					}))
				})
			}
			runIncarnation(func(registry *Registry) {
				require.Equal(t, !hasRecovered, registry.GetReplica(config.PartitionID).GetStanding().IsLost)
			})
		})
	}
}
