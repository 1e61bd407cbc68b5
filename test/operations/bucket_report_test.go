package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
)

func TestLaterPageOfBucketListShowsCurrentHealth(t *testing.T) {
	c := startCluster(t, 3)
	c.createBuckets(2, 1)
	var admins []*adminapi.Client // At most one of their nodes is the leader, which polls in the background.
	for index := range 2 {
		admins = append(admins, adminapi.NewClient(c.openPool(c.File.AccessKey, c.File.SecretKey), c.File.ListAddresses()[index:index+1]))
		require.NoError(t, getError(admins[index].ListBucketPage(c.ctx, adminapi.PageRequest{})))
	}
	require.NoError(t, c.KillNode(c.File.Nodes[2].ID))
	for _, admin := range admins {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			page, err := admin.ListBucketPage(c.ctx, adminapi.PageRequest{StartAfter: formatBucketName(0)})
			require.NoError(t, err)
			require.Len(t, page.Items, 1)
			require.Equal(t, adminapi.HealthDegraded, page.Items[0].Health)
		}, conditionTimeout, 100*time.Millisecond)
	}
}

func TestShowBucketCountsQueuedSplits(t *testing.T) {
	c, name := startCluster(t, 6), formatBucketName(0)
	c.createBuckets(1, 1)
	require.NoError(t, getError(c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: name, From: c.showBucket(name).Sources[0].NodeID, At: time.Now().Add(time.Hour)})))
	waitForCount := func(expected int) {
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			bucket, err := c.admin.ShowBucket(c.ctx, adminapi.ShowBucketRequest{Name: name})
			require.NoError(t, err)
			require.Equal(t, expected, bucket.QueuedSplitCount)
		}, conditionTimeout, 100*time.Millisecond)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) { // A split needs a report from each of the 6 nodes.
		require.NoError(t, getError(c.admin.StartSplit(c.ctx, adminapi.SplitRequest{Name: name, Key: "m"})))
	}, conditionTimeout, 100*time.Millisecond)
	waitForCount(1)
	require.NoError(t, getError(c.admin.AbortMove(c.ctx, name)))
	waitForCount(0)
}
