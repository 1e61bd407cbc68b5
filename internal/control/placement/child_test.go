package placement_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// createSplitCluster returns nodes with empty disks of 1,000 bytes, and a parent on the first three. Node nN is in zone N mod 3.
func createSplitCluster(nodeCount int) (nodes []*placement.Node, parent *routing.Config) {
	parent = new(routing.Config)
	for index := range nodeCount {
		node := &placement.Node{Destination: routing.Destination{NodeID: routing.NodeID(fmt.Sprint("n", index)), Zone: fmt.Sprint(index % 3)}, SpareBytes: 850, CapacityBytes: 1000}
		if nodes = append(nodes, node); index < routing.CopyCount {
			parent.Sources = append(parent.Sources, routing.Source{NodeID: node.NodeID, Zone: node.Zone})
		}
	}
	return nodes, parent
}

func chooseChildNodeIDs(t *testing.T, nodes []*placement.Node, parent *routing.Config, child placement.Child) (nodeIDs []routing.NodeID) {
	destinations, err := placement.ChooseChildSources(nodes, parent, child)
	require.NoError(t, err)
	for _, destination := range destinations {
		nodeIDs = append(nodeIDs, destination.NodeID)
	}
	return nodeIDs
}

func TestChildAvoidsLoadOnlyIfItBringsLoad(t *testing.T) {
	nodes, parent := createSplitCluster(9)
	nodes[3].Load, nodes[6].SpareBytes = 5000, 500
	nodes[7].SpareBytes, nodes[8].SpareBytes = 5, 5
	assert.ElementsMatch(t, []routing.NodeID{"n3", "n4", "n5"}, chooseChildNodeIDs(t, nodes, parent, placement.Child{ByteCount: 10}))
	assert.ElementsMatch(t, []routing.NodeID{"n6", "n4", "n5"}, chooseChildNodeIDs(t, nodes, parent, placement.Child{ByteCount: 10, Load: 3000}))
	assert.InDelta(t, 1000, nodes[6].Load, 1)
}

func TestChildrenOfAnEmptyBucketSpreadEvenly(t *testing.T) {
	nodes, parent := createSplitCluster(15)
	nodes[3].SpareBytes = 700
	counts := map[routing.NodeID]int{}
	for range 8 {
		chooseChildNodeIDs(t, nodes, parent, placement.Child{SiblingCounts: counts})
	}
	for _, node := range nodes[3:] {
		assert.Equal(t, 2, counts[node.NodeID], node.NodeID)
	}
}

func TestChildWaitsForAZoneAndNeedsThreeOtherNodes(t *testing.T) {
	nodes, parent := createSplitCluster(7)
	nodes[4].IsBusy = true
	_, err := placement.ChooseChildSources(nodes, parent, placement.Child{})
	require.ErrorIs(t, err, placement.ErrBusy)
	_, err = placement.ChooseChildSources(nodes[:4], parent, placement.Child{})
	require.ErrorIs(t, err, placement.ErrTooFewNodes)
	assert.Zero(t, nodes[3].SourceCount)
}

func TestChildKeepsTheZonesAndHostsOfItsParent(t *testing.T) {
	nodes, parent := createSplitCluster(6)
	nodes[5].Zone = nodes[4].Zone
	_, err := placement.ChooseChildSources(nodes, parent, placement.Child{})
	require.ErrorIs(t, err, placement.ErrColocated)

	for index, host := range []string{"a", "b", "c", "a", "a", "a"} {
		nodes[index].Zone, nodes[index].Address = "", fmt.Sprint(host, ":", index)
	}
	for index := range parent.Sources {
		parent.Sources[index].Zone, parent.Sources[index].Address = "", nodes[index].Address
	}
	_, err = placement.ChooseChildSources(nodes, parent, placement.Child{})
	require.ErrorIs(t, err, placement.ErrColocated)
	nodes[4].Address, nodes[5].Address = "b:4", "d:5"
	assert.ElementsMatch(t, []routing.NodeID{"n3", "n4", "n5"}, chooseChildNodeIDs(t, nodes, parent, placement.Child{}))
}

func TestMoveMayNotPutAllCopiesOnOneHost(t *testing.T) {
	nodes, config := createSplitCluster(5)
	for index, host := range []string{"a", "a", "b", "a", "c"} {
		nodes[index].Zone, nodes[index].Address = "", fmt.Sprint(host, ":", index)
	}
	for index := range config.Sources {
		config.Sources[index].Zone, config.Sources[index].Address = "", nodes[index].Address
	}
	require.ErrorIs(t, placement.CheckDestination(nodes, config, "n2", nodes[3].Destination), placement.ErrColocated)
	require.NoError(t, placement.CheckDestination(nodes, config, "n2", nodes[4].Destination))
	require.NoError(t, placement.CheckDestination(nodes, config, "n0", nodes[3].Destination))
	require.NoError(t, placement.CheckDestination(nodes[:4], config, "n2", nodes[3].Destination), "no other host is left")
}
