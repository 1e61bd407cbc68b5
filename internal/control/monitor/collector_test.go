package monitor_test

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

type fakeNode struct {
	routing.Destination
	copies     map[routing.PartitionID]monitor.CopyReport
	reporter   *monitor.Reporter
	leadership *monitor.Leadership
	collector  *monitor.Collector
	isSilent   bool
}

func (n *fakeNode) ReadNode() monitor.NodeReport             { return monitor.NodeReport{NodeID: n.NodeID} }
func (n *fakeNode) ReadCopies() iter.Seq[monitor.CopyReport] { return maps.Values(n.copies) }
func (n *fakeNode) ReadCopy(routing.PartitionID) (monitor.CopyReport, *routing.Config) {
	return monitor.CopyReport{}, nil
}

// fakeCluster is an rpc.Transport that serves load reports. Its first three nodes hold the system bucket.
type fakeCluster struct {
	nodes                       []*fakeNode
	byAddress                   map[string]*fakeNode
	systemConfig                *routing.Config
	countMutex                  sync.Mutex
	requestBytes, responseBytes int
}

func newFakeCluster(t *testing.T, nodeCount int) *fakeCluster {
	cluster := &fakeCluster{byAddress: map[string]*fakeNode{}}
	var destinations []routing.Destination
	for index := range nodeCount {
		name := fmt.Sprintf("node-%04d", index)
		node := &fakeNode{Destination: routing.Destination{NodeID: routing.NodeID(name), Address: name}, copies: map[routing.PartitionID]monitor.CopyReport{}}
		node.reporter, node.leadership = monitor.NewReporter(node), monitor.NewLeadership(node.Destination)
		node.collector = monitor.NewCollector(cluster, node.leadership, func() ([]routing.Destination, *routing.Config) { return destinations, cluster.systemConfig })
		cluster.nodes, cluster.byAddress[name], destinations = append(cluster.nodes, node), node, append(destinations, node.Destination)
	}
	var err error
	cluster.systemConfig, err = routing.NewConfig(routing.SystemBucketID, routing.SystemBucketName, 1, destinations[:3], 0)
	require.NoError(t, err)
	return cluster
}

func (c *fakeCluster) IsConnected(string) bool { return true }

func (c *fakeCluster) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	node, decoded := c.byAddress[address], new(monitor.ReportRequest)
	if node.isSilent {
		time.AfterFunc(request.Timeout, func() { done(rpc.Response{}, rpc.ErrTimeout) })
		return
	}
	_, err := decoded.UnmarshalMsg(request.Header)
	report := node.reporter.CreateReport(decoded)
	report.AdvisoryDigest = node.leadership.ObserveRequest(decoded)
	response := wire.EncodeResponse(&wire.Reply{Message: report}, err)
	if len(response.Header) > rpc.MaxFrameSize {
		response = wire.EncodeResponse(nil, wire.NewError(wire.CodeInvalid, "frame of %d bytes", len(response.Header)))
	}
	c.countMutex.Lock()
	c.requestBytes, c.responseBytes = c.requestBytes+len(request.Header), c.responseBytes+len(response.Header)
	c.countMutex.Unlock()
	done(response, nil)
}

// runLeaders lets each node that is not silent take its role and poll, once per poll interval, for duration.
func (c *fakeCluster) runLeaders(duration time.Duration) (leaders []routing.NodeID) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
		time.Sleep(monitor.GetPollInterval(len(c.nodes)))
		leaders = nil
		for _, node := range c.nodes {
			if node.isSilent {
				continue
			}
			if node.collector.CheckPeerAdvisories(context.Background(), c.systemConfig); node.leadership.UpdateRole(c.systemConfig, len(c.nodes)) {
				node.collector.PollNodes(context.Background(), false)
				leaders = append(leaders, node.NodeID)
			}
		}
	}
	return leaders
}

func (n *fakeNode) pollExactly() monitor.View {
	time.Sleep(time.Millisecond)
	return n.collector.PollNodes(context.Background(), true)
}

func TestViewFollowsChangesRemovalsAndRestarts(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cluster := newFakeCluster(t, 3)
		poller, node := cluster.nodes[0], cluster.nodes[1]
		for id := range routing.PartitionID(50_000) {
			node.copies[id+2] = monitor.CopyReport{PartitionID: id + 2, HasData: true, ByteCount: 1, WaitReason: strings.Repeat("w", 1000)}
		}
		require.Len(t, poller.pollExactly()[node.NodeID].Copies, 50_000, "a report beyond one frame is paged")

		cluster.responseBytes = 0
		node.copies[2] = monitor.CopyReport{PartitionID: 2, HasData: true, ByteCount: 7}
		node.copies[3] = monitor.CopyReport{PartitionID: 3}
		copies := poller.pollExactly()[node.NodeID].Copies
		assert.Equal(t, int64(7), copies[2].ByteCount)
		assert.Len(t, copies, 49_999)
		assert.Less(t, cluster.responseBytes, 1000, "unchanged copies were sent again")

		node.copies = map[routing.PartitionID]monitor.CopyReport{9: {PartitionID: 9, HasData: true}}
		node.reporter = monitor.NewReporter(node)
		assert.Len(t, poller.pollExactly()[node.NodeID].Copies, 1)
	})
}

