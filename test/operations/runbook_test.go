package operations

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func (c *testCluster) waitForSuccess(check func(context.Context) error) {
	c.Helper()
	require.NoError(c, clock.WaitUntil(c.ctx, time.Minute, 100*time.Millisecond, check))
}

func TestForceRecoverRebuildsTheSystemBucketOnUnregisteredNodes(t *testing.T) {
	c := startCluster(t, 3)
	c.createBuckets(1, 5)
	c.waitForStatus(func(status *adminapi.Status) bool { return findNode(status, "node-3").ObjectCount >= 5 })
	require.NoError(t, c.WipeNode("node-1"))
	require.NoError(t, c.WipeNode("node-2"))
	canceled, cancel := context.WithCancel(c.ctx)
	cancel()
	for range 2 {
		added, _ := c.AddNode(canceled) // The node cannot become ready yet.
		require.True(t, c.IsNodeRunning(added.ID))
	}
	// node-3 has outlived all of its heartbeat partners, so it restarts (R18), and can then confirm no access key.
	operator := adminapi.NewClient(c.openPoolWith(rpc.NewPeerCredentials(c.Secret)), c.GetFile().ListAddresses()[:3])
	for _, name := range []string{routing.SystemBucketName, "bucket-000"} {
		var started *adminapi.ForceRecoverReply
		c.waitForSuccess(func(ctx context.Context) (err error) {
			started, err = operator.ForceRecover(ctx, adminapi.ForceRecoverRequest{Name: name, Destroyed: []routing.NodeID{"node-1", "node-2"}, IsConfirmed: true})
			return err
		})
		require.ElementsMatch(t, []routing.NodeID{"node-4", "node-5"}, started.Destinations)
		require.NoError(t, getError(operator.WaitForMove(c.ctx, started.Config, nil)))
	}
	c.waitForSuccess(operator.ConfirmKeys)
	c.waitForSuccess(func(ctx context.Context) error { return getError(c.admin.ListKeys(ctx)) })
	c.requireContent(1, 5)
}

func TestAddressesAreListedWhileTheSystemBucketWaits(t *testing.T) {
	c := startCluster(t, 3)
	for _, nodeID := range []string{"node-1", "node-2", "node-3"} {
		require.NoError(t, c.RebootNode(nodeID))
		require.NoError(t, c.ChangePorts(nodeID))
	}
	require.NoError(t, c.StartNode("node-1"))
	require.NoError(t, c.StartNode("node-2"))
	expected := c.GetFile().ListAddresses()[:2]
	admin := adminapi.NewClient(c.openPool(c.File.AccessKey, c.File.SecretKey), expected[:1])
	c.waitForSuccess(func(ctx context.Context) error {
		nodes, err := admin.ListAddresses(ctx)
		if err == nil && (nodes[0].Address != expected[0] || nodes[1].Address != expected[1]) {
			err = fmt.Errorf("the nodes are %v, expected the addresses %v", nodes, expected)
		}
		return err
	})
}
