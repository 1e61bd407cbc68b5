package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestChooserUsesDistinctNodesAndAsManyZonesAsExist(t *testing.T) {
	for zoneCount := 1; zoneCount <= 5; zoneCount++ {
		nodes := createNodes(60, zoneCount)
		for _, bucket := range createBuckets(t, nodes, 2000, 0, newRandom(1)) {
			require.Equal(t, min(zoneCount, 3), countZones(bucket.Sources))
			_, err := routing.NewConfig(bucket.ID, "bucket", 1, bucket.Sources, 0)
			require.NoError(t, err)
		}
		for _, node := range nodes {
			require.InDelta(t, 100, node.SourceCount, 10, "%d zones", zoneCount)
		}
	}
}

func TestChooserAvoidsDownAndFullNodes(t *testing.T) {
	nodes := createNodes(6, 3)
	nodes[0].IsDown, nodes[1].SpareBytes = true, -1
	createBuckets(t, nodes, 100, 0, newRandom(1))
	assert.Zero(t, nodes[0].SourceCount+nodes[1].SourceCount)
}

func TestChooserTakesAtMostOneDownNode(t *testing.T) {
	nodes := createNodes(3, 3)
	nodes[0].IsDown = true
	createBuckets(t, nodes, 1, 0, newRandom(1))
	nodes[1].IsDown = true
	_, err := placement.NewChooser(nodes, newRandom(1)).ChooseSources()
	assert.ErrorIs(t, err, placement.ErrTooFewNodes)
}

func listDestinations(nodes ...*placement.Node) (destinations []routing.Destination) {
	for _, node := range nodes {
		destinations = append(destinations, node.Destination)
	}
	return destinations
}

func TestChooseSystemSources(t *testing.T) {
	candidates := listDestinations(createNodes(12, 3)...)
	slices.SortStableFunc(candidates, func(left, right routing.Destination) int { return int(left.Zone[5]) - int(right.Zone[5]) })
	sources, err := placement.ChooseSystemSources(candidates)
	require.NoError(t, err)
	assert.Equal(t, []routing.Destination{candidates[0], candidates[4], candidates[8], candidates[1], candidates[5]}, sources)

	sources, err = placement.ChooseSystemSources(candidates[:4])
	require.NoError(t, err)
	assert.Len(t, sources, 3)

	_, err = placement.ChooseSystemSources(candidates[:2])
	assert.ErrorIs(t, err, placement.ErrTooFewNodes)
}

func TestChooseReplacementKeepsTheZone(t *testing.T) {
	nodes := createNodes(9, 3)
	config, err := routing.NewConfig(2, "bucket", 1, listDestinations(nodes[:3]...), 0)
	require.NoError(t, err)
	choose := func() (*placement.Node, error) {
		return placement.ChooseReplacement(nodes, config, nodes[0].NodeID, 100)
	}
	requireChoice := func(expected *placement.Node) {
		t.Helper()
		actual, err := choose()
		require.NoError(t, err)
		require.Same(t, expected, actual)
	}
	nodes[3].ByteCount, nodes[6].ByteCount = 20, 10
	requireChoice(nodes[6])
	nodes[6].IsBusy = true
	requireChoice(nodes[3])
	nodes[3].IsDown = true
	_, err = choose()
	require.ErrorIs(t, err, placement.ErrBusy)
	nodes[3].SpareBytes, nodes[6].SpareBytes = 99, 99
	requireChoice(nodes[4])
	nodes = nodes[:4]
	_, err = choose()
	require.ErrorIs(t, err, placement.ErrTooFewNodes)
	nodes = nodes[:3]
	_, err = choose()
	require.ErrorContains(t, err, "add a node")
}

func TestComputeSpareBytesLeavesAReserve(t *testing.T) {
	assert.Equal(t, int64(850), placement.ComputeSpareBytes(0, 1000))
	assert.Negative(t, placement.ComputeSpareBytes(860, 140))
}

func TestChooserPlacesBucketsInProportionToSpareBytes(t *testing.T) {
	for _, nodeCount := range []int{6, 60} {
		nodes, totalBytes := createNodes(nodeCount, 3), int64(0)
		for index, node := range nodes {
			node.SpareBytes = []int64{1e12, 20e12, 4e12, 4e12}[index/3%4]
			totalBytes += node.SpareBytes
		}
		createBuckets(t, nodes, 10_000, 0, newRandom(1))
		for _, node := range nodes {
			assert.InEpsilon(t, 30_000*float64(node.SpareBytes)/float64(totalBytes), node.SourceCount, 0.1, "%s of %d nodes", node.NodeID, nodeCount)
		}
	}
}

func TestChooseReplacementFillsDisksInProportionToCapacity(t *testing.T) {
	for _, byteCount := range []int64{0, 1e9} {
		nodes := createNodes(9, 3)
		nodes[3].CapacityBytes, nodes[6].CapacityBytes = 1e12, 4e12
		config, err := routing.NewConfig(2, "bucket", 1, listDestinations(nodes[:3]...), 0)
		require.NoError(t, err)
		for range 100 {
			node, err := placement.ChooseReplacement(nodes, config, nodes[0].NodeID, byteCount)
			require.NoError(t, err)
			node.AddSource(byteCount)
		}
		assert.Equal(t, []int{20, 80}, []int{nodes[3].SourceCount, nodes[6].SourceCount}, "buckets of %d bytes", byteCount)
	}
}
