package acceptance

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// expectRefusal checks that the bucket refuses reads and writes, and that node 3 stores nothing.
func (c *testCluster) expectRefusal(config *routing.Config) {
	client := c.newClient(config.Name, dispatch.Options{Timeout: 2 * time.Second})
	client.AdvanceConfig(config)
	require.Equal(c.t, history.OutcomeRefused, history.ClassifyError(client.putKey("refused")))
	require.Error(c.t, client.getKey(formatKey(0), false))
	reply, err := dispatch.Inspect(c.ctx, c.pool, c.getAddress(getNodeID(3)), wire.InspectRequest{PartitionID: config.PartitionID, Prefix: "refused", Limit: 1})
	require.NoError(c.t, err)
	require.Empty(c.t, reply.Rows)
}

func TestOneSourceDownServesAndTwoRefuse(t *testing.T) {
	for _, name := range []string{"killed", "paused"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			fail, heal := c.KillNode, c.StartNode
			if name == "paused" {
				fail, heal = c.PauseNode, c.ResumeNode
			}
			config := c.createBucket("clips")
			load := c.startDefaultLoad("clips")
			load.waitForProgress()
			c.applyToNodes(fail, 1)
			load.waitForProgress()
			require.NoError(t, load.stop())
			c.applyToNodes(fail, 2)
			c.expectRefusal(config)
			c.applyToNodes(heal, 1, 2)
			c.checkPromises(config)
		})
	}
}

// backUpDisk copies a node's data directory, and returns a function that stops the node and restores the copy.
func (c *testCluster) backUpDisk(number int) (restore func()) {
	backup := c.t.TempDir()
	c.applyToNodes(c.StopNode, number)
	require.NoError(c.t, os.CopyFS(backup, os.DirFS(c.getDataDirectory(number))))
	c.applyToNodes(c.StartNode, number)
	c.waitForHealth(adminapi.HealthOK)
	return func() {
		c.applyToNodes(c.WipeNode, number)
		require.NoError(c.t, os.CopyFS(c.getDataDirectory(number), os.DirFS(backup)))
	}
}

// TestOldOrEmptyDiskIsKeptOutAndThenRecovers leaves the only current copy of some writes down, so that the old disk
// would form a quorum that lacks them.
func TestOldOrEmptyDiskIsKeptOutAndThenRecovers(t *testing.T) {
	for _, name := range []string{"wiped", "restored", "restored-and-rebooted"} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			config := c.createBucket("clips")
			c.fillBucket("clips", 100)
			restore := c.backUpDisk(1)
			c.applyToNodes(c.KillNode, 3)
			c.fillBucket("clips", 200)
			c.applyToNodes(c.KillNode, 2)
			if name == "wiped" {
				c.applyToNodes(c.WipeNode, 1)
			} else if restore(); name == "restored-and-rebooted" {
				require.NoError(t, os.RemoveAll(c.GetMarkPath("node-1")))
			}
			c.applyToNodes(c.StartNode, 1, 3)
			c.expectRefusal(config)
			c.applyToNodes(c.StartNode, 2)
			c.checkPromises(config)
		})
	}
}

func TestEachSourceLosesItsDiskInTurnUnderLoad(t *testing.T) {
	c := startCluster(t)
	config := c.createBucket("clips")
	c.fillBucket("clips", 2000)
	load := c.startDefaultLoad("clips")
	for number := 1; number <= 3; number++ {
		c.applyToNodes(c.WipeNode, number)
		c.applyToNodes(c.StartNode, number)
		c.waitForHealth(adminapi.HealthOK)
		c.waitUntil("the source votes again", func() bool {
			reply := c.inspectCopy(getNodeID(number), config.PartitionID)
			return reply != nil && reply.Config.IsVoter(reply.Config.FindIndex(reply.NodeID), reply.Standing)
		})
		load.waitForProgress()
	}
	require.NoError(t, load.stop())
	c.checkPromises(config)
}

func (c *testCluster) waitForHealth(expected adminapi.Health) (status *adminapi.Status) {
	c.waitUntil("the cluster's health is "+string(expected), func() bool {
		var err error
		status, err = c.admin.GetStatus(c.ctx, adminapi.StatusRequest{})
		return err == nil && status.Health == expected
	})
	return status
}

