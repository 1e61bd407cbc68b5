package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/client"
	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

// buildNextRelease builds this tree with one more cluster version.
func buildNextRelease(t *testing.T) (path string, nextVersion uint8) {
	nextVersion = version.GetClusterRange().Max + 1
	path, err := localcluster.BuildBinary(t.TempDir(), fmt.Sprint("-X github.com/reelhouse/reelstore/internal/base/version.maxClusterOverride=", nextVersion))
	require.NoError(t, err)
	return path, nextVersion
}

func (c *testCluster) getStatus(ctx context.Context) *adminapi.Status {
	status, err := c.admin.GetStatus(ctx, adminapi.StatusRequest{})
	require.NoError(c.t, err)
	return status
}

// requireRefusedStart runs binary as a node that is down, and expects it to exit with expectedCause.
func (c *testCluster) requireRefusedStart(binary string, node clusterfile.Node, expectedCause string) {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, binary, node.Command[1:]...)
	output, _ := command.CombinedOutput()
	require.Equal(c.t, 1, command.ProcessState.ExitCode(), "%s", output)
	require.Contains(c.t, string(output), expectedCause)
	require.Contains(c.t, string(output), "cannot roll back after `reelstore cluster upgrade finalize`")
}

// The steps are those of docs/guide/upgrades.md. Only safe-to-stop separates two restarts.
func TestNoRequestFailsDuringUpgradeRollbackAndFinalization(t *testing.T) {
	oldBinary, oldVersion := getTestedBinary(), version.GetClusterRange().Max
	newBinary, newVersion := buildNextRelease(t)
	c, l := startLinkedCluster(t, oldBinary, 4), newLoad(t)
	c.createBuckets()
	// Like a load balancer, the test sends an S3 gateway no request between its stop and its readiness.
	gatewayLocks := map[string]*sync.RWMutex{}
	for _, node := range c.nodes {
		lock, gateway := new(sync.RWMutex), c.openS3(node)
		native := c.openNative("native-"+node.ID, func(*client.Options) {})
		gatewayLocks[node.ID] = lock
		for range 2 {
			l.addLoop(c.delayUnit, func() { c.runRandomOperation(native) })
		}
		l.addLoop(c.delayUnit, func() {
			if lock.TryRLock() {
				defer lock.RUnlock()
				c.runRandomOperation(gateway)
			}
		})
	}
	restartNodes := func(binary string, nodes []clusterfile.Node, whileDown func(clusterfile.Node)) {
		c.selectBinary(binary)
		for _, node := range nodes {
			require.NoError(t, c.runCommand(t.Context(), "node", "safe-to-stop", node.ID, "--wait", waitTimeout.String()))
			gatewayLocks[node.ID].Lock()
			require.NoError(t, c.StopNode(node.ID))
			whileDown(node)
			require.NoError(t, c.StartNode(node.ID))
			l.workers.Go(func() {
				defer gatewayLocks[node.ID].Unlock()
				_ = c.WaitForReady(l.ctx, node.ID) // It fails once the load has ended.
			})
		}
	}
	// Each node misses some writes, which its recovery must fetch.
	writeKeys := func(clusterfile.Node) {
		for range 20 {
			c.writeObject(c.stores[1], objectName{pickRandom(bucketNames), drawKey(c.getGeneration())}, value{size: minValueSize + rand.N(1000)}, "")
		}
	}
	finalize := func(ctx context.Context) error { return c.runCommand(ctx, "cluster", "upgrade", "finalize") }
	requireRefusedFinalization := func(expectedCause string) {
		c.waitUntil(func(ctx context.Context) error { // A node that has just restarted may miss a poll.
			err := finalize(ctx)
			require.Error(t, err)
			if strings.Contains(err.Error(), expectedCause) {
				return nil
			}
			return err
		})
	}

	restartNodes(newBinary, c.nodes[:3], writeKeys)
	requireRefusedFinalization("node-4 runs an older build")
	restartNodes(newBinary, c.nodes[3:], func(clusterfile.Node) { requireRefusedFinalization("node-4 does not answer") })
	restartNodes(oldBinary, c.nodes, writeKeys)
	require.Equal(t, oldVersion, c.getStatus(t.Context()).ClusterVersion)
	restartNodes(newBinary, c.nodes, writeKeys)
	c.waitUntil(finalize)
	status := c.getStatus(t.Context())
	require.Equal(t, newVersion, status.ClusterVersion)
	for _, node := range status.Nodes {
		require.Equal(t, version.Range{Min: newVersion, Max: newVersion}, node.Versions)
	}
	require.NoError(t, finalize(t.Context()))

	diskCause := fmt.Sprint("has format version ", newVersion)
	restartNodes(newBinary, c.nodes[1:2], func(node clusterfile.Node) {
		c.requireRefusedStart(oldBinary, node, diskCause)
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		c.requireRefusedStart(oldBinary, node, fmt.Sprint("requires cluster version ", newVersion))
	})
	require.NoError(t, c.WaitForReady(t.Context(), c.nodes[1].ID)) // Its empty disk now has the cluster version.
	restartNodes(newBinary, c.nodes[1:2], func(node clusterfile.Node) { c.requireRefusedStart(oldBinary, node, diskCause) })
	l.stop()
	require.Empty(t, c.failures)
	c.requirePromises("put ok", "delete ok", "listing", "counter increment")
}

func TestNewClusterStartsAtTheHighestVersion(t *testing.T) {
	binary, newVersion := buildNextRelease(t)
	require.Equal(t, newVersion, startClusterOf(t, binary, 3).getStatus(t.Context()).ClusterVersion)
}
