package operations

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (c *testCluster) splitAtKeys(name string, keys ...string) {
	c.Helper()
	for _, key := range keys {
		require.NoError(c, getError(c.admin.SplitBucket(c.ctx, adminapi.SplitRequest{Name: name, Key: key}, nil)))
	}
}

func listStarts(bucket *adminapi.Bucket) (starts []string) {
	for _, partition := range bucket.Partitions {
		starts = append(starts, partition.Start)
	}
	return starts
}

func TestSplitAtKeysCanBeRepeated(t *testing.T) {
	c := startCluster(t, 6)
	c.createBuckets(1, 200)
	const name = "bucket-000"
	c.splitAtKeys(name, "object-5", "object-2", "object-5", "object-7")
	assert.Equal(t, []string{"", "object-2", "object-5", "object-7"}, listStarts(c.showBucket(name)))
	c.requireContent(1, 200)
	configs, err := c.admin.ListConfigs(c.ctx, name)
	require.NoError(t, err)
	assert.Len(t, configs, 4)
	c.waitForStatus(func(status *adminapi.Status) bool { return status.ObjectCount == 200 && status.PartitionCount == 4 })
}

func (c *testCluster) splitInto(name string, partitionCount int) {
	c.Helper()
	require.NoError(c, getError(c.admin.SplitBucket(c.ctx, adminapi.SplitRequest{Name: name, PartitionCount: partitionCount}, nil)))
	require.Len(c, c.showBucket(name).Partitions, partitionCount)
}

func (c *testCluster) listPages(name string, options dispatch.ListOptions) (keys []string) {
	for {
		page, err := c.dispatcher.List(c.ctx, name, options)
		require.NoError(c, err)
		for _, item := range page.Items {
			keys, options.StartAfter = append(keys, item.Key), item.Key
		}
		if !page.IsTruncated {
			return keys
		}
		require.Len(c, page.Items, options.Limit)
	}
}

func TestSplitBucketBehavesAsAnUnsplitOne(t *testing.T) {
	c := startCluster(t, 6)
	store, err := client.Open(c.FilePath)
	require.NoError(t, err)
	defer store.Close()
	keys, large := []string{"d", "d1", "d1/", "d3/large", "z"}, bytes.Repeat([]byte("0123456789"), 300_000)
	for index := range 120 {
		keys = append(keys, fmt.Sprintf("d%d/s%d/%03d", index%5, index%3, index))
	}
	for name, scheme := range map[string]adminapi.Partitioning{"whole": "", "range": adminapi.PartitionByRange, "hash": adminapi.PartitionByHash} {
		require.NoError(t, getError(c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: name, PartitionBy: scheme})))
		c.forEachIndex(len(keys), func(index int) error {
			return getError(store.Put(c.ctx, name, keys[index], strings.NewReader("body"), nil))
		})
		require.NoError(t, getError(store.Put(c.ctx, name, "d3/large", bytes.NewReader(large), nil)))
	}
	for _, name := range []string{"range", "hash"} {
		c.splitInto(name, 7)
		for _, options := range []dispatch.ListOptions{{Limit: 1000}, {Limit: 7}, {Limit: 50}, {Delimiter: "/", Limit: 2}, {Delimiter: "/", Limit: 6}, {Delimiter: "/0", Limit: 20},
			{Prefix: "d1", Limit: 5},
			{Prefix: "d2/", Delimiter: "/", Limit: 1}, {StartAfter: "d1/s1", Delimiter: "/", Limit: 3}, {Prefix: "e", Limit: 3}} {
			assert.Equal(t, c.listPages("whole", options), c.listPages(name, options), "%s %+v", name, options)
		}
		stored, err := store.Get(c.ctx, name, "d3/large", nil)
		require.NoError(t, err)
		body, err := io.ReadAll(stored)
		require.NoError(t, err)
		require.True(t, bytes.Equal(large, body))
		require.NoError(t, stored.Close())

		var copied []string
		require.NoError(t, c.admin.ListCopies(c.ctx, name, "node-1", "", func(item *wire.ListItem) error { copied = append(copied, item.Key); return nil }))
		require.NoError(t, c.admin.ListCopies(c.ctx, name, "node-4", "d", func(*wire.ListItem) error { return nil }))
		assert.True(t, slices.IsSorted(copied) && len(copied) > 0 && len(copied) < len(keys), "%s: %v", name, copied)

		c.forEachIndex(len(keys)-1, func(index int) error { return store.Delete(c.ctx, name, slices.Concat(keys[:4], keys[5:])[index], nil) })
		require.ErrorIs(t, store.DeleteBucket(c.ctx, name), client.ErrBucketNotEmpty)
		require.NoError(t, store.Delete(c.ctx, name, "z", nil))
		require.NoError(t, store.DeleteBucket(c.ctx, name))
		require.NoError(t, store.CreateBucket(c.ctx, name))
		require.NoError(t, getError(store.Put(c.ctx, name, "z", strings.NewReader("again"), nil)))
		assert.Equal(t, []string{"z"}, c.listPages(name, dispatch.ListOptions{}))
		assert.Len(t, c.showBucket(name).Partitions, 1)
	}
	buckets, err := store.ListBuckets(c.ctx)
	require.NoError(t, err)
	assert.Len(t, buckets, 3)
}

