package workload

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

func TestEachPreloadedKeyHasOneOwner(t *testing.T) {
	workload := parseWorkload(t, `
duration = "1s"
rate = 1
mix = { overwrite = 1, delete = 1 }
buckets = [{ name = "a", count = 60, objects = 7, size = { mean = 16 }, bucket_skew = 0.99, share = 99 }, { name = "b", objects = 17000, size = { mean = 16 } }]
clients = [{ count = 1 }]`)
	for _, shardCount := range []int{1, 2, 5, 25, 300} {
		data, owners := newCatalog(workload, "run", shardCount), map[objectName]int{}
		for index := range shardCount {
			r := &run{Options: Options{Shard: Shard{index, shardCount}}, workload: workload, catalog: data}
			segments, count := r.listSegments(nil)
			expectedCount := len(owners) + int(count)
			for _, current := range segments {
				for name := range current.iterateObjects() {
					owners[name] = index + 1
				}
			}
			require.Len(t, owners, expectedCount, "shard %d/%d loads a key of another shard", index, shardCount)
			c := r.newChooser(0)
			for range 50 {
				for _, sender := range []*client{{}, {buckets: data.buckets[:3]}} {
					if call := c.drawRequest(sender, 0); call.operation != spec.Upload {
						require.Equal(t, index+1, owners[objectName{call.bucket, call.key}])
						require.False(t, call.isForeign)
					}
				}
			}
		}
		require.Len(t, owners, 60*7+17000)
	}
}

func TestMainJobIsDividedEvenly(t *testing.T) {
	const shardCount = 300
	workload, err := spec.Load("../../../workloads/main-job.toml")
	require.NoError(t, err)
	data := newCatalog(workload, "run", shardCount)
	thumbnails := data.findBucket("thumbnails")
	require.Equal(t, maxDedicatedShardCount, thumbnails.owners.count)
	for index := range shardCount {
		shard := Shard{index, shardCount}
		owned := shard.selectOwnedBuckets(data.buckets)
		if slices.Contains(owned, thumbnails) {
			require.Len(t, owned, 1)
			continue
		}
		objectCount, weight := 0, 0.0
		for _, current := range owned {
			objectCount, weight = objectCount+shard.countOwnedRanks(current), weight+current.weight/float64(current.owners.count)
		}
		require.Less(t, len(owned), 75)
		require.InEpsilon(t, 57_000_000/(shardCount-maxDedicatedShardCount), objectCount, 0.03)
		require.InEpsilon(t, 1.0/shardCount, weight, 0.2)
	}
}
