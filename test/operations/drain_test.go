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

func (c *testCluster) drainNode(request adminapi.DrainRequest) {
	c.Helper()
	require.NoError(c, getError(c.admin.DrainNode(c.ctx, request)))
}

func (c *testCluster) setLimits(movesPerNode int, bytesPerSecond int64) {
	require.NoError(c, getError(c.admin.UpdateLimits(c.ctx, adminapi.LimitsRequest{MovesPerNode: &movesPerNode, BytesPerSecond: &bytesPerSecond})))
}

func TestDrainOfThePlacerCanBeScheduledCancelledAndRepeated(t *testing.T) {
	c := startCluster(t, 6)
	c.createBuckets(30, 10)
	nodeID := c.waitForHealth(adminapi.HealthOK).ObservedBy
	sourceCount := findNode(c.waitForHealth(adminapi.HealthOK), nodeID).SourceCount
	c.requireCode(wire.CodeNotEmpty, c.admin.RemoveNode(c.ctx, nodeID))
	c.requireCode(wire.CodeNotFound, getError(c.admin.DrainNode(c.ctx, adminapi.DrainRequest{NodeID: "node-9"})))

	c.drainNode(adminapi.DrainRequest{NodeID: nodeID, At: time.Now().Add(time.Hour)})
	status := c.waitForStatus(func(status *adminapi.Status) bool {
		return status.MovingCount == sourceCount && status.Drains[0].RemainingBytes == 0
	})
	assert.Greater(t, status.Drains[0].SecondsLeft, 3000.0)
	c.requireCode(wire.CodeNotEmpty, c.admin.RemoveNode(c.ctx, nodeID))
	c.drainNode(adminapi.DrainRequest{NodeID: nodeID, ShouldCancel: true})
	c.requireCode(wire.CodeConflict, c.admin.WaitForDrain(c.ctx, nodeID, nil))
	assert.Equal(t, sourceCount, findNode(c.waitForHealth(adminapi.HealthOK), nodeID).SourceCount)

	for range 2 {
		c.drainNode(adminapi.DrainRequest{NodeID: nodeID})
	}
	require.NoError(t, c.admin.WaitForDrain(c.ctx, nodeID, nil))
	for range 2 {
		require.NoError(t, c.admin.RemoveNode(c.ctx, nodeID))
	}
	require.NoError(t, c.WipeNode(string(nodeID)))
	status = c.waitForHealth(adminapi.HealthOK)
	assert.Len(t, status.Nodes, 5)
	assert.NotContains(t, status.SystemNodeIDs, nodeID)
	c.requireDistinctZones()
	c.requireContent(30, 10)
	c.requireCode(wire.CodePreconditionFailed, getError(c.admin.DrainNode(c.ctx, adminapi.DrainRequest{NodeID: status.Nodes[0].ID})))
}

func TestLimitsApplyToRunningMovesAndTheDrainSurvivesThePlacer(t *testing.T) {
	c := startCluster(t, 7)
	c.objectSize = 200_000 // The buckets must exceed the burst that the bandwidth limit allows.
	c.createBuckets(6, 30, "node-5", "node-6", "node-7")
	c.setLimits(2, 10_000)
	c.requireCode(wire.CodeInvalid, getError(c.admin.UpdateLimits(c.ctx, adminapi.LimitsRequest{MovesPerNode: new(-1)})))
	time.Sleep(2 * time.Second) // Every node reads the limits from its copy of the directory.
	c.drainNode(adminapi.DrainRequest{NodeID: "node-7"})
	c.waitForStatus(func(status *adminapi.Status) bool { return status.MovingCount > 0 })
	var status *adminapi.Status
	for range 20 {
		time.Sleep(50 * time.Millisecond)
		status = c.waitForStatus(func(*adminapi.Status) bool { return true })
		require.LessOrEqual(t, status.MovingCount, 2)
	}
	require.Positive(t, status.Drains[0].RemainingCount, "the bandwidth limit had no effect")

	placerID := string(status.ObservedBy)
	require.NoError(t, c.KillNode(placerID))
	c.setLimits(2, 0)
	require.NoError(t, c.StartNode(placerID))
	require.NoError(t, c.admin.WaitForDrain(c.ctx, "node-7", nil))
	c.requireContent(6, 30)
}

func TestDeadNodeIsReplacedAndCanBeRemoved(t *testing.T) {
	c := startCluster(t, 6, "--dead-timeout", "3s")
	c.createBuckets(30, 10)
	nodeID := c.waitForHealth(adminapi.HealthOK).ObservedBy
	require.NoError(t, c.PauseNode(string(nodeID)))
	status := c.waitForHealth(adminapi.HealthDegraded)
	assert.Equal(t, routing.SystemBucketName, status.Buckets[0].Name)
	assert.Contains(t, status.Buckets[0].Reason, string(nodeID)+" is down")

	status = c.waitForStatus(func(status *adminapi.Status) bool { return findNode(status, nodeID).SourceCount == 0 })
	assert.Equal(t, adminapi.NodeDead, findNode(status, nodeID).State)
	require.NoError(t, c.admin.RemoveNode(c.ctx, nodeID))
	c.waitForHealth(adminapi.HealthOK)
	c.requireDistinctZones()
	c.requireContent(30, 10)
}

func TestRebalanceFillsNewNodes(t *testing.T) {
	c := startCluster(t, 3, equalCapacityFlag)
	c.createBuckets(60, 5)
	for range 3 {
		require.NoError(t, getError(c.AddNode(c.ctx)))
	}
	dryRun, err := c.admin.Rebalance(c.ctx, adminapi.RebalanceRequest{IsDryRun: true})
	require.NoError(t, err)
	assert.InDelta(t, 90, dryRun.MoveCount, 12)
	assert.Nil(t, c.waitForHealth(adminapi.HealthOK).Rebalance)

	require.NoError(t, getError(c.admin.Rebalance(c.ctx, adminapi.RebalanceRequest{At: time.Now().Add(time.Hour)})))
	c.waitForStatus(func(status *adminapi.Status) bool { return status.MovingCount > 20 })
	require.NoError(t, getError(c.admin.Rebalance(c.ctx, adminapi.RebalanceRequest{ShouldCancel: true})))
	assert.Zero(t, findNode(c.waitForHealth(adminapi.HealthOK), "node-4").SourceCount)

	require.NoError(t, getError(c.admin.Rebalance(c.ctx, adminapi.RebalanceRequest{})))
	require.NoError(t, c.admin.WaitForRebalance(c.ctx, nil))
	for _, node := range c.waitForHealth(adminapi.HealthOK).Nodes {
		assert.InEpsilon(t, 150_000, node.ByteCount, 0.1, node.ID)
	}
	c.requireDistinctZones()
	c.requireContent(60, 5)
}
