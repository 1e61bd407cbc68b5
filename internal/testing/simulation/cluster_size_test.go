package simulation

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var (
	largeNodeCount   = flag.Int("nodes", 1000, "`count` of nodes in the larger cluster of TestControlTrafficGrowth")
	slowNodeCount    = flag.Int("slow-nodes", referenceNodeCount, "`count` of nodes in TestSlowFirstContact")
	largeBucketCount = flag.Int("buckets", 400, "`count` of buckets in TestControlTrafficGrowth")
)

const (
	referenceNodeCount  = 125
	concurrentMoveCount = 200
	drainedNodeCount    = 10
	// idleDuration is four periods of the leader's polls of 1,000 nodes. With a fraction of a period, their count would depend on the phase.
	idleDuration = 25 * time.Second
)

// stepTraffic is the traffic of one step in the life of a cluster.
type stepTraffic struct {
	duration        time.Duration
	median, busiest *traffic // By messages.
	maxByteCount    int
}

func (s stepTraffic) getBusiestRate() float64 {
	return float64(s.busiest.messageCount) / s.duration.Seconds()
}

// countAperiodic omits the methods that every node calls on a timer, whatever the step.
func countAperiodic(counted *traffic) int {
	count := counted.messageCount
	for _, method := range []rpc.Method{wire.MethodHeartbeat, wire.MethodExchangeCheckpoints, wire.MethodReadNodeClock, wire.MethodRelay} {
		count -= counted.methodCounts[method]
	}
	return count
}

// TestControlTrafficGrowth takes two clusters through the same steps, and bounds what each step costs a single node.
func TestControlTrafficGrowth(t *testing.T) {
	if testing.Short() {
		t.Skip("takes two minutes and 7 GB of memory")
	}
	reference, large := measureCluster(t, referenceNodeCount, nil), measureCluster(t, *largeNodeCount, nil)
	nodeCount := float64(*largeNodeCount)
	growth := nodeCount / referenceNodeCount

	// The typical node does no more in a large cluster than in a small one. Its periodic heartbeats and checkpoints go on while a step takes longer.
	idleCounts := reference["idle"].median.methodCounts
	periodicRate := float64(idleCounts[wire.MethodHeartbeat]+idleCounts[wire.MethodExchangeCheckpoints]) / reference["idle"].duration.Seconds()
	countExtraPeriodic := func(step string) int {
		return int(periodicRate * max(large[step].duration-reference[step].duration, 0).Seconds())
	}
	for _, step := range []string{"wait", "initialize", "idle", "silence"} {
		assert.LessOrEqual(t, large[step].median.messageCount-countExtraPeriodic(step), reference[step].median.messageCount*3/2+10, step)
	}
	// A status takes ten times as long in the large cluster, so nearly all of its messages are periodic. Those have the limit of the idle step.
	largeStatus, referenceStatus := large["status"].median, reference["status"].median
	assert.LessOrEqual(t, largeStatus.messageCount, (referenceStatus.messageCount+countExtraPeriodic("status"))*3/2+10, "status")
	assert.LessOrEqual(t, countAperiodic(largeStatus), countAperiodic(referenceStatus)*3/2+6, "status without periodic messages")
	// Every node takes part in these steps, so the busiest one may grow with the cluster, but no faster.
	for _, step := range []string{"wait", "initialize", "status"} {
		assert.Less(t, float64(large[step].busiest.messageCount), 1.5*growth*float64(reference[step].busiest.messageCount), step)
	}
	// Only the directory's relays and the load reports make these depend on the size of the cluster.
	for _, step := range []string{"create", "move", "drain"} {
		assert.Less(t, float64(large[step].busiest.messageCount), 2*float64(reference[step].busiest.messageCount), step)
		assert.Less(t, float64(large[step].maxByteCount), 1.5*math.Sqrt(growth)*float64(reference[step].maxByteCount), step)
	}
	// Messages per second.
	assert.Less(t, large["wait"].getBusiestRate(), nodeCount)
	assert.Less(t, large["idle"].getBusiestRate(), 500.0)
	assert.Less(t, large["silence"].getBusiestRate(), 500.0)
	assert.Less(t, large["refresh"].getBusiestRate(), 1500.0)
}

// TestSlowFirstContact runs the steps on a network that needs up to 3 s to set up a path that has been idle for 30 s.
func TestSlowFirstContact(t *testing.T) {
	var mutex sync.Mutex
	type pathState struct{ readyAt, usedAt time.Time }
	paths := map[[2]string]pathState{}
	steps := measureCluster(t, *slowNodeCount, func(m *message) time.Duration {
		mutex.Lock()
		defer mutex.Unlock()
		ends, now := [2]string{min(m.from, m.to), max(m.from, m.to)}, time.Now()
		path := paths[ends]
		if now.Sub(path.usedAt) > 30*time.Second {
			path.readyAt = now.Add(rand.N(3 * time.Second))
		}
		paths[ends] = pathState{path.readyAt, now}
		return max(path.readyAt.Sub(now), 0)
	})
	for _, step := range []string{"initialize", "create", "move", "drain"} {
		assert.Less(t, steps[step].duration, time.Minute, step)
	}
}

// measuredCluster counts the traffic of each step.
type measuredCluster struct {
	*largeCluster
	meter   trafficMeter
	configs []*routing.Config // Of the buckets as created.
	steps   map[string]stepTraffic
}

