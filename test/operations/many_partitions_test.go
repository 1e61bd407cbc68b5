package operations

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var partitionCount = flag.Int("partitions", 32, "partitions of the bucket in TestStaleClientsOfManyPartitions")
var objectCount = flag.Int("partition-objects", 640, "objects in each bucket of TestStaleClientsOfManyPartitions")

// The test also logs the figures in journal/measurements/many-buckets.md.
func TestStaleClientsOfManyPartitions(t *testing.T) {
	c := startCluster(t, 6)
	const whole, split = "bucket-000", "bucket-001"
	c.createBuckets(2, 0)
	var uploads errgroup.Group
	uploads.SetLimit(256)
	for index := range 2 * *objectCount {
		uploads.Go(func() error {
			return putObject(c.ctx, c.dispatcher, formatBucketName(index%2), fmt.Sprint("object-", index/2), []byte("body"))
		})
	}
	require.NoError(t, uploads.Wait())
	first, err := c.dispatcher.GetConfig(c.ctx, split)
	require.NoError(t, err)
	startedAt := time.Now()
	require.NoError(t, getError(c.admin.SplitBucket(c.ctx, adminapi.SplitRequest{Name: split, PartitionCount: *partitionCount}, nil)))
	t.Logf("split into %d partitions: %v", *partitionCount, time.Since(startedAt))

	pool, histogram := c.openPool(c.File.AccessKey, c.File.SecretKey), map[int32]int{}
	for index := 0; index < *objectCount; index += *objectCount / 200 {
		var redirectCount atomic.Int32
		var hasFirstRedirect atomic.Bool
		stale := dispatch.New(dispatch.Options{Transport: pool, Seeds: c.File.ListAddresses(), Clock: time.Now, Timeout: 10 * time.Second,
			OnAttempt: func(attempt dispatch.Attempt) {
				// The first attempt and its hedges are in flight together, so their redirects count as one.
				isFirstRequest := attempt.ConfigVersion == first.Version && (attempt.Number == 0 || attempt.IsHedge)
				if attempt.Status != nil && attempt.Status.Code == wire.CodeRedirect && (!isFirstRequest || !hasFirstRedirect.Swap(true)) {
					redirectCount.Add(1)
				}
			}})
		stale.AdvanceConfig(first)
		require.NoError(t, getError(stale.Get(c.ctx, split, fmt.Sprint("object-", index), dispatch.GetOptions{})))
		histogram[redirectCount.Load()]++
		require.LessOrEqual(t, redirectCount.Load(), int32(2))
	}
	t.Logf("stale clients by their number of redirects: %v", histogram)

	for _, limit := range []int{10, 100, 1000} {
		durations := map[string][]time.Duration{}
		for range 21 {
			for _, name := range []string{whole, split} {
				startedAt := time.Now()
				page, err := c.dispatcher.List(c.ctx, name, dispatch.ListOptions{Limit: limit})
				durations[name] = append(durations[name], time.Since(startedAt))
				require.NoError(t, err)
				require.Len(t, page.Items, min(limit, *objectCount))
			}
		}
		slices.Sort(durations[whole])
		slices.Sort(durations[split])
		t.Logf("median of the first page of %d keys: %v unsplit, %v split", limit, durations[whole][10], durations[split][10])
	}
	startedAt = time.Now()
	bucket, err := c.admin.ShowBucket(c.ctx, adminapi.ShowBucketRequest{Name: split})
	require.NoError(t, err)
	require.Len(t, bucket.Partitions, *partitionCount)
	t.Logf("bucket show: %v", time.Since(startedAt))
}
