package placement_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestRebalanceFillsNewNodesWithNearMinimalMovement(t *testing.T) {
	for _, size := range []struct{ oldCount, newCount, zoneCount, bucketCount int }{
		{12, 15, 3, 600}, {3, 12, 3, 2000}, {6, 9, 3, 20_000}, {8, 10, 1, 500}, {8, 10, 2, 500}, {20, 25, 5, 1000}, {900, 999, 3, 20_000},
	} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			nodes := createNodes(size.newCount, size.zoneCount)
			buckets := createBuckets(t, nodes[:size.oldCount], size.bucketCount, 0, newRandom(1))
			plan := placement.PlanRebalance(nodes, buckets)
			balanced := applyPlan(t, nodes, buckets, plan)
			deviations, _ := measureDeviations(nodes, balanced)
			assert.LessOrEqual(t, findWorst(deviations), placement.Tolerance)
			assert.InDelta(t, findWorst(deviations), plan.After.Bytes, 1e-6)
			assert.InDelta(t, 1, plan.Before.Bytes, 0.5+float64(size.newCount/size.oldCount))
			moved, toMean, toTolerance := measureMovement(nodes, buckets, plan)
			t.Logf("%d moves of %.4f of the bytes; minimum %.4f for the tolerance, %.4f for the mean", len(plan.Moves), moved, toTolerance, toMean)
			assert.LessOrEqual(t, moved, 1.15*toTolerance)
			assert.Empty(t, placement.PlanRebalance(nodes, balanced).Moves, "a second rebalance moves data")
		})
	}
}

func TestRebalanceEvensOutBytesAndRequestsTogether(t *testing.T) {
	for seed := range uint64(20) {
		nodes := createNodes(15, 3)
		buckets := createBuckets(t, nodes[:12], 1000, 10_000, newRandom(seed))
		plan := placement.PlanRebalance(nodes, buckets)
		byteDeviations, requestDeviations := measureDeviations(nodes, applyPlan(t, nodes, buckets, plan))
		assert.LessOrEqual(t, findWorst(byteDeviations), placement.Tolerance, "seed %d", seed)
		assert.LessOrEqual(t, findWorst(requestDeviations), placement.Tolerance, "seed %d", seed)
		moved, toMean, _ := measureMovement(nodes, buckets, plan)
		assert.LessOrEqual(t, moved, 1.1*toMean, "seed %d", seed)
	}
}

func TestRebalanceBalancesBytesBesideBucketsThatAreTooBusy(t *testing.T) {
	nodes := createNodes(999, 3)
	buckets := createBuckets(t, nodes[:900], 20_000, 265_000, newRandom(1))
	plan := placement.PlanRebalance(nodes, buckets)
	byteDeviations, _ := measureDeviations(nodes, applyPlan(t, nodes, buckets, plan))
	moved, toMean, _ := measureMovement(nodes, buckets, plan)
	t.Logf("%d moves of %.4f of the bytes; %.4f reach the mean in bytes alone; %+v to %+v", len(plan.Moves), moved, toMean, plan.Before, plan.After)
	assert.LessOrEqual(t, findWorst(byteDeviations), placement.Tolerance)
	assert.LessOrEqual(t, plan.After.Requests, plan.Before.Requests)
	assert.LessOrEqual(t, moved, 1.5*toMean)
}

func TestRebalanceNeverFillsADisk(t *testing.T) {
	nodes := createNodes(9, 3)
	buckets := createBuckets(t, nodes[:6], 300, 0, newRandom(1))
	nodes[6].SpareBytes, nodes[7].SpareBytes = 100e9, -1
	plan := placement.PlanRebalance(nodes, buckets)
	applyPlan(t, nodes, buckets, plan)
	receivers := map[routing.NodeID]bool{}
	for _, move := range plan.Moves {
		receivers[move.To] = true
	}
	assert.True(t, receivers[nodes[6].NodeID] && receivers[nodes[8].NodeID] && !receivers[nodes[7].NodeID], "receivers: %v", receivers)
}

