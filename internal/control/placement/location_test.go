package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// createServers returns the nodes of hostCount servers with diskCount disks each, which take zoneCount zones in turn.
func createServers(hostCount, diskCount, zoneCount int) []*placement.Node {
	nodes := createNodes(hostCount*diskCount, 1)
	for index, node := range nodes {
		node.Address, node.Zone = fmt.Sprintf("host-%d:%d", index/diskCount, 7400+index%diskCount), fmt.Sprint(index/diskCount%zoneCount)
	}
	return nodes
}

func countHosts(sources []routing.Destination) int {
	hosts := map[placement.Location]bool{}
	for _, source := range sources {
		hosts[placement.GetLocation(source.Zone, source.Address)] = true
	}
	return len(hosts)
}

func TestNewSourcesAvoidSharedHosts(t *testing.T) {
	for zoneCount := 1; zoneCount <= 2; zoneCount++ {
		nodes := createServers(3, 12, zoneCount)
		for _, bucket := range createBuckets(t, nodes, 100, 0, newRandom(1)) {
			require.Equal(t, 3, countHosts(bucket.Sources))
			config := &routing.Config{}
			for _, source := range bucket.Sources {
				config.Sources = append(config.Sources, routing.Source{NodeID: source.NodeID, Address: source.Address, Zone: source.Zone})
			}
			replacement, err := placement.ChooseReplacement(nodes, config, bucket.Sources[0].NodeID, 1)
			require.NoError(t, err)
			require.Equal(t, 3, countHosts(append(slices.Clone(bucket.Sources[1:]), replacement.Destination)))
			child, err := placement.ChooseChildSources(nodes, config, placement.Child{})
			require.NoError(t, err)
			require.Equal(t, 3, countHosts(child))
		}
	}
	var candidates []routing.Destination
	for _, node := range createServers(5, 12, 1) {
		candidates = append(candidates, node.Destination)
	}
	system, err := placement.ChooseSystemSources(candidates)
	require.NoError(t, err)
	require.Equal(t, 5, countHosts(system))
}

func TestRebalanceSpreadsOverHostsAndNoMoveGivesOneUp(t *testing.T) {
	for _, initialHostCount := range []int{1, 2, 3} {
		nodes := createServers(5, 4, 1)
		buckets := createBuckets(t, nodes[:4*initialHostCount], 500, 1000, newRandom(2))
		plan := placement.PlanRebalance(nodes, buckets)
		require.LessOrEqual(t, plan.After.Bytes, placement.Tolerance)
		for _, move := range plan.Moves {
			sources := buckets[move.PartitionID-2].Sources
			hostCount := countHosts(sources)
			destination := nodes[slices.IndexFunc(nodes, func(node *placement.Node) bool { return node.NodeID == move.To })]
			sources[slices.IndexFunc(sources, func(source routing.Destination) bool { return source.NodeID == move.From })] = destination.Destination
			require.GreaterOrEqual(t, countHosts(sources), hostCount)
		}
		for _, bucket := range buckets {
			require.Equal(t, 3, countHosts(bucket.Sources))
		}
	}
}
