package placement_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/placement"
)

// setCells gives the sources of buckets the current cells of nodes.
func setCells(buckets []placement.Bucket, nodes []*placement.Node) []placement.Bucket {
	cells := placement.MapCells(nodes)
	for _, bucket := range buckets {
		for index := range bucket.Sources {
			bucket.Sources[index].Cell = cells[bucket.Sources[index].NodeID]
		}
	}
	return buckets
}

func TestRebalanceBringsBucketsIntoCellsBusiestFirst(t *testing.T) {
	for _, size := range []struct{ nodeCount, zoneCount, bucketCount int }{{18, 3, 600}, {90, 3, 2000}, {20, 1, 600}, {20, 2, 600}, {30, 5, 1000}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			nodes := createNodes(size.nodeCount, size.zoneCount)
			buckets := createBuckets(t, nodes, size.bucketCount, 1, newRandom(1)) // This rate needs no balancing.
			placement.AssignCells(nodes)
			unpairedIndex := slices.IndexFunc(setCells(buckets, nodes), func(bucket placement.Bucket) bool { return createConfig(t, bucket.Sources).SelectCellSources() == 0 })
			plan := placement.PlanRebalance(nodes, buckets)
			balanced := applyPlan(t, nodes, buckets, plan)
			t.Logf("%d moves pair %d buckets; %+v to %+v", len(plan.Moves), plan.PairedCount, plan.Before, plan.After)
			assert.Greater(t, measureCellShare(t, balanced), 0.98)
			assert.Less(t, len(plan.Moves), plan.PairedCount*13/10)
			assert.LessOrEqual(t, plan.After.Bytes, placement.Tolerance)
			assert.InDelta(t, int(buckets[unpairedIndex].ID), int(plan.Moves[0].PartitionID), 5)
			assert.Empty(t, placement.PlanRebalance(nodes, balanced).Moves, "a second rebalance moves data")
		})
	}
}

func TestRebalanceFillsNewNodesAndKeepsTheCells(t *testing.T) {
	for _, size := range []struct{ oldCount, newCount, zoneCount int }{{3, 4, 3}, {3, 6, 3}, {12, 13, 3}, {12, 15, 3}, {12, 24, 3}, {8, 10, 2}, {9, 12, 1}, {20, 25, 5}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			nodes := createNodes(size.newCount, size.zoneCount)
			placement.AssignCells(nodes[:size.oldCount])
			buckets := createBuckets(t, nodes[:size.oldCount], 1000, 10_000, newRandom(1))
			markCellsUsed(nodes[:size.oldCount])
			placement.AssignCells(nodes)
			plan := placement.PlanRebalance(nodes, setCells(buckets, nodes))
			balanced := applyPlan(t, nodes, buckets, plan)
			moved, toMean, _ := measureMovement(nodes, buckets, plan)
			t.Logf("moved %.3f of the bytes, and %.3f reach the mean; %+v to %+v", moved, toMean, plan.Before, plan.After)
			assert.Greater(t, measureCellShare(t, balanced), 0.98)
			assert.LessOrEqual(t, plan.After.Bytes, placement.Tolerance)
			assert.LessOrEqual(t, moved, 1.6*toMean)
			if size.newCount == 6 || size.newCount == 15 { // All cells are complete, and no bucket exceeds a node's share of the requests.
				assert.LessOrEqual(t, plan.After.Requests, placement.Tolerance)
				assert.LessOrEqual(t, moved, toMean)
			}
		})
	}
}

func TestRebalanceGivesUpCellsForEvenDisks(t *testing.T) {
	nodes := createCellNodes(12, 3)
	buckets := createBuckets(t, nodes, 1000, 0, newRandom(1))
	for index, node := range nodes { // The large disks are in different cells.
		if node.CapacityBytes = 1e15; index%4 == 0 {
			node.CapacityBytes = 20e15
		}
	}
	plan := placement.PlanRebalance(nodes, buckets)
	balanced := applyPlan(t, nodes, buckets, plan)
	require.LessOrEqual(t, plan.After.Bytes, placement.Tolerance)
	assert.Greater(t, measureCellShare(t, balanced), 0.4)
	assert.Empty(t, placement.PlanRebalance(nodes, balanced).Moves, "a second rebalance moves data")
}

// Few buckets on zones of random sizes can be neither balanced nor all in cells.
func TestRepeatedRebalancesConverge(t *testing.T) {
	const maxPlanCount = 8
	for seed := range uint64(100) {
		random, nodes := newRandom(seed), createNodes(12, 1)
		for _, node := range nodes {
			node.Zone = fmt.Sprint(random.IntN(4))
		}
		buckets := createBuckets(t, nodes, 40, 10_000, random)
		placement.AssignCells(nodes)
		for range maxPlanCount {
			buckets = applyPlan(t, nodes, buckets, placement.PlanRebalance(nodes, buckets))
		}
		require.Empty(t, placement.PlanRebalance(nodes, buckets).Moves, "seed %d", seed)
	}
}

// In each of these clusters, the steps of one plan undo those of the previous one.
func TestRebalancesOfFewLargeBucketsDoNotAlternate(t *testing.T) {
	for _, seed := range []uint64{19, 97, 21011, 21133, 22079} {
		random := newRandom(seed)
		nodes, zoneCount := createNodes(6+random.IntN(15), 1), 2+random.IntN(4)
		for _, node := range nodes {
			if node.Zone = fmt.Sprint(random.IntN(zoneCount)); seed > 20000 {
				node.Address = fmt.Sprintf("10.0.%s.%d:7400", node.Zone, random.IntN(3))
			}
		}
		buckets := createBuckets(t, nodes, 5+random.IntN(100), 10_000, random)
		placement.AssignCells(nodes)
		for range 8 {
			buckets = applyPlan(t, nodes, buckets, placement.PlanRebalance(nodes, buckets))
		}
		assert.Empty(t, placement.PlanRebalance(nodes, buckets).Moves, "seed %d", seed)
	}
}
