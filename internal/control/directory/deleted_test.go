package directory

import (
	"fmt"
	"log/slog"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func measureHeap() (byteCount int64) {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestDeletedBucketKeepsOnlyItsPackedConfig(t *testing.T) {
	const bucketCount = 20_000
	store, err := storage.Open(storage.Options{FS: vfs.NewMem(), Directory: "/data", NodeID: "d", IsSimulation: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	replicas, err := replica.Open("d", store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	d, err := Open(Options{Store: store, Replicas: replicas})
	require.NoError(t, err)
	applyItem := func(key string, value []byte, timestamp uint64) {
		item := newItem(key, value)
		item.Entry.Version.Timestamp = timestamp
		require.NoError(t, d.applyItems(item))
	}
	destinations := []routing.Destination{{NodeID: "a", Address: "a:1", Incarnation: 1}, {NodeID: "b", Address: "b:1", Incarnation: 1}, {NodeID: "c", Address: "c:1", Incarnation: 1}}
	bytesBefore := measureHeap()
	for index := range bucketCount {
		first, err := routing.NewConfig(routing.PartitionID(index)|1<<63, fmt.Sprint("bucket-", index), 1, destinations, 1)
		require.NoError(t, err)
		deleted := first.CreateSuccessor()
		deleted.Status, deleted.Sources = routing.StatusDeleted, nil
		for range 2 { // Entries can arrive again, or late.
			applyItem(creationTable+first.Name, nil, 1)
			applyItem(nameTable+first.Name, wire.Encode(first), 1)
			applyItem(configTable+first.PartitionID.String(), wire.Encode(deleted), deleted.Version)
			applyItem(deletionTable+first.Name, nil, 2)
		}
		applyItem(nameTable+first.Name, wire.Encode(first), 1)
		require.True(t, deleted.IsEqual(d.GetConfigByName(first.Name)) && deleted.IsEqual(d.GetConfig(first.PartitionID)) && d.IsRecorded(deleted))
	}
	require.Less(t, (measureHeap()-bytesBefore)/bucketCount, int64(300), "bytes of heap per deleted bucket")
	require.Empty(t, d.ListPartitions())
	require.Empty(t, d.listPendingCreations())
	require.Len(t, d.listKnownConfigs(), bucketCount)
	applyItem(creationTable+"bucket-0", nil, 3)
	require.Equal(t, []string{"bucket-0"}, d.listPendingCreations())
}
