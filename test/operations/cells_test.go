package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// countBucketsInCells returns how many of the first bucketCount buckets have two sources in one cell.
func (c *testCluster) countBucketsInCells(bucketCount int) (count int) {
	for index := range bucketCount {
		config, err := c.dispatcher.RefreshConfig(c.ctx, formatBucketName(index))
		require.NoError(c, err)
		if config.SelectCellSources() != 0 {
			count++
		}
	}
	return count
}

func TestNewBucketsAreInCellsAndStayThereThroughADrain(t *testing.T) {
	const bucketCount = 30
	c := startCluster(t, 9)
	c.createBuckets(bucketCount, 2)
	require.Equal(t, bucketCount, c.countBucketsInCells(bucketCount))
	c.drainNode(adminapi.DrainRequest{NodeID: "node-9"})
	require.NoError(t, c.admin.WaitForDrain(c.ctx, "node-9", nil))
	require.Equal(t, bucketCount, c.countBucketsInCells(bucketCount))
	c.requireContent(bucketCount, 2)
}

func TestRebalanceBringsBucketsIntoCells(t *testing.T) {
	const bucketCount = 12
	c := startCluster(t, 9)
	c.createBuckets(bucketCount, 2, "node-1", "node-5", "node-9")
	require.Zero(t, c.countBucketsInCells(bucketCount))
	require.NoError(t, getError(c.admin.Rebalance(c.ctx, adminapi.RebalanceRequest{})))
	require.NoError(t, c.admin.WaitForRebalance(c.ctx, nil))
	require.Equal(t, bucketCount, c.countBucketsInCells(bucketCount))
	c.requireContent(bucketCount, 2)
}

func TestNewBucketsAvoidNodesThatWereDeclaredDestroyed(t *testing.T) {
	c := startCluster(t, 6)
	destroyedIDs := []routing.NodeID{"node-3", "node-6"} // A whole zone.
	c.createBuckets(1, 1, "node-1", "node-3", "node-6")
	for _, nodeID := range destroyedIDs {
		require.NoError(t, c.WipeNode(string(nodeID)))
	}
	c.waitForHealth(adminapi.HealthWaiting)
	require.NoError(t, getError(c.admin.ForceRecover(c.ctx, adminapi.ForceRecoverRequest{Name: "bucket-000", Destroyed: destroyedIDs, IsConfirmed: true})))
	for index := 1; index <= 10; index++ {
		config, err := c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: formatBucketName(index)})
		require.NoError(t, err)
		require.False(t, slices.ContainsFunc(config.Sources, func(source adminapi.Source) bool { return slices.Contains(destroyedIDs, source.NodeID) }), "%+v", config.Sources)
	}
}
