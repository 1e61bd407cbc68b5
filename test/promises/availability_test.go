package promises

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Without a fault, every command, request and transfer must succeed.
func TestMovesAndSplitsFailNoRequest(t *testing.T) {
	c, l := startClusterOf(t, getTestedBinary(), 7), newLoad(t)
	c.stores = append(c.stores, c.openPhone())
	c.createBuckets()
	for _, user := range c.stores {
		l.addLoop(200*time.Millisecond, func() { c.runRandomOperation(user) })
		stale := c.openNative("stale-"+user.getName(), func(*client.Options) {})
		l.addLoop(3*time.Second, func() { c.runRandomOperation(stale) })
	}
	for index := range 2 * len(bucketNames) * *roundCount {
		// The clients use keys on both sides of the point, which is above all earlier points.
		time.Sleep(generationLength - c.getTime()%generationLength)
		bucket, point := bucketNames[index%len(bucketNames)], formatGeneration(c.getGeneration())+"2"
		finishTransfers := c.startTransfers(bucket, routing.Interval{Start: point})
		require.NoError(t, c.runCommand(t.Context(), "bucket", "split", bucket, "--key", point))
		child := c.findPartition(t.Context(), bucket, point)
		require.NotNil(t, child)
		started, err := c.admin.MoveBucket(t.Context(), adminapi.MoveRequest{Name: bucket, From: pickRandom(child.Sources).NodeID,
			Intervals: []routing.Interval{child.GetInterval()}})
		require.NoError(t, err)
		_, err = c.admin.WaitForMove(t.Context(), started, nil)
		require.NoError(t, err)
		finishTransfers()
	}
	l.stop()
	c.requirePromises("put ok", "get ok", "delete ok", "listing", "multipart upload across a split", "streamed put across a split", "download across a split")
	require.Empty(t, c.failures)
}