func TestMoveAndDrainOfASplitBucket(t *testing.T) {
	c := startCluster(t, 7)
	c.createBuckets(1, 200)
	const name = "bucket-000"
	c.splitInto(name, 8)
	countCopies := func(nodeID routing.NodeID) (count int) {
		for _, partition := range c.showBucket(name).Partitions {
			require.Empty(t, partition.HistoryError)
			if slices.ContainsFunc(partition.Sources, func(source adminapi.Source) bool { return source.NodeID == nodeID }) {
				count++
			}
		}
		return count
	}
	request := adminapi.MoveRequest{Name: name, From: "node-2", At: time.Now().Add(time.Hour)}
	scheduled, err := c.admin.MoveBucket(c.ctx, request)
	require.NoError(t, err)
	require.Len(t, scheduled.Partitions, 4)
	aborted, err := c.admin.AbortMove(c.ctx, name)
	require.NoError(t, err)
	require.Len(t, aborted.Partitions, 4)
	c.requireCode(wire.CodeConflict, getError(c.admin.WaitForMove(c.ctx, scheduled, nil)))
	request.At = time.Time{}
	for range 2 {
		started, err := c.admin.MoveBucket(c.ctx, request)
		require.NoError(t, err)
		require.NoError(t, getError(c.admin.WaitForMove(c.ctx, started, nil)))
		assert.Zero(t, countCopies("node-2"))
	}
	require.Positive(t, countCopies("node-3"))
	c.drainNode(adminapi.DrainRequest{NodeID: "node-3"})
	require.NoError(t, c.admin.WaitForDrain(c.ctx, "node-3", nil))
	require.NoError(t, c.admin.RemoveNode(c.ctx, "node-3"))
	assert.Zero(t, countCopies("node-3"))
	verification, err := c.admin.VerifyBucket(c.ctx, name, nil)
	require.NoError(t, err)
	assert.True(t, verification.IsMatch && verification.PartitionCount == 8, "%+v", verification)
	c.requireContent(1, 200)
}

func TestRequestedSplitsObeyTheLimitsAndCanBeAborted(t *testing.T) {
	c := startCluster(t, 6)
	c.objectSize = 200_000 // The child must exceed the burst that the bandwidth limit allows.
	c.createBuckets(1, 30, "node-1", "node-2", "node-3")
	request := adminapi.SplitRequest{Name: "bucket-000", Key: "a"}
	c.setLimits(0, 100_000)
	_, err := c.admin.SplitBucket(c.ctx, request, func(progress *adminapi.SplitProgress) {
		if strings.Contains(progress.WaitReason, "paused") {
			require.NoError(t, getError(c.admin.AbortMove(c.ctx, request.Name)))
		}
	})
	c.requireCode(wire.CodeConflict, err)
	assert.Nil(t, c.showBucket(request.Name).Split)

	time.Sleep(2 * time.Second) // Every node reads the limits from its copy of the directory.
	c.setLimits(16, 100_000)
	require.NoError(t, getError(c.admin.StartSplit(c.ctx, request)))
	c.waitForStatus(func(status *adminapi.Status) bool { return status.SplittingCount == 1 })
	aborted, err := c.admin.AbortMove(c.ctx, request.Name)
	require.NoError(t, err)
	assert.Equal(t, adminapi.MoveAborted, aborted.Split.State)

	// A move waits for the split, and then finds the node's copy in the child.
	require.NoError(t, getError(c.admin.StartSplit(c.ctx, request)))
	c.waitForStatus(func(status *adminapi.Status) bool { return status.SplittingCount == 1 })
	started, err := c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: request.Name, From: "node-4", OnWait: func(string) { c.setLimits(16, 0) }})
	require.NoError(t, err)
	assert.Equal(t, "a", started.Start)
	require.NoError(t, getError(c.admin.WaitForMove(c.ctx, started, nil)))
	c.requireContent(1, 30)
}

func TestForceRecoverRebuildsOnlyPartitionsWithoutAQuorum(t *testing.T) {
	c := startCluster(t, 6)
	c.createBuckets(1, 50, "node-1", "node-2", "node-3")
	const name = "bucket-000"
	c.splitAtKeys(name, "a", "object-2", "object-3")
	c.waitForStatus(func(status *adminapi.Status) bool { return findNode(status, "node-4").ObjectCount == 39 })
	require.NoError(t, c.WipeNode("node-5"))
	require.NoError(t, c.WipeNode("node-6"))
	assert.Equal(t, "reelstore bucket force-recover bucket-000 --destroyed node-5,node-6", c.waitForHealth(adminapi.HealthWaiting).Buckets[0].Command)
	request := adminapi.ForceRecoverRequest{Name: name, IsConfirmed: true, Destroyed: []routing.NodeID{"node-9"}}
	c.requireCode(wire.CodeNotFound, getError(c.admin.ForceRecover(c.ctx, request)))
	request.Destroyed = []routing.NodeID{"node-5"}
	require.ErrorContains(t, getError(c.admin.ForceRecover(c.ctx, request)), "--destroyed node-5,node-6")
	request.Destroyed = append(request.Destroyed, "node-6")
	started, err := c.admin.ForceRecover(c.ctx, request)
	require.NoError(t, err)
	require.Len(t, started.Config.Partitions, 2)
	require.NoError(t, getError(c.admin.WaitForMove(c.ctx, started.Config, nil)))
	assert.Equal(t, adminapi.HealthOK, c.showBucket(name).Health)
	c.requireContent(1, 50)
}
