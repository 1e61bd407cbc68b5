package replica

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestLostSourceComparesRepeatedRowsWithoutLookups(t *testing.T) {
	const rowCount = 5000
	openRegistry, version := openTestStore(t), object.Version{Timestamp: 1}
	config, err := routing.NewConfig(7, "clips", 1, threeDestinations, 1)
	require.NoError(t, err)
	config.Sources[0].IsRecovering, config.Sources[0].IsLost = true, true
	registry := openRegistry()
	require.NoError(t, registry.Install(config))
	var items []Item
	for index := range rowCount {
		items = append(items, Item{Entry: &object.Entry{Key: fmt.Sprint(index), Version: version, IsTombstone: index%2 == 0}})
	}
	require.NoError(t, registry.GetReplica(7).Apply(1, items...))
	require.NoError(t, registry.GetReplica(7).ApplyDamaged(1, &object.Entry{Key: "damaged", Version: version, Size: 1}))
	checkRows := func(local *Replica) {
		isLacking := func(key string, version object.Version) bool {
			isLacking, err := local.IsLacking(&wire.FeedRow{Key: key, Version: version})
			require.NoError(t, err)
			return isLacking
		}
		before := registry.store.GetStatistics().EntryCache
		for _, item := range items {
			require.False(t, isLacking(item.Entry.Key, version))
		}
		after := registry.store.GetStatistics().EntryCache
		require.Less(t, after.HitCount+after.MissCount-before.HitCount-before.MissCount, uint64(rowCount/10), "lookups")
		require.True(t, isLacking("0", version.GetSuccessor()) && isLacking("absent", version) && isLacking("damaged", version))
	}
	checkRows(registry.GetReplica(7))

	restarted := openRegistry()
	require.NoError(t, restarted.GetReplica(7).LoadImportedSet(t.Context()))
	checkRows(restarted.GetReplica(7))
	require.NoError(t, restarted.Install(config.EndRecovery(routing.NewSet(0))))
	require.True(t, restarted.importedSlots.TryAcquire(maxImportedSlots), "the set is freed after the recovery")
}