func TestRebalanceRestoresDistinctZones(t *testing.T) {
	nodes := createNodes(6, 3)
	buckets := createBuckets(t, []*placement.Node{nodes[0], nodes[1], nodes[3], nodes[4]}, 200, 0, newRandom(1))
	buckets[0].IsPinned = true
	for _, bucket := range applyPlan(t, nodes, buckets, placement.PlanRebalance(nodes, buckets))[1:] {
		require.Equal(t, 3, countZones(bucket.Sources))
	}
}

func TestRebalanceCountsSourcesOfEmptyBuckets(t *testing.T) {
	nodes := createNodes(6, 3)
	buckets := createBuckets(t, nodes[:3], 100, 0, newRandom(1))
	for index := range buckets {
		buckets[index].ByteCount = 0
	}
	plan := placement.PlanRebalance(nodes, buckets)
	assert.InDelta(t, 3*47, len(plan.Moves), 6)
	assert.LessOrEqual(t, plan.After.Bytes, placement.Tolerance)
}

func TestRebalanceComparesNodesWithinUnequalZones(t *testing.T) {
	nodes := createNodes(7, 3)
	buckets := createBuckets(t, nodes[:6], 500, 0, newRandom(1))
	plan := placement.PlanRebalance(nodes, buckets)
	applyPlan(t, nodes, buckets, plan)
	assert.LessOrEqual(t, plan.After.Bytes, placement.Tolerance)
}

func TestRebalanceIsDeterministicAndAcceptsEmptyInput(t *testing.T) {
	nodes := createNodes(15, 3)
	buckets := createBuckets(t, nodes[:12], 1000, 10_000, newRandom(1))
	assert.Equal(t, placement.PlanRebalance(nodes, buckets), placement.PlanRebalance(nodes, buckets))
	assert.Empty(t, placement.PlanRebalance(nil, buckets).Moves)
	assert.Empty(t, placement.PlanRebalance(nodes, nil).Moves)
}

func BenchmarkPlanRebalance(b *testing.B) {
	for _, size := range []struct{ oldCount, newCount, zoneCount int }{{1000, 1000, 3}, {900, 1000, 3}, {500, 1000, 3}, {900, 1000, 10}, {900, 1000, 1}, {6, 12, 3}} {
		b.Run(fmt.Sprintf("nodes=%d-to-%d/zones=%d", size.oldCount, size.newCount, size.zoneCount), func(b *testing.B) {
			nodes := createCellNodes(size.newCount, size.zoneCount)
			buckets := createBuckets(b, nodes[:size.oldCount], 20_000, 265_000, newRandom(1))
			var plan placement.Plan
			for b.Loop() {
				plan = placement.PlanRebalance(nodes, buckets)
			}
			moved, _, toTolerance := measureMovement(nodes, buckets, plan)
			b.ReportMetric(float64(len(plan.Moves)), "moves")
			b.ReportMetric(100*moved, "%moved")
			b.ReportMetric(100*toTolerance, "%bytes-minimum")
			b.ReportMetric(100*plan.After.Bytes, "%bytes-deviation")
		})
	}
}

func TestRebalanceFillsUnequalDisksToTheSameFraction(t *testing.T) {
	for _, zoneCount := range []int{1, 3} {
		nodes, totalCapacity := createNodes(12, zoneCount), 0.0
		buckets := createBuckets(t, nodes, 2000, 10_000, newRandom(1))
		for index, node := range nodes {
			node.CapacityBytes = []int64{10e12, 20e12, 40e12, 80e12}[index/3]
			totalCapacity += float64(node.CapacityBytes)
		}
		plan := placement.PlanRebalance(nodes, buckets)
		balanced := applyPlan(t, nodes, buckets, plan)
		deviations, _ := measureDeviations(nodes, balanced)
		for index, node := range nodes {
			share := float64(node.CapacityBytes) * float64(len(nodes)) / totalCapacity
			assert.InEpsilon(t, share, 1+deviations[index], placement.Tolerance, "%s in %d zones", node.NodeID, zoneCount)
		}
		assert.LessOrEqual(t, plan.After.Bytes, placement.Tolerance)
		assert.Empty(t, placement.PlanRebalance(nodes, balanced).Moves, "a second rebalance moves data")
	}
}
