package promises

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

// startSeedProxy returns an address that leads to the node's current one, as a DNS name would.
func (c *testCluster) startSeedProxy(nodeID string) string {
	address, reservation, err := localcluster.ReserveAddress()
	require.NoError(c.t, err)
	listener, err := net.Listen("tcp", address)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _, _ = listener.Close(), reservation.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := net.Dial("tcp", c.getNode(nodeID).Address); err != nil {
				_ = accepted.Close()
			} else {
				go copyAndClose(accepted, dialed)
				go copyAndClose(dialed, accepted)
			}
		}
	}()
	return address
}

// restartAtNewPorts stops all of nodes before it starts any, and returns once every client has written again.
func (c *testCluster) restartAtNewPorts(nodes []clusterfile.Node, stopNode func(*testCluster, clusterfile.Node) error) {
	c.t.Logf("at %v: new ports for %d nodes", c.getTime(), len(nodes))
	for _, node := range nodes {
		require.NoError(c.t, stopNode(c, node))
		require.NoError(c.t, c.ChangePorts(node.ID))
		c.countEvent("change of ports")
	}
	for _, node := range nodes {
		require.NoError(c.t, c.StartNode(node.ID))
	}
	for _, user := range c.stores {
		c.waitUntil(func(context.Context) error {
			if result := c.writeObject(user, objectName{pickRandom(bucketNames), drawKey(c.getGeneration())}, drawValue(user), ""); result != outcomeOK {
				return fmt.Errorf("a put through %s returned %q", user.getName(), result)
			}
			return nil
		})
	}
}

func TestPromisesHoldWhenAllAddressesChange(t *testing.T) {
	runOnSplitCluster(t, func(c *testCluster) {
		c.openClients([]string{c.startSeedProxy(c.nodes[0].ID), c.startSeedProxy(c.nodes[1].ID)})
		l := newLoad(c.t)
		for _, bucket := range bucketNames {
			l.addLoop(time.Second, func() { c.splitAtRandom(l.ctx, bucket) })
		}
		c.runSplitLoad(l, func() {
			for _, stopNode := range []func(*testCluster, clusterfile.Node) error{killNode, rebootNode} {
				time.Sleep(3 * time.Second)
				c.restartAtNewPorts(c.nodes, stopNode)
			}
			c.restartAtNewPorts(c.nodes[:3], killNode)
			c.waitForSplitBuckets()
		})
	})
}
