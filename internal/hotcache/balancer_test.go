package hotcache

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

const nodeCapacity = 10_000 // Reads per second.

type modelNode struct {
	balancer *Balancer
	mux      wire.Mux
	load     atomic.Uint32
	isDown   atomic.Bool
}

// modelCluster spreads one bucket's reads evenly over its sources and the cache nodes that the first source names.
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
	for index := range 40 {
		destinations = append(destinations, routing.Destination{NodeID: routing.NodeID(fmt.Sprint(index)), Address: fmt.Sprint(index)})
	}
	var err error
	cluster.config, err = routing.NewConfig(7, "clips", 1, destinations[:3], 0)
	require.NoError(t, err)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	for _, destination := range destinations {
		node := new(modelNode)
		node.balancer = NewBalancer(BalancerOptions{NodeID: destination.NodeID, Transport: cluster,
			GetConfig:    func(routing.BucketID) *routing.Config { return cluster.config },
			ListNodes:    func() []routing.Destination { return destinations },
			GetQueueLoad: func() uint8 { return uint8(node.load.Load()) }})
		node.balancer.Register(&node.mux)
		cluster.nodes[destination.Address] = node
		tasks.Go(func() { node.balancer.Run(t.Context()) })
	}
	return cluster
}

func (c *modelCluster) listCacheNodes() []string {
	return (*c.nodes["0"].balancer.cacheNodes.Load())[7]
}

// offerLoad returns the fraction of rate that was served at the end of duration.
func (c *modelCluster) offerLoad(rate int, duration time.Duration) (servedFraction float64) {
	const stepsPerSecond = 20
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / stepsPerSecond) {
		serving := append([]string{"0", "1", "2"}, c.listCacheNodes()...)
		offeredRate := rate / len(serving)
		for address, node := range c.nodes {
			load := uint8(0)
			if slices.Contains(serving, address) {
				load = uint8(min(max(offeredRate-nodeCapacity/2, 0)*256/nodeCapacity, 255))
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
	synctest.Test(t, func(t *testing.T) {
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
		require.Equal(t, failed, cluster.nodes[failed].balancer.SampleCacheNodes(7, failed)[0])
		cluster.nodes[failed].isDown.Store(true)
		cluster.offerLoad(9*nodeCapacity, 2*time.Second)
		require.NotContains(t, cluster.listCacheNodes(), failed)

		cluster.offerLoad(nodeCapacity, 10*time.Second)
		require.Empty(t, cluster.listCacheNodes())
		cluster.messageCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(t, cluster.messageCount.Load())
	})
}

func TestLoadFromOtherBucketsAddsNoCacheNodes(t *testing.T) {
	var bucket scaler
	bucket.updateCount([]Demand{{ReadRate: 5000, Share: 0.1, Load: 255}}, 1)
	require.Zero(t, bucket.cacheNodeCount)
}
