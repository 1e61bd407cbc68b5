package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const adminClientCount = 30

// largeCluster is a cluster in three zones that is run through the admin API.
type largeCluster struct {
	*cluster
	t      *testing.T
	admins []*adminapi.Client // Each calls another node.
}

// newLargeCluster returns at least adminClientCount stopped machines, of which three are seeds.
func newLargeCluster(t *testing.T, nodeCount int) *largeCluster {
	c := &largeCluster{t: t, cluster: newCluster(1, 0, node.Timing{DiscardGrace: time.Second})}
	for index := range nodeCount {
		c.addMachine(fmt.Sprintf("node-%04d", index), fmt.Sprint("zone-", index%routing.CopyCount)).scrubInterval = time.Hour
	}
	c.seeds = c.names[nodeCount-routing.CopyCount:]
	for index := range adminClientCount {
		transport := &endpoint{network: c.network, name: fmt.Sprint("admin-", index), principal: rpc.Principal{IsPeer: true}}
		addresses := []string{c.names[index], c.names[(index+1)%nodeCount]} // A node that was cut off for a minute restarts.
		c.admins = append(c.admins, adminapi.NewClient(transport, addresses))
	}
	return c
}

// runConcurrently calls perform count times at once, with the admin clients in turn.
func (c *largeCluster) runConcurrently(count int, perform func(admin *adminapi.Client, index int) error) {
	var group errgroup.Group
	for index := range count {
		group.Go(func() error { return perform(c.admins[index%len(c.admins)], index) })
	}
	require.NoError(c.t, group.Wait())
}

// waitForAllNodes requires that isTrue holds for every node within timeout.
func (c *largeCluster) waitForAllNodes(timeout time.Duration, description string, isTrue func(*node.Node) bool) {
	remaining := slices.Clone(c.names)
	require.NoError(c.t, waitUntil(timeout, func() error {
		if remaining = slices.DeleteFunc(remaining, func(name string) bool { return isTrue(c.getMachine(name).getNode()) }); len(remaining) > 0 {
			return fmt.Errorf("expected that every node %s; %d do not, such as %s", description, len(remaining), remaining[0])
		}
		return nil
	}))
}

func (c *largeCluster) initializeNodes(ctx context.Context) {
	reply, err := c.admins[0].InitializeCluster(ctx, c.names)
	require.NoError(c.t, err)
	require.Len(c.t, reply.Nodes, len(c.names))
}
