package admin

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestTopUsagesAreTheLargestTheBusiestAndTheFullest(t *testing.T) {
	copies := map[routing.PartitionID]monitor.CopyReport{
		11: {ObjectCount: 1, ByteCount: 10, PartBytes: 90},
		12: {ByteCount: 50, RequestRate: 7},
		13: {ObjectCount: 3},
	}
	snapshot := &monitor.Snapshot{View: monitor.View{"a": {Copies: copies}}}
	for id := routing.PartitionID(10); id < 20; id++ {
		snapshot.Configs = append(snapshot.Configs, &routing.Config{PartitionID: id, Name: fmt.Sprintf("bucket-%d", uint64(id)),
			Sources: []routing.Source{{NodeID: "a"}}, Settings: routing.Settings{Quota: routing.Quota{MaxObjects: 4}}})
	}
	require.Equal(t, []adminapi.BucketUsage{
		{Name: "bucket-11", ObjectCount: 1, ByteCount: 100, QuotaFill: 0.25},
		{Name: "bucket-12", ByteCount: 50, RequestRate: 7},
		{Name: "bucket-13", ObjectCount: 3, QuotaFill: 0.75},
	}, listTopUsages(snapshot, 1))
}
