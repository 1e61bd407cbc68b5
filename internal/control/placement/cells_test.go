package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func createCellNodes(nodeCount, zoneCount int) []*placement.Node {
	nodes := createNodes(nodeCount, zoneCount)
	placement.AssignCells(nodes)
	return nodes
}

func createConfig(t testing.TB, sources []routing.Destination) *routing.Config {
	config, err := routing.NewConfig(2, "bucket", 1, sources, 0)
	require.NoError(t, err)
	return config
}

// measureCellShare returns the share of buckets that have two sources in one cell.
func measureCellShare(t testing.TB, buckets []placement.Bucket) (share float64) {
	for _, bucket := range buckets {
		if createConfig(t, bucket.Sources).SelectCellSources() != 0 {
			share += 1 / float64(len(buckets))
		}
	}
	return share
}

func listCells(nodes []*placement.Node) (cells []routing.CellID) {
	for _, node := range nodes {
		cells = append(cells, node.Cell)
	}
	return cells
}

func markCellsUsed(nodes []*placement.Node) {
	for _, node := range nodes {
		node.CountCellSource(node.Cell)
	}
}

func TestCellsSpanZonesOrElseHosts(t *testing.T) {
	assert.Equal(t, []routing.CellID{1, 1, 1, 2, 2, 2, 3}, listCells(createCellNodes(7, 3)))
	assert.Equal(t, []routing.CellID{1, 1, 2, 2, 3, 3}, listCells(createCellNodes(6, 2)))
	nodes := createNodes(6, 1)
	for index, node := range nodes {
		node.Address = fmt.Sprintf("host-%d:%d", index/2, index)
	}
	placement.AssignCells(nodes)
	assert.Equal(t, []routing.CellID{1, 2, 1, 2, 1, 2}, listCells(nodes))
}

func TestNodesKeepTheirCellsWhileOthersJoinAndLeave(t *testing.T) {
	nodes := createNodes(12, 3)
	placement.AssignCells(nodes[3:])
	markCellsUsed(nodes[3:])
	placement.AssignCells(nodes)
	require.Equal(t, []routing.CellID{4, 4, 4, 1, 1, 1, 2, 2, 2, 3, 3, 3}, listCells(nodes))

	// Node 0 shares no partition yet, so it takes the position of node 6.
	remaining := slices.Delete(slices.Clone(nodes), 6, 7)
	placement.AssignCells(remaining)
	require.Equal(t, []routing.CellID{2, 4, 4, 1, 1, 1, 2, 2, 3, 3, 3}, listCells(remaining))

	// Node 6 returns after its replacement has received more sources.
	nodes[0].CountCellSource(2)
	nodes[0].CountCellSource(2)
	placement.AssignCells(nodes)
	assert.Equal(t, []routing.CellID{2, 4, 4, 1, 1, 1, 4, 2, 2, 3, 3, 3}, listCells(nodes))
}

func TestNodesThatKnowDifferentConfigsAgreeOnCells(t *testing.T) {
	for zoneCount := 1; zoneCount <= 5; zoneCount++ {
		nodes := createCellNodes(60, zoneCount)
		expected := listCells(nodes)
		markCellsUsed(slices.DeleteFunc(slices.Clone(nodes), func(node *placement.Node) bool { return node.Cell != 7 })[:2])
		placement.AssignCells(nodes)
		assert.Equal(t, expected, listCells(nodes), "%d zones", zoneCount)
	}
}

func TestChooserPutsTwoSourcesIntoOneCell(t *testing.T) {
	for zoneCount := 1; zoneCount <= 5; zoneCount++ {
		nodes := createCellNodes(60, zoneCount)
		buckets := createBuckets(t, nodes, 2000, 0, newRandom(1))
		assert.Greater(t, measureCellShare(t, buckets), 0.99, "%d zones", zoneCount)
		peers := map[routing.NodeID]bool{}
		for _, bucket := range buckets {
			require.Equal(t, min(zoneCount, 3), countZones(bucket.Sources))
			for _, source := range bucket.Sources {
				if slices.Contains(bucket.Sources, nodes[0].Destination) {
					peers[source.NodeID] = true
				}
			}
		}
		assert.Greater(t, len(peers), 30, "%d zones: the third copies do not spread", zoneCount)
		for _, node := range nodes {
			require.InDelta(t, 100, node.SourceCount, 10, "%d zones", zoneCount)
		}
	}
}

func TestChooserPrefersEvenDisksToCells(t *testing.T) {
	nodes := createCellNodes(30, 3)
	nodes[0].SpareBytes /= 10
	buckets := createBuckets(t, nodes, 9100, 0, newRandom(1))
	assert.InEpsilon(t, 100, nodes[0].SourceCount, 0.1)
	assert.Greater(t, measureCellShare(t, buckets), 0.99)
}

func TestChildHasTwoSourcesInOneCellUnlessThatIsOverloaded(t *testing.T) {
	nodes, parent := createSplitCluster(12)
	placement.AssignCells(nodes)
	nodes[3].SpareBytes, nodes[7].SpareBytes, nodes[11].SpareBytes, nodes[4].SpareBytes = 900, 900, 900, 880
	assert.ElementsMatch(t, []routing.NodeID{"n3", "n4", "n11"}, chooseChildNodeIDs(t, nodes, parent, placement.Child{}))
	for _, index := range []int{4, 5, 6, 8, 9, 10} {
		nodes[index].Load = 5000
	}
	assert.ElementsMatch(t, []routing.NodeID{"n3", "n7", "n11"}, chooseChildNodeIDs(t, nodes, parent, placement.Child{Load: 3000}))
}

func TestReplacementsKeepTheCellPatternAndSpreadOverTheZone(t *testing.T) {
	nodes := createCellNodes(90, 3)
	lostID, receivedCounts := nodes[0].NodeID, map[routing.NodeID]int{}
	var repaired []placement.Bucket
	for _, bucket := range createBuckets(t, nodes, 3000, 0, newRandom(1)) {
		config := createConfig(t, bucket.Sources)
		if index := config.FindIndex(lostID); index >= 0 {
			node, err := placement.ChooseReplacement(nodes[1:], config, lostID, 0)
			require.NoError(t, err)
			node.AddSource(0)
			receivedCounts[node.NodeID]++
			bucket.Sources[index] = node.Destination
			require.Equal(t, 3, countZones(bucket.Sources))
			repaired = append(repaired, bucket)
		}
	}
	assert.InDelta(t, 1, measureCellShare(t, repaired), 1e-9)
	assert.GreaterOrEqual(t, len(receivedCounts), 26)
	for nodeID, count := range receivedCounts {
		assert.LessOrEqual(t, count, 10, nodeID)
	}
}

func TestReplacementDoesNotWaitForACellmate(t *testing.T) {
	nodes := createCellNodes(12, 3)
	config := createConfig(t, listDestinations(nodes[0], nodes[1], nodes[8]))
	for _, expected := range []*placement.Node{nodes[6], nodes[3]} {
		actual, err := placement.ChooseReplacement(nodes, config, nodes[0].NodeID, 0)
		require.NoError(t, err)
		require.Same(t, expected, actual)
		actual.IsBusy = true
	}
}
