// Package acceptance tests the promises on clusters of real processes.
package acceptance

import (
	"context"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// waitTimeout is the time that promise 5 allows after failures heal.
	waitTimeout = time.Minute
	// testTimeout only ends a test that is stuck.
	testTimeout = 15 * time.Minute
)

var binaryPath string

func TestMain(m *testing.M) { os.Exit(localcluster.RunTests(m, &binaryPath)) }

// testCluster is a set of processes, and the record of everything that clients and copies reported.
type testCluster struct {
	*localcluster.Cluster
	t     *testing.T
	ctx   context.Context
	pool  *rpc.Pool
	admin *adminapi.Client
	start time.Time

	mutex   sync.Mutex
	history history.History
}

func startCluster(t *testing.T, serverArguments ...string) *testCluster {
	t.Helper()
	return startSizedCluster(t, 6, serverArguments...)
}

func startSizedCluster(t *testing.T, nodeCount int, serverArguments ...string) *testCluster {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	cluster, err := localcluster.Start(ctx, localcluster.Options{Binary: binaryPath, Directory: t.TempDir(), NodeCount: nodeCount,
		ServerArguments: append([]string{"--discard-grace=200ms"}, serverArguments...)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Destroy()) })
	c := &testCluster{Cluster: cluster, t: t, ctx: ctx, start: time.Now()}
	c.pool = c.newPool()
	c.admin = adminapi.NewClient(c.pool, cluster.GetFile().ListAddresses())
	return c
}

func (c *testCluster) newPool() *rpc.Pool {
	options, err := c.GetFile().NewPoolOptions()
	require.NoError(c.t, err)
	pool := rpc.NewPool(options)
	c.t.Cleanup(pool.Close)
	return pool
}

func (c *testCluster) getTime() int64 { return int64(time.Since(c.start)) }

func (c *testCluster) record(add func(*history.History)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	add(&c.history)
}

func getNodeID(number int) routing.NodeID { return routing.NodeID(fmt.Sprintf("node-%d", number)) }

func (c *testCluster) getAddress(nodeID routing.NodeID) string {
	for _, node := range c.GetFile().Nodes {
		if node.ID == string(nodeID) {
			return node.Address
		}
	}
	panic("unknown node " + nodeID)
}

// applyToNodes runs a fault, such as c.KillNode, on the numbered nodes.
func (c *testCluster) applyToNodes(fault func(string) error, numbers ...int) {
	c.t.Helper()
	for _, number := range numbers {
		require.NoError(c.t, fault(string(getNodeID(number))))
	}
}

func (c *testCluster) waitUntil(description string, isMet func() bool) {
	c.t.Helper()
	require.NoError(c.t, clock.WaitUntil(c.t.Context(), waitTimeout, 10*time.Millisecond, func(context.Context) error {
		if isMet() {
			return nil
		}
		return fmt.Errorf("expected that %s", description)
	}))
}

// createBucket creates a bucket on nodes 1, 2 and 3.
func (c *testCluster) createBucket(name string) *routing.Config {
	_, err := c.admin.CreateBucket(c.ctx, adminapi.CreateBucketRequest{Name: name, NodeIDs: []routing.NodeID{getNodeID(1), getNodeID(2), getNodeID(3)}})
	require.NoError(c.t, err)
	return c.lookupConfig(name)
}

func (c *testCluster) lookupConfig(name string) *routing.Config {
	config, err := c.newClient(name, dispatch.Options{}).RefreshConfig(c.ctx, name)
	require.NoError(c.t, err)
	return config
}

func (c *testCluster) startMove(name string, from, to int, at time.Time) *adminapi.Change {
	started, err := c.admin.MoveBucket(c.ctx, adminapi.MoveRequest{Name: name, From: getNodeID(from), To: getNodeID(to), At: at})
	require.NoError(c.t, err)
	return started
}

func (c *testCluster) waitForMove(started *adminapi.Change) *adminapi.Move {
	move, err := c.admin.WaitForMove(c.ctx, started, nil)
	require.NoError(c.t, err)
	return move
}

// inspectCopy returns what one node reports about a bucket, or nil, and records its config.
func (c *testCluster) inspectCopy(nodeID routing.NodeID, partitionID routing.PartitionID) *wire.InspectReply {
	start, address := c.getTime(), c.getAddress(nodeID)
	reply, err := dispatch.Inspect(c.ctx, c.pool, address, wire.InspectRequest{PartitionID: partitionID})
	if err != nil {
		return nil
	}
	c.record(func(h *history.History) {
		h.ConfigReports = append(h.ConfigReports, history.ConfigReport{NodeID: nodeID, Address: address,
			Incarnation: reply.Standing.Incarnation, Start: start, End: c.getTime(), Config: reply.Config})
	})
	return reply
}

// findNewestConfig returns the highest config that any node has installed.
func (c *testCluster) findNewestConfig(partitionID routing.PartitionID) (newest *routing.Config) {
	for _, node := range c.GetFile().Nodes {
		if reply := c.inspectCopy(routing.NodeID(node.ID), partitionID); reply != nil && reply.Config.Version > newest.GetVersion() {
			newest = &reply.Config
		}
	}
	return newest
}

func (c *testCluster) waitForDiscard(number int, partitionID routing.PartitionID) {
	c.waitUntil("the removed copy is deleted", func() bool {
		reply := c.inspectCopy(getNodeID(number), partitionID)
		return reply != nil && !reply.HasData
	})
}

// waitForMatchingCopies returns once the bucket is settled on three voters whose listings match.
func (c *testCluster) waitForMatchingCopies(partitionID routing.PartitionID) {
	healedAt := c.getTime()
	c.waitUntil("the copies match", func() bool {
		config := c.findNewestConfig(partitionID)
		if config == nil || config.IsMoving() {
			return false
		}
		comparison := history.Comparison{Bucket: config.Name, HealedAt: healedAt, Start: c.getTime()}
		for index, source := range config.Sources {
			if reply := c.inspectCopy(source.NodeID, partitionID); reply == nil || !config.IsVoter(index, reply.Standing) {
				return false
			}
			listing, err := history.ReadCopyListing(partitionID, func(request wire.InspectRequest) (*wire.InspectReply, error) {
				return dispatch.Inspect(c.ctx, c.pool, source.Address, request)
			})
			require.NoError(c.t, err)
			comparison.Copies = append(comparison.Copies, listing)
		}
		c.record(func(h *history.History) { h.Comparisons = append(h.Comparisons, comparison) })
		return comparison.IsMatch()
	})
}
