package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestConfirmDiskEndsTheWaitWhileTheSystemBucketIsDown(t *testing.T) {
	c := startCluster(t, 3)
	c.createBuckets(3, 10)
	require.NoError(t, c.KillNode("node-1"))
	require.NoError(t, c.RebootNode("node-2"))
	require.NoError(t, c.StartNode("node-2"))
	// node-3 has outlived both of its heartbeat partners, so it restarts too (R18).
	const command = "reelstore node confirm-disk node-2 && reelstore node confirm-disk node-3"
	status := c.waitForStatus(func(status *adminapi.Status) bool {
		return status.WaitingCount == 4 && status.Buckets[0].Command == command
	})
	assert.False(t, status.IsDirectoryAvailable)
	for _, bucket := range status.Buckets {
		assert.Equal(t, command, bucket.Command, bucket.Reason)
	}
	nodes, err := c.admin.ListNodes(c.ctx)
	require.NoError(t, err)
	assert.Equal(t, adminapi.NodeDown, nodes[0].State)
	assert.Equal(t, command, c.showBucket("bucket-000").Command)

	require.NoError(t, c.admin.ConfirmDisk(c.ctx, "node-2"))
	assert.Equal(t, adminapi.HealthWaiting, c.showBucket("bucket-000").Health)
	require.NoError(t, c.admin.ConfirmDisk(c.ctx, "node-3"))
	assert.True(t, c.waitForHealth(adminapi.HealthDegraded).IsDirectoryAvailable)
	c.requireContent(3, 10)
}

func TestStatusWorksWithoutAnySystemSource(t *testing.T) {
	c := startCluster(t, 4)
	for _, nodeID := range c.waitForHealth(adminapi.HealthOK).SystemNodeIDs {
		require.NoError(t, c.KillNode(string(nodeID)))
	}
	status := c.waitForHealth(adminapi.HealthWaiting)
	assert.False(t, status.IsDirectoryAvailable)
	assert.Contains(t, status.Buckets[0].Reason, "no copy is reachable")
}

func TestForceRecoverRebuildsFromOneCopy(t *testing.T) {
	c := startCluster(t, 6)
	c.createBuckets(1, 50, "node-4", "node-5", "node-6")
	request := adminapi.ForceRecoverRequest{Name: "bucket-000"}
	c.requireCode(wire.CodePreconditionFailed, getError(c.admin.ForceRecover(c.ctx, request)))
	c.waitForStatus(func(status *adminapi.Status) bool { return findNode(status, "node-4").ObjectCount == 50 })
	require.NoError(t, c.WipeNode("node-5"))
	require.NoError(t, c.WipeNode("node-6"))
	assert.Equal(t, "reelstore bucket force-recover bucket-000 --destroyed node-5,node-6", c.waitForHealth(adminapi.HealthWaiting).Buckets[0].Command)
	require.ErrorContains(t, getError(c.admin.ForceRecover(c.ctx, request)), "nodes [node-5 node-6] do not answer")

	request.Destroyed = []routing.NodeID{"node-5", "node-6"}
	statement, err := c.admin.ForceRecover(c.ctx, request)
	require.NoError(t, err)
	assert.True(t, !statement.IsStarted && statement.Survivor == "node-4" && statement.ObjectCount == 50, "%+v", statement)
	assert.ElementsMatch(t, []routing.NodeID{"node-2", "node-3"}, statement.Destinations)
	assert.Equal(t, adminapi.HealthWaiting, c.showBucket(request.Name).Health)

	request.IsConfirmed = true
	started, err := c.admin.ForceRecover(c.ctx, request)
	require.NoError(t, err)
	require.NoError(t, getError(c.admin.WaitForMove(c.ctx, started.Config, nil)))
	assert.Equal(t, adminapi.HealthOK, c.showBucket(request.Name).Health)
	c.requireContent(1, 50)
}

func TestForceRecoverRebuildsTheSystemBucket(t *testing.T) {
	c := startCluster(t, 6)
	c.createBuckets(1, 10, "node-4", "node-5", "node-6")
	for _, nodeID := range []string{"node-1", "node-2", "node-3"} {
		require.NoError(t, c.WipeNode(nodeID))
	}
	assert.Equal(t, "reelstore bucket force-recover _system --destroyed node-1,node-2,node-3", c.waitForHealth(adminapi.HealthWaiting).Buckets[0].Command)
	started, err := c.admin.ForceRecover(c.ctx, adminapi.ForceRecoverRequest{Name: routing.SystemBucketName, Destroyed: []routing.NodeID{"node-1", "node-2", "node-3"}, IsConfirmed: true})
	require.NoError(t, err)
	require.NoError(t, getError(c.admin.WaitForMove(c.ctx, started.Config, nil)))
	for _, nodeID := range []routing.NodeID{"node-1", "node-2", "node-3"} {
		c.waitForStatus(func(status *adminapi.Status) bool { return findNode(status, nodeID).State == adminapi.NodeDown })
		c.drainNode(adminapi.DrainRequest{NodeID: nodeID})
		require.NoError(t, c.admin.WaitForDrain(c.ctx, nodeID, nil))
		require.NoError(t, c.admin.RemoveNode(c.ctx, nodeID))
	}
	c.waitForHealth(adminapi.HealthOK)
	require.NoError(t, getError(c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: "after-recovery"})))
	c.requireContent(1, 10)
}

func TestForcedRecoveryOutlivesADestination(t *testing.T) {
	c := startCluster(t, 9, "--dead-timeout", "3s")
	c.objectSize = 200_000 // The bucket must exceed the burst that the bandwidth limit allows.
	c.createBuckets(1, 30, "node-7", "node-8", "node-9")
	c.waitForStatus(func(status *adminapi.Status) bool { return findNode(status, "node-7").ObjectCount == 30 })
	c.setLimits(16, 500_000)
	require.NoError(t, c.WipeNode("node-8"))
	require.NoError(t, c.WipeNode("node-9"))
	time.Sleep(2 * time.Second) // Every node reads the limits from its copy of the directory.
	started, err := c.admin.ForceRecover(c.ctx, adminapi.ForceRecoverRequest{Name: "bucket-000", Destroyed: []routing.NodeID{"node-8", "node-9"}, IsConfirmed: true})
	require.NoError(t, err)
	require.NoError(t, c.WipeNode(string(started.Destinations[1])))
	c.setLimits(16, 0)
	move, err := c.admin.WaitForMove(c.ctx, started.Config, nil)
	require.NoError(t, err)
	assert.NotEqual(t, started.Destinations[1], move.To)
	assert.Equal(t, adminapi.HealthOK, c.showBucket("bucket-000").Health)
	c.requireContent(1, 30)
}