func TestViewDropsCopiesThatANodeOmits(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cluster := newFakeCluster(t, 3)
		poller, node, latePoller := cluster.nodes[0], cluster.nodes[1], cluster.nodes[2]
		for id := range routing.PartitionID(10) {
			node.copies[id+2] = monitor.CopyReport{PartitionID: id + 2, HasData: true}
		}
		require.Len(t, latePoller.pollExactly()[node.NodeID].Copies, 10)
		for id := range routing.PartitionID(9) {
			delete(node.copies, id+2)
			require.Equal(t, node.copies, poller.pollExactly()[node.NodeID].Copies)
		}
		require.Equal(t, node.copies, latePoller.pollExactly()[node.NodeID].Copies)
	})
}

func TestRatesConvergeAndDecayToZero(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		node := newFakeCluster(t, 3).nodes[0]
		for second := range uint64(200) {
			time.Sleep(time.Second)
			node.copies[2] = monitor.CopyReport{PartitionID: 2, HasData: true, RequestCount: 100 * second, StaleRequestCount: 30 * second}
			node.pollExactly()
		}
		view := node.collector.GetView()
		load := view.GetLoad(&routing.Config{PartitionID: 2, Sources: []routing.Source{{NodeID: node.NodeID}}})
		assert.InDelta(t, 100, load.RequestRate, 1)
		assert.InDelta(t, 100, view[node.NodeID].Report.RequestRate, 1)
		assert.InDelta(t, 0.3, load.GetStaleShare(), 0.001)
		time.Sleep(10 * time.Minute)
		assert.Zero(t, node.pollExactly()[node.NodeID].Copies[2].RequestRate)
	})
}

func TestNextLeaderKeepsTheOutageTimes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cluster := newFakeCluster(t, 6)
		first, second, failed := cluster.nodes[0], cluster.nodes[1], cluster.nodes[5]
		failed.isSilent = true
		require.Equal(t, []routing.NodeID{first.NodeID}, cluster.runLeaders(5*time.Minute))
		assert.Equal(t, first.Address, cluster.nodes[4].leadership.GetLeaderAddress(6))

		first.isSilent = true
		require.Equal(t, []routing.NodeID{second.NodeID}, cluster.runLeaders(20*time.Second))
		view := second.collector.GetView()
		assert.True(t, view[failed.NodeID].IsDownFor(5*time.Minute))
		assert.True(t, view[first.NodeID].IsDown() && !view[first.NodeID].IsDownFor(20*time.Second))

		first.isSilent, failed.isSilent = false, false
		require.Len(t, cluster.runLeaders(20*time.Second), 1)
		assert.Zero(t, cluster.nodes[4].leadership.GetDownSince(failed.NodeID))
	})
}

func TestRestartOfTheLeaderKeepsTheOutageTimes(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cluster := newFakeCluster(t, 6)
		first, failed := cluster.nodes[0], cluster.nodes[5]
		failed.isSilent = true
		require.Equal(t, []routing.NodeID{first.NodeID}, cluster.runLeaders(5*time.Minute))

		first.leadership = monitor.NewLeadership(first.Destination)
		first.collector = monitor.NewCollector(cluster, first.leadership, func() (destinations []routing.Destination, _ *routing.Config) {
			for _, node := range cluster.nodes {
				destinations = append(destinations, node.Destination)
			}
			return destinations, cluster.systemConfig
		})
		leaders := cluster.runLeaders(20 * time.Second)
		require.Len(t, leaders, 1)
		assert.True(t, cluster.byAddress[string(leaders[0])].collector.GetView()[failed.NodeID].IsDownFor(5*time.Minute))
		time.Sleep(time.Minute) // Lets the outstanding polls time out.
	})
}

func TestIsolatedLeaderDeclaresNobodyDead(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cluster := newFakeCluster(t, 6)
		for _, node := range cluster.nodes[1:] {
			node.isSilent = true
		}
		cluster.runLeaders(time.Hour)
		for nodeID, node := range cluster.nodes[0].collector.GetView() {
			assert.Equal(t, nodeID != cluster.nodes[0].NodeID, node.IsDown())
			assert.False(t, node.IsDownFor(10*time.Second))
		}
		time.Sleep(time.Minute) // Lets the outstanding polls time out.
	})
}

func TestPollTrafficPerNodeIsConstantWhileAZoneIsDown(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		cluster := newFakeCluster(t, 1000)
		for index, node := range cluster.nodes {
			node.isSilent = index%3 == 2
		}
		cluster.runLeaders(time.Minute)
		cluster.requestBytes, cluster.responseBytes = 0, 0
		require.Len(t, cluster.runLeaders(time.Nanosecond), 1)
		assert.Less(t, cluster.requestBytes+cluster.responseBytes, 200*len(cluster.nodes))
		assert.NotZero(t, cluster.nodes[999].leadership.GetDownSince(cluster.nodes[998].NodeID))
		time.Sleep(time.Minute) // Lets the outstanding polls time out.
	})
}