func measureCluster(t *testing.T, nodeCount int, getPathDelay func(*message) time.Duration) map[string]stepTraffic {
	c := &measuredCluster{steps: map[string]stepTraffic{}}
	bubble.Run(t, func(t *testing.T) {
		c.largeCluster = newLargeCluster(t, nodeCount)
		defer c.close()
		c.network.onDelivery, c.network.getPathDelay = c.meter.countMessage, getPathDelay
		c.removeFaults()
		c.measureStep("wait", sleepFor(20*time.Second))
		c.measureStep("initialize", c.initializeNodes)
		time.Sleep(5 * time.Second) // Each node turns to its relay.
		c.measureStep("create", c.createBuckets)
		time.Sleep(10 * time.Second) // Each relay reads the feed of each source.
		c.measureStep("idle", sleepFor(idleDuration))
		c.measureStep("status", c.checkStatus)
		c.measureStep("refresh", c.refreshConfigs)
		c.measureStep("move", c.moveBuckets)
		c.measureStep("silence", c.silenceNode)
		c.measureStep("drain", c.drainNodes)
		require.NoError(t, waitUntil(progressTimeout, c.checkSettled))
	})
	require.NoError(t, c.checkPromises())
	return c.steps
}

func sleepFor(duration time.Duration) func(context.Context) {
	return func(context.Context) { time.Sleep(duration) }
}

func (c *measuredCluster) measureStep(name string, perform func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	start := time.Now()
	c.meter.restartCounts(c.names)
	perform(ctx)
	counted := c.meter.restartCounts(nil)
	step := stepTraffic{duration: time.Since(start), median: counted[len(counted)/2], busiest: counted[len(counted)-1]}
	for _, current := range counted {
		step.maxByteCount = max(step.maxByteCount, current.byteCount)
	}
	c.steps[name] = step
	c.t.Logf("%d nodes, %s: %v, at most %d KB\nmedian  %v\nbusiest %v", len(c.names), name, step.duration.Round(time.Millisecond),
		step.maxByteCount/1000, step.median, step.busiest)
}

func (c *measuredCluster) createBuckets(ctx context.Context) {
	c.runConcurrently(*largeBucketCount, func(admin *adminapi.Client, index int) error {
		_, err := admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: fmt.Sprint("bucket-", index)})
		return err
	})
	var err error
	c.configs, err = c.admins[len(c.admins)-1].ListConfigs(ctx, "")
	require.NoError(c.t, err)
	require.Len(c.t, c.configs, *largeBucketCount)
	c.waitForAllNodes(3*time.Second, "knows every bucket", func(running *node.Node) bool { return len(running.Directory.ListConfigs()) > len(c.configs) })
}

func (c *measuredCluster) checkStatus(ctx context.Context) {
	c.runConcurrently(len(c.admins), func(admin *adminapi.Client, _ int) error {
		status, err := admin.GetStatus(ctx, adminapi.StatusRequest{})
		if err == nil && (status.Health != adminapi.HealthOK || len(status.Nodes) != len(c.names)) {
			return fmt.Errorf("status is %s with %d nodes, expected ok with %d", status.Health, len(status.Nodes), len(c.names))
		}
		return err
	})
}

// refreshConfigs asks every node for a newer config five times a second, as clients do that cannot reach a bucket.
func (c *measuredCluster) refreshConfigs(ctx context.Context) {
	transport := &endpoint{network: c.network, name: "client", principal: rpc.Principal{IsPeer: true}}
	header := wire.Encode(&wire.LookupRequest{PartitionID: c.configs[0].PartitionID, KnownVersion: c.configs[0].Version})
	c.runConcurrently(len(c.names), func(_ *adminapi.Client, index int) error {
		for range 25 {
			response, err := wire.Call(ctx, transport, c.names[index], rpc.Request{Method: wire.MethodLookup, Header: header, Timeout: commandTimeout})
			if err == nil {
				_, err = wire.DecodeResponse(response, nil)
			}
			if err != nil {
				return err
			}
			time.Sleep(200 * time.Millisecond)
		}
		return nil
	})
}

func (c *measuredCluster) moveBuckets(ctx context.Context) {
	c.runConcurrently(concurrentMoveCount, func(admin *adminapi.Client, index int) error {
		config := c.configs[index]
		started, err := admin.MoveBucket(ctx, adminapi.MoveRequest{Name: config.Name, From: config.Sources[0].NodeID})
		if err == nil {
			_, err = admin.WaitForMove(ctx, started, nil)
		}
		return err
	})
	time.Sleep(3 * time.Second) // The configs reach every node, and the outgoing copies are discarded.
}

// silenceNode requires that the placer moves nothing off a node that is silent for a minute.
func (c *measuredCluster) silenceNode(ctx context.Context) {
	expected := c.monitor.listNewestConfigs()
	silent := c.configs[0].Sources[1].NodeID
	silence := c.network.dropMessages(matchCrossing(string(silent)))
	time.Sleep(time.Minute)
	nodes, err := c.admins[0].ListNodes(ctx)
	require.NoError(c.t, err)
	for _, listed := range nodes {
		require.Equal(c.t, listed.ID == silent, listed.State == adminapi.NodeDown, "node %s is down", listed.ID)
	}
	silence.releaseMessages()
	for _, config := range expected {
		require.Same(c.t, config, c.monitor.getNewestByID(config.PartitionID))
	}
}

func (c *measuredCluster) drainNodes(ctx context.Context) {
	c.runConcurrently(drainedNodeCount, func(admin *adminapi.Client, index int) error {
		nodeID := c.configs[index].Sources[2].NodeID
		if _, err := admin.DrainNode(ctx, adminapi.DrainRequest{NodeID: nodeID}); err != nil {
			return err
		}
		return admin.WaitForDrain(ctx, nodeID, nil)
	})
}