func TestClusterRebootsDuringAMoveUnderLoad(t *testing.T) {
	c := startCluster(t)
	config := c.createBucket("clips")
	c.fillBucket("clips", 5000)
	load := c.startDefaultLoad("clips")
	started := c.startMove("clips", 1, 4, time.Time{})
	c.applyToNodes(c.RebootNode, 1, 2, 3, 4, 5, 6)
	c.applyToNodes(c.StartNode, 1, 2, 3, 4, 5, 6)
	load.waitForProgress()
	c.waitForMove(started)
	_ = load.stop() // Requests may fail while the whole cluster is down.
	c.checkPromises(config)
}

func TestConfirmDiskEndsTheWaitOfARebootedSource(t *testing.T) {
	c := startCluster(t)
	config := c.createBucket("clips")
	c.fillBucket("clips", 100)
	c.applyToNodes(c.KillNode, 1)
	c.applyToNodes(c.RebootNode, 2)
	c.applyToNodes(c.StartNode, 2)
	c.expectRefusal(config)
	require.Contains(t, c.waitForHealth(adminapi.HealthWaiting).Buckets[0].Command, "confirm-disk node-2")
	require.NoError(t, c.admin.ConfirmDisk(c.ctx, getNodeID(2)))
	c.fillBucket("clips", 200)
	c.applyToNodes(c.StartNode, 1)
	c.checkPromises(config)
}

func TestForceRecoverRebuildsFromOneSurvivor(t *testing.T) {
	c := startCluster(t)
	config := c.createBucket("clips")
	c.fillBucket("clips", 100)
	c.waitForMatchingCopies(config.PartitionID)
	c.applyToNodes(c.WipeNode, 1, 2)
	c.expectRefusal(config)
	c.waitForHealth(adminapi.HealthWaiting)
	_, err := c.admin.ForceRecover(c.ctx, adminapi.ForceRecoverRequest{Name: "clips", Destroyed: []routing.NodeID{"node-1", "node-2"}, IsConfirmed: true})
	require.NoError(t, err)
	c.fillBucket("clips", 50)
	c.checkPromises(config)
}

func TestDeadSourceIsReplaced(t *testing.T) {
	c := startCluster(t, "--dead-timeout=3s")
	config := c.createBucket("clips")
	load := c.startDefaultLoad("clips")
	c.applyToNodes(c.KillNode, 1)
	c.waitUntil("the dead source is replaced", func() bool { return c.findNewestConfig(config.PartitionID).FindSource(getNodeID(1)) == nil })
	require.NoError(t, load.stop())
	c.checkPromises(config)
}

func TestDataPathWorksWhileTheSystemBucketIsDown(t *testing.T) {
	c := startCluster(t)
	var others []routing.NodeID
	var systemSources []string
	for _, node := range c.waitForHealth(adminapi.HealthOK).Nodes {
		if node.IsSystemSource && len(systemSources) < 3 {
			systemSources = append(systemSources, string(node.ID))
		} else {
			others = append(others, node.ID)
		}
	}
	_, err := c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: "clips", NodeIDs: others})
	require.NoError(t, err)
	config := c.lookupConfig("clips")
	c.waitForMatchingCopies(config.PartitionID)
	for _, nodeID := range systemSources {
		require.NoError(t, c.KillNode(nodeID))
	}
	c.fillBucket("clips", 100)
	c.checkPromises(config)
}

func TestDamagedBytesAreRepairedAndNeverServed(t *testing.T) {
	c := startCluster(t)
	config := c.createBucket("clips")
	c.fillBucket("clips", 200)
	c.waitForMatchingCopies(config.PartitionID)
	c.applyToNodes(c.StopNode, 1)
	segments, err := filepath.Glob(filepath.Join(c.getDataDirectory(1), "log", "*.log"))
	require.NoError(t, err)
	damagedCount := 0
	for _, path := range segments {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, operation := range c.history.Operations[:20] {
			if offset := bytes.Index(content, createBody(operation.Value)); offset >= 0 {
				content[offset+bodySize/2]++
				damagedCount++
			}
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.Equal(t, 20, damagedCount)
	c.applyToNodes(c.StartNode, 1)
	c.waitForHealth(adminapi.HealthOK)
	c.applyToNodes(c.KillNode, 2) // Every read now involves the damaged copy.
	for range 20 {
		reader := c.newClient("clips", dispatch.Options{})
		c.runConcurrently(200, func(index int) error { return reader.getKey(formatKey(index), false) })
	}
	c.applyToNodes(c.StartNode, 2)
	c.checkPromises(config)
}
