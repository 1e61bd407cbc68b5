package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

func TestLaterPageOfBucketListIsCurrent(t *testing.T) {
	const timeout = 12 * time.Second // Below the 15 s after which the leader's background polls update the counts.
	c := startCluster(t, 3)
	c.createBuckets(2, 1)
	require.NoError(t, getError(c.admin.ListBucketPage(c.ctx, adminapi.BucketPageRequest{})))
	require.NoError(t, putObject(c.ctx, c.dispatcher, formatBucketName(1), "added", []byte("body")))
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		page, err := c.admin.ListBucketPage(c.ctx, adminapi.BucketPageRequest{PageRequest: adminapi.PageRequest{StartAfter: formatBucketName(0)}})
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
		require.EqualValues(t, 2, page.Items[0].ObjectCount)
	}, timeout, 100*time.Millisecond)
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
