package operations

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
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
