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
