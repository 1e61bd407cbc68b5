package hotcache

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const nodeCapacity = 10_000 // Reads per second.

type modelNode struct {
	balancer *Balancer
	mux      wire.Mux
	load     atomic.Uint32
	stop     context.CancelFunc
	cpuTime  atomic.Int64
	isDown   atomic.Bool
}

// modelCluster spreads one bucket's reads evenly over the cache nodes that the first source names, or else over the sources.
type modelCluster struct {
	config       *routing.Config
	nodes        map[string]*modelNode
	messageCount atomic.Int64
}

func (c *modelCluster) IsConnected(string) bool { return true }

func (c *modelCluster) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	c.messageCount.Add(1)
	if c.nodes[address].isDown.Load() {
		done(rpc.Response{}, rpc.ErrNotSent)
		return
	}
	c.nodes[address].mux.ServeCall(context.Background(), &rpc.Call{Request: request, Principal: rpc.Principal{IsPeer: true},
		ReceivedAt: time.Now(), Respond: func(response rpc.Response) { done(response, nil) }})
}

func startModelCluster(t *testing.T) *modelCluster {
	cluster := &modelCluster{nodes: make(map[string]*modelNode)}
	var destinations []routing.Destination
	var addresses []string
	for index := range 40 {
		addresses = append(addresses, fmt.Sprint(index))
		destinations = append(destinations, routing.Destination{NodeID: routing.NodeID(fmt.Sprint(index)), Address: fmt.Sprint(index)})
	}
	var err error
	cluster.config, err = routing.NewConfig(7, "clips", 1, destinations[:3], 0)
	require.NoError(t, err)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	for _, destination := range destinations {
		node := new(modelNode)
		node.balancer = NewBalancer(BalancerOptions{NodeID: destination.NodeID, Address: destination.Address, Transport: cluster,
			GetConfig:    func(routing.PartitionID) *routing.Config { return cluster.config },
			ListNodes:    func() []string { return addresses },
			GetQueueLoad: func() uint8 { return uint8(node.load.Load()) }})
		node.balancer.Register(&node.mux)
		cluster.nodes[destination.Address] = node
		var ctx context.Context
		ctx, node.stop = context.WithCancel(t.Context())
		tasks.Go(func() {
			for clock.Sleep(ctx, BalanceInterval) == nil {
				node.balancer.FinishInterval(BalanceInterval, min(float64(node.cpuTime.Swap(0))/float64(BalanceInterval), 1))
			}
		})
	}
	return cluster
}

func (c *modelCluster) listCacheNodes() []string {
	return c.nodes["0"].balancer.view.Load().hotBuckets[7].cacheAddresses
}

// offerLoad returns the fraction of rate that was served at the end of duration.
func (c *modelCluster) offerLoad(rate int, duration time.Duration) (servedFraction float64) {
	const stepsPerSecond = 47 // No step coincides with the end of an interval.
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / stepsPerSecond) {
		serving := c.listCacheNodes()
		if len(serving) == 0 {
			serving = []string{"0", "1", "2"}
		}
		offeredRate := rate / len(serving)
		for address, node := range c.nodes {
			load := uint8(0)
			if slices.Contains(serving, address) {
				load = uint8(min(max(offeredRate-nodeCapacity/2, 0)*256/nodeCapacity, 255))
				node.cpuTime.Add(int64(time.Second) / stepsPerSecond * int64(min(offeredRate, nodeCapacity)) / nodeCapacity)
				for range min(offeredRate, nodeCapacity) / stepsPerSecond {
					node.balancer.RecordRead(7, 0)
				}
			}
			node.load.Store(uint32(load))
		}
		servedFraction = min(nodeCapacity/float64(offeredRate), 1)
	}
	return servedFraction
}

func TestCacheNodesFollowTheLoad(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cluster := startModelCluster(t)
		cluster.offerLoad(nodeCapacity, 2*time.Second)
		require.Empty(t, cluster.listCacheNodes())
		require.Zero(t, cluster.messageCount.Load())

		require.InDelta(t, 1, cluster.offerLoad(9*nodeCapacity, 3*time.Second), 0)
		for range 20 { // The set neither collapses nor keeps growing under a constant load.
			require.InDelta(t, 1, cluster.offerLoad(9*nodeCapacity, 500*time.Millisecond), 0)
			require.Less(t, len(cluster.listCacheNodes()), 25)
		}
		failed := cluster.listCacheNodes()[0]
		relays, _ := cluster.nodes[failed].balancer.ListUpstreams(7)
		require.Len(t, relays, 2)
		require.Contains(t, cluster.nodes[failed].balancer.SampleCacheNodes(7), failed)
		cluster.nodes[failed].isDown.Store(true)
		cluster.offerLoad(9*nodeCapacity, 2*time.Second)
		require.NotContains(t, cluster.listCacheNodes(), failed)

		cluster.offerLoad(nodeCapacity, 10*time.Second)
		require.Empty(t, cluster.listCacheNodes())
		cluster.offerLoad(0, announcementLifetime)
		cluster.messageCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(t, cluster.messageCount.Load())
	})
}

