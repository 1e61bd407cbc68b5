package workload

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestLargeBucketSplitsBeforeMostOfItsPreload(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, NodeCount: 6})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	workload := parseWorkload(t, strings.Replace(oneBucketWorkload, "objects = 20,", "objects = 450_000,", 1)+`duration = "1s"`)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options := Options{Target: Target{Cluster: cluster.File}, Directory: t.TempDir(), ShouldSplitEarly: true}
	var log strings.Builder
	options.Logf = func(format string, arguments ...any) {
		if line := fmt.Sprintf(format, arguments...); strings.Contains(line, "Preloading") {
			cancel()
		} else if strings.Contains(line, "has split") {
			log.WriteString(line)
		}
	}
	_, err = Run(ctx, workload, options)
	require.ErrorIs(t, err, context.Canceled)
	require.Contains(t, log.String(), "The cluster has split a into 2 partitions.")

	r := &run{Options: Options{Target: options.Target, Shard: Shard{0, 1}}}
	require.NoError(t, r.connectCluster())
	defer r.pool.Close()
	require.NoError(t, retryUntilTimeout(t.Context(), func() error {
		limits, err := r.admin.UpdateLimits(t.Context(), adminapi.LimitsRequest{})
		if err == nil && (limits.SplitObjects != 0 || limits.AreSplitsDisabled || limits.AreLoadMovesDisabled) {
			return wire.NewError(wire.CodeUnavailable, "the limits are still %+v", limits)
		}
		return err
	}))

	r.ShouldSplitEarly, r.catalog = true, newCatalog(workload, "run", 1)
	require.NoError(t, r.checkClusterIsNew(&adminapi.Status{ObjectCount: 1500}))
	require.ErrorContains(t, r.checkClusterIsNew(&adminapi.Status{ObjectCount: 2000}), "--split-early needs an empty cluster")
}

func TestSegmentsOfASplitBucketHoldEachObjectOnce(t *testing.T) {
	workload := parseWorkload(t, strings.Replace(oneBucketWorkload, "objects = 20,", "objects = 60_000,", 1)+`duration = "1s"`)
	const shardCount, skippedCount = 3, 7
	data, counts := newCatalog(workload, "run", shardCount), map[string]int{}
	target := data.buckets[0]
	for index, keys := range []routing.Interval{{End: target.formatKey(10_000)}, {Start: target.formatKey(10_000)}} {
		target.addConfig(&routing.Config{PartitionID: routing.PartitionID(index + 1), Version: 2, Interval: keys}, 0)
	}
	for index := range shardCount {
		r := &run{Options: Options{Shard: Shard{index, shardCount}}, catalog: data}
		firstRank, _ := r.Shard.getFirstRank(target)
		segments, _ := r.listSegments(func(*bucket) int { return skippedCount })
		require.False(t, segments[0].keys.IsWhole())
		for _, current := range append(segments, segment{bucket: target, firstRank: firstRank, length: skippedCount}) {
			for name := range current.iterateObjects() {
				counts[name.key]++
				require.Equal(t, 1, counts[name.key])
			}
		}
	}
	require.Len(t, counts, 60_000)
}
