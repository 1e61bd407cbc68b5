package dispatch

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// largeCluster is one client's Transport to nodes in cells. Bucket i has partition ID i+firstPartitionID.
type largeCluster struct {
	configs []*routing.Config

	mutex       sync.Mutex
	isConnected map[string]bool
	routeCounts routeCounts
}

// routeCounts counts reads by where they went. Those that waited for a handshake count twice.
type routeCounts struct{ cell, thirdCopy, forwarded, dialed float64 }

const firstPartitionID = 100

func createLargeCluster(t *testing.T, nodeCount int) *largeCluster {
	cluster, random := &largeCluster{isConnected: map[string]bool{}}, rand.New(rand.NewPCG(1, 1))
	for index := range 22 * nodeCount {
		cell, otherCell, zone := random.IntN(nodeCount/3), random.IntN(nodeCount/3), random.IntN(3)
		addresses := []string{strconv.Itoa(3*cell + (zone+1)%3), strconv.Itoa(3*cell + (zone+2)%3), strconv.Itoa(3*otherCell + zone)}
		config := createConfig(t, routing.PartitionID(index+firstPartitionID), 1, addresses...)
		config.Name = strconv.Itoa(index)
		config.SetCells(map[routing.NodeID]routing.CellID{routing.NodeID(addresses[0]): 1, routing.NodeID(addresses[1]): 1, routing.NodeID(addresses[2]): 2})
		cluster.configs = append(cluster.configs, config)
	}
	return cluster
}

func (c *largeCluster) IsConnected(address string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isConnected[address]
}

func (c *largeCluster) Connect(address string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isConnected[address] = true
}

func (c *largeCluster) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if request.Method == wire.MethodGet {
		target, _ := wire.PeekTarget(&request)
		config := c.configs[target.PartitionID-firstPartitionID]
		switch index := config.FindIndex(routing.NodeID(address)); {
		case index < 0:
			c.routeCounts.forwarded++
		case config.SelectCellSources().Contains(index):
			c.routeCounts.cell++
		default:
			c.routeCounts.thirdCopy++
		}
		if !c.isConnected[address] {
			c.routeCounts.dialed++
		}
	}
	c.isConnected[address] = true
	response := wire.EncodeResponse(nil, wire.NewError(wire.CodeNotFound, "no such key"))
	time.AfterFunc(testLatency, func() { done(response, nil) })
}

// sendReads resets routeCounts, and reads random buckets at rate reads a second.
func (c *largeCluster) sendReads(t *testing.T, dispatcher *Dispatcher, rate, seconds int) {
	for _, config := range c.configs {
		dispatcher.AdvanceConfig(config)
	}
	c.mutex.Lock()
	c.routeCounts = routeCounts{}
	c.mutex.Unlock()
	for range rate * seconds {
		_, err := dispatcher.Get(context.Background(), strconv.Itoa(rand.N(len(c.configs))), "key", GetOptions{})
		require.Equal(t, wire.CodeNotFound, wire.GetCode(err), err)
		time.Sleep(time.Second/time.Duration(rate) - testLatency)
	}
}

// An app server of the main job sends 185 requests a second, so each of 900 nodes gets one in 5 s.
func TestBusyClientConnectsToAllNodesOfALargeCluster(t *testing.T) {
	const nodeCount, rate = 900, 185
	bubble.Run(t, func(t *testing.T) {
		cluster := createLargeCluster(t, nodeCount)
		dispatcher := New(Options{Transport: cluster, Seeds: []string{"0"}, ConnectionLimit: 2 * nodeCount})
		cluster.sendReads(t, dispatcher, rate, 120)
		cluster.sendReads(t, dispatcher, rate, 10)
		require.Greater(t, cluster.routeCounts.cell, 0.99*10*rate, "%+v", cluster.routeCounts)
		require.Greater(t, len(cluster.isConnected), nodeCount*99/100, "two nodes of each cell serve all reads, but not once one of them fails")
	})
}

// A server of the main job forwards 65 reads a second, so each of 900 nodes gets one in 14 s.
func TestBusyForwarderConnectsToAllNodesInTheBackground(t *testing.T) {
	const nodeCount, rate = 900, 65
	bubble.Run(t, func(t *testing.T) {
		cluster := createLargeCluster(t, nodeCount)
		dispatcher := New(Options{Transport: cluster, LocalAddress: "forwarder"})
		cluster.sendReads(t, dispatcher, rate, 90)
		cluster.sendReads(t, dispatcher, rate, 30)
		require.Less(t, cluster.routeCounts.dialed, 0.002*30*rate, "%+v", cluster.routeCounts)
		require.Greater(t, cluster.routeCounts.cell, 0.995*30*rate, "%+v", cluster.routeCounts)
	})
}
