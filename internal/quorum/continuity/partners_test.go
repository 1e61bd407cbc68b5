package continuity

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestPartnersSpreadOverNodesAndZones(t *testing.T) {
	nodes := make([]routing.Destination, 1000)
	for index := range nodes {
		nodes[index] = routing.Destination{NodeID: routing.NodeID(fmt.Sprint("node-", index)), Zone: fmt.Sprint(index / 334)}
	}
	sessionCounts := map[routing.NodeID]int{}
	for _, node := range nodes {
		selector, zoneCounts := partnerSelector{isOpening: map[routing.NodeID]bool{}}, map[string]int{}
		selector.setCandidates(rankCandidates(node.NodeID, nodes), time.Time{})
		partners := selector.selectOpenings(new(State))
		require.Len(t, partners, partnerCount)
		for _, partner := range partners {
			require.NotEqual(t, node.NodeID, partner.NodeID)
			sessionCounts[partner.NodeID]++
			zoneCounts[partner.Zone]++
		}
		require.ElementsMatch(t, []int{2, 3, 3}, slices.Collect(maps.Values(zoneCounts)))
	}
	require.LessOrEqual(t, slices.Max(slices.Collect(maps.Values(sessionCounts))), 3*partnerCount)
}

func TestPartnersSpreadOverHostsOfOneZone(t *testing.T) {
	nodes := []routing.Destination{{NodeID: "store-1", Address: "10.0.0.1:7400"}, {NodeID: "store-2", Address: "10.0.0.2:7400"}}
	for index := range 100 {
		nodes = append(nodes, routing.Destination{NodeID: routing.NodeID(fmt.Sprint("store-3-", index)), Address: fmt.Sprint("10.0.0.3:", 7400+index)})
	}
	for _, node := range nodes[1:] {
		require.Contains(t, rankCandidates(node.NodeID, nodes)[:3], nodes[0])
	}
}

func TestPeersWithMostSharedPartitionsArePreferred(t *testing.T) {
	var ranked []routing.Destination
	for _, name := range "abcdefgh" {
		ranked = append(ranked, routing.Destination{NodeID: routing.NodeID(name)})
	}
	peers := map[routing.NodeID]Peer{"c": {PartitionCount: 1}, "d": {PartitionCount: 1}, "e": {PartitionCount: 1}, "g": {PartitionCount: 5}, "h": {PartitionCount: 70}}
	var order routing.NodeID
	for _, candidate := range preferPeers(ranked, peers) {
		order += candidate.NodeID
	}
	require.EqualValues(t, "hgcdabef", order)
}
