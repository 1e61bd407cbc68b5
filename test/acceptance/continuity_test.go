package acceptance

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// pauseDuration exceeds the silence after which a node replaces a connection, and then the rounds of one proof.
const pauseDuration = 15 * time.Second

// firstSessionPeriod exceeds the 2 s after its first session in which a node becomes a partner without a proof (R18).
// Only the node's clock ends that period, and no reply, metric or log line shows its end, so a test cannot poll for it.
const firstSessionPeriod = 3 * time.Second

// countOwnRestarts returns how often each node has restarted for lack of a heartbeat partner.
func (c *testCluster) countOwnRestarts() (restartCounts []int) {
	for _, node := range c.GetFile().Nodes {
		log, err := os.ReadFile(c.GetLogPath(node.ID))
		require.NoError(c.t, err)
		restartCounts = append(restartCounts, strings.Count(string(log), "restarting with a new incarnation"))
	}
	return restartCounts
}

// restartPartnersOfFirstNode kills nodes 2 and 3 after delay, and starts those in returning. It starts the other once
// node 1 has a new incarnation, and checks the promises.
func (c *testCluster) restartPartnersOfFirstNode(delay time.Duration, returning []int) {
	config := c.createBucket("clips")
	c.fillBucket("clips", 100)
	incarnation := c.inspectCopy(getNodeID(1), config.PartitionID).Standing.Incarnation
	time.Sleep(delay)
	c.applyToNodes(c.KillNode, 2, 3)
	c.applyToNodes(c.StartNode, returning...)
	c.waitUntil("node 1 has a new incarnation", func() bool {
		reply := c.inspectCopy(getNodeID(1), config.PartitionID)
		return reply != nil && reply.Standing.Incarnation != incarnation
	})
	if !c.IsNodeRunning("node-3") {
		c.applyToNodes(c.StartNode, 3)
	}
	c.waitForHealth(adminapi.HealthOK)
	c.checkPromises(config)
}

var returningPartners = map[string][]int{"both partners return": {2, 3}, "one partner returns": {2}}

// R18: no supervisor starts node 1 again.
func TestNodeThatOutlivesItsPartnersRestartsInsideItsProcess(t *testing.T) {
	for name, returning := range returningPartners {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startSizedCluster(t, 3)
			c.restartPartnersOfFirstNode(firstSessionPeriod, returning)
			require.Equal(t, []int{1, 0, 0}, c.countOwnRestarts())
		})
	}
}

// R18: within firstSessionPeriod, node 1 becomes the partner of a returning node although it is about to restart.
func TestPartnerThatReturnsInFirstSessionPeriodRestartsAtMostOnce(t *testing.T) {
	for name, returning := range returningPartners {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startSizedCluster(t, 3)
			c.restartPartnersOfFirstNode(0, returning)
			restartCounts := c.countOwnRestarts()
			require.Equal(t, 1, restartCounts[0])
			require.LessOrEqual(t, slices.Max(restartCounts), 1, "restarts by node: %v", restartCounts)
		})
	}
}

// R18: three nodes have the fewest partners.
func TestFaultsUnderLoadRestartNoOtherNode(t *testing.T) {
	pauseNodes := func(numbers ...int) func(*testCluster) {
		return func(c *testCluster) {
			c.applyToNodes(c.PauseNode, numbers...)
			time.Sleep(pauseDuration)
			c.applyToNodes(c.ResumeNode, numbers...)
		}
	}
	for name, injectFault := range map[string]func(*testCluster){
		"one node pauses":   pauseNodes(1),
		"two nodes pause":   pauseNodes(1, 2),
		"every node pauses": pauseNodes(1, 2, 3),
		"each node restarts in turn": func(c *testCluster) {
			for index := range 9 {
				c.applyToNodes(c.KillNode, index%3+1)
				c.applyToNodes(c.StartNode, index%3+1)
				require.NoError(c.t, c.WaitForReady(c.ctx, string(getNodeID(index%3+1))))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startSizedCluster(t, 3)
			config := c.createBucket("clips")
			load := c.startDefaultLoad("clips")
			load.waitForProgress()
			injectFault(c)
			load.waitForProgress()
			require.NoError(t, load.stop())
			c.waitForHealth(adminapi.HealthOK)
			c.checkPromises(config)
			require.Equal(t, []int{0, 0, 0}, c.countOwnRestarts())
		})
	}
}
