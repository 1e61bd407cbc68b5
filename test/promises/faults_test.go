package promises

import (
	"context"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

const allNodes = math.MaxInt

// fault stops nodeCount nodes at once.
type fault struct {
	name       string
	nodeCount  int
	isDiskLoss bool
	begin      func(c *testCluster, node clusterfile.Node) error
	end        func(c *localcluster.Cluster, nodeID string) error
}

func killNode(c *testCluster, node clusterfile.Node) error   { return c.KillNode(node.ID) }
func pauseNode(c *testCluster, node clusterfile.Node) error  { return c.PauseNode(node.ID) }
func rebootNode(c *testCluster, node clusterfile.Node) error { return c.RebootNode(node.ID) }
func wipeNode(c *testCluster, node clusterfile.Node) error   { return c.WipeNode(node.ID) }

// restoreNode takes a backup, lets the node acknowledge more writes, and restores the backup.
func restoreNode(c *testCluster, node clusterfile.Node) error {
	backup := filepath.Join(c.Directory, "backup")
	require.NoError(c.t, c.KillNode(node.ID))
	require.NoError(c.t, os.CopyFS(backup, os.DirFS(node.DataDirectory)))
	require.NoError(c.t, c.StartNode(node.ID))
	// While another node is paused, this one is in every quorum of the buckets that they share.
	paused := pickRandom(c.nodes)
	require.NoError(c.t, c.PauseNode(paused.ID))
	time.Sleep(500 * time.Millisecond)
	require.NoError(c.t, c.ResumeNode(paused.ID))
	require.NoError(c.t, c.WipeNode(node.ID))
	return os.Rename(backup, node.DataDirectory)
}

func restoreAndRebootNode(c *testCluster, node clusterfile.Node) error {
	require.NoError(c.t, restoreNode(c, node))
	return rebootNode(c, node)
}

var faults = []fault{
	{"kill", 1, false, killNode, (*localcluster.Cluster).StartNode},
	{"kill two", 2, false, killNode, (*localcluster.Cluster).StartNode},
	{"pause", 1, false, pauseNode, (*localcluster.Cluster).ResumeNode},
	{"pause two", 2, false, pauseNode, (*localcluster.Cluster).ResumeNode},
	{"reboot", 1, false, rebootNode, (*localcluster.Cluster).StartNode},
	{"reboot two", 2, false, rebootNode, (*localcluster.Cluster).StartNode},
	{"reboot all", allNodes, false, rebootNode, (*localcluster.Cluster).StartNode},
	{"wipe", 1, true, wipeNode, (*localcluster.Cluster).StartNode},
	{"restore", 1, true, restoreNode, (*localcluster.Cluster).StartNode},
	{"restore and reboot", 1, true, restoreAndRebootNode, (*localcluster.Cluster).StartNode},
}

func (c *testCluster) waitForRecovery() {
	c.healthWait.Lock()
	defer c.healthWait.Unlock()
	c.waitUntil(func(ctx context.Context) error { return c.checkHealth(ctx, adminapi.HealthOK, adminapi.HealthMoving) })
}

// injectFaults runs every fault once, in random order. Only a disk loss waits for the recovery from earlier faults,
// because the promises do not cover two lost copies.
func (c *testCluster) injectFaults() {
	for _, index := range rand.Perm(len(faults)) {
		injected, order := faults[index], rand.Perm(len(c.nodes))
		injected.nodeCount = min(injected.nodeCount, len(c.nodes))
		if injected.isDiskLoss {
			c.waitForRecovery()
			time.Sleep(rand.N(300 * time.Millisecond)) // The bucket cycles resume, so that the loss interrupts creations and deletions.
		}
		c.t.Logf("at %v: %s, node indexes %v", c.getTime(), injected.name, order[:injected.nodeCount])
		c.countEvent("fault")
		for _, nodeIndex := range order[:injected.nodeCount] {
			require.NoError(c.t, injected.begin(c, c.nodes[nodeIndex]))
		}
		time.Sleep(rand.N(pickRandom([]time.Duration{500 * time.Millisecond, 500 * time.Millisecond, 4 * time.Second})))
		for _, nodeIndex := range order[:injected.nodeCount] {
			require.NoError(c.t, injected.end(c.Cluster, c.nodes[nodeIndex].ID))
		}
		time.Sleep(rand.N(time.Second))
	}
}

// runRandomMove starts, schedules or aborts a move through the CLI. A refusal is normal, since the operators race.
func (c *testCluster) runRandomMove(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	name := pickRandom(append([]string{routing.SystemBucketName}, bucketNames...))
	shown, err := c.admin.ShowBucket(ctx, adminapi.ShowBucketRequest{Name: name})
	if err != nil {
		return
	}
	destinations := map[string]bool{}
	for _, node := range c.nodes {
		destinations[node.ID] = true
	}
	for _, source := range shown.Sources {
		delete(destinations, string(source.NodeID))
	}
	for destination := range destinations {
		arguments := []string{"bucket", "move", name, "--no-wait", "--from", string(pickRandom(shown.Sources).NodeID), "--to", destination}
		if rand.N(5) == 0 {
			arguments = append(arguments, "--at", time.Now().Add(time.Second).Format(time.RFC3339))
		}
		if c.runCommand(ctx, arguments...) == nil && rand.N(3) == 0 && clock.Sleep(ctx, rand.N(50*time.Millisecond)) == nil {
			_ = c.runCommand(ctx, "bucket", "abort-move", name)
		}
		return
	}
}