func TestCacheNodesOutliveTheirLeader(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cluster := startModelCluster(t)
		cluster.offerLoad(9*nodeCapacity, 4*time.Second)
		listMembers := func() []string {
			survivor := cluster.nodes["0"].balancer
			survivor.mutex.Lock()
			defer survivor.mutex.Unlock()
			return survivor.announcements[7].CacheAddresses
		}
		expected := listMembers()[:initialCacheNodeCount] // Later ones may leave as surplus.
		for _, address := range []string{"1", "2"} {
			cluster.nodes[address].stop()
			cluster.nodes[address].isDown.Store(true)
		}
		for range 50 {
			require.InDelta(t, 1, cluster.offerLoad(9*nodeCapacity, BalanceInterval), 0)
			require.Subset(t, listMembers(), expected)
			require.True(t, cluster.nodes[expected[0]].balancer.IsHot(7))
		}
	})
}

func TestLoadFromOtherBucketsAddsNoCacheNodes(t *testing.T) {
	require.False(t, Demand{RequestRate: 5000, Share: 0.1, Utilization: 1}.isSaturated())
}

func TestOnlyLessBusyNodesBecomeCacheNodes(t *testing.T) {
	now, led := time.Now(), newPlan(Leadership{}, DemandRequest{})
	utilizations := map[string]float64{"source": 0.95, "other source": 0.95, "a": 0.9, "b": 0.2, "c": 0.85, "d": 0.5, "e": 0.6}
	for address, utilization := range utilizations {
		led.recordReport(address, Demand{RequestRate: minBucketRate * 2, Utilization: utilization}, now)
	}
	led.updateCounts([]string{"source", "other source"}, true, func() []string { return slices.Collect(maps.Keys(utilizations)) }, now)
	require.Equal(t, []string{"b", "d", "e"}, led.members)
}

func TestOverloadedSourcesLeaveTheListOnceOtherNodesHaveReported(t *testing.T) {
	now, led := time.Now(), newPlan(Leadership{}, DemandRequest{})
	sources, others := []string{"x", "y", "z"}, []string{"a", "b", "c", "d"}
	updateMembers := func(reported []string) []string {
		now = now.Add(time.Second)
		for _, address := range reported {
			led.recordReport(address, Demand{Utilization: 0.1}, now)
		}
		for _, address := range slices.Concat(sources, led.members) {
			led.recordReport(address, Demand{RequestRate: 10 * minBucketRate, Share: 1, Utilization: 1}, now)
		}
		led.updateCounts(sources, true, func() []string { return slices.Concat(sources, others) }, now)
		return led.members
	}
	require.ElementsMatch(t, []string{"a", "x", "y", "z"}, updateMembers(others[:1]))
	require.ElementsMatch(t, others, updateMembers(others))
}

func TestBulkTransferFromOneSourcePollsNoCandidates(t *testing.T) {
	now, led := time.Now(), newPlan(Leadership{}, DemandRequest{})
	led.recordReport("a", Demand{RequestRate: 3 * minBucketRate, Share: 1, Utilization: 1}, now)
	led.recordReport("b", Demand{Utilization: 1}, now)
	require.Empty(t, led.updateCounts([]string{"a", "b"}, true, func() []string { return []string{"a", "b", "c"} }, now))
}

// TestRoundsKeepASourceBelowSaturation models callers that would each send 500 batches a second.
func TestRoundsKeepASourceBelowSaturation(t *testing.T) {
	const batchCost, otherUtilization = 400 * time.Microsecond, 0.3
	var interval time.Duration
	settle := func(callerCount float64) (utilization float64) {
		for range 20 {
			batchRate := callerCount / max(interval, 2*time.Millisecond).Seconds()
			utilization = otherUtilization + batchRate*batchCost.Seconds()
			interval = computeRoundInterval(interval, sourceRoundWeight*int(callerCount), min(utilization, 1), batchRate, time.Millisecond)
		}
		return utilization
	}
	require.Less(t, settle(5), 0.8)
	require.Less(t, settle(12), 0.8)
	settle(1)
	require.Zero(t, interval)
}

func TestRelaysBoundTheCallersOfTheSourcesAndFormNoLoop(t *testing.T) {
	var members []string
	for index := range 55 {
		members = append(members, fmt.Sprint("node-", index))
	}
	callerCounts := make(map[string]int)
	for _, address := range members {
		role := assignRole(7, members, 5, address, false)
		if len(role.upstreams) == 0 {
			require.NotContains(t, role.cacheAddresses, address)
			callerCounts["sources"]++
			continue
		}
		callerCounts[role.upstreams[0]]++
		for _, upstream := range role.upstreams {
			require.Less(t, computeRank(7, upstream), computeRank(7, address))
		}
	}
	require.Equal(t, 5, callerCounts["sources"])
	require.Equal(t, []int{5, 10}, slices.Compact(slices.Sorted(maps.Values(callerCounts))))
}
