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
