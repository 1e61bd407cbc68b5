package replica

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The import's origin may lack the tombstone, so no feed may omit it.
func TestReplacementTombstoneIsNotAttributedToImportOrigin(t *testing.T) {
	replica, config := openTestReplica(t, vfs.NewMem()), buildSingleSourceConfig(1)
	config.Version, config.Settings.Versioning = 2, routing.VersioningEnabled
	require.NoError(t, replica.registry.store.Update(func(transaction *storage.Transaction) error {
		replica.installConfig(transaction, config)
		return nil
	}))
	base := object.Version{OperationID: 1, CASCount: 1}
	buildItem := func(key string, version object.Version) Item {
		return Item{Entry: &object.Entry{Key: key, Version: version}}
	}
	require.NoError(t, replica.Apply(2, buildItem("clip", base), buildItem(object.FormatInstanceKey("clip", base), object.Version{Timestamp: 1})))
	items, origin := []Item{buildItem("clip", base.GetSuccessor())}, wire.Cursor{SourceID: 9, Incarnation: 1, Sequence: 100}
	for index := range minOriginRows {
		items = append(items, buildItem(fmt.Sprint(index), base))
	}
	require.NoError(t, replica.Import(2, origin, items...))
	for key, expected := range map[string]bool{object.FormatArchiveKey("clip", base): false, "0": true} {
		stored, err := replica.GetEntry(2, key)
		require.NoError(t, err)
		require.NotZero(t, stored.Version, "key %q", key)
		require.Equal(t, expected, replica.registry.origins.isCovered(stored.Sequence, []wire.Cursor{origin}), "whether feeds omit key %q", key)
	}
}
