package placement_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Parameters of the model in journal/designs/placement-scatter.md.
const (
	modelNodeCount       = 972 // Divisible by each group size.
	modelBucketCount     = 19_440
	modelRequestRate     = 250_000
	modelRepairBandwidth = 100e6  // Bytes per second into and out of each node.
	modelBatchWindow     = 1.3e-3 // One round trip, in seconds.
	modelFailuresPerYear = 0.04   // Per node.
	secondsPerYear       = 365 * 24 * 3600
)

// BenchmarkScatterWidth confines the production chooser to disjoint groups of nodes, and reports what the group size
// does to repair time, batching and the chance of loss. Run it with -benchtime 1x.
func BenchmarkScatterWidth(b *testing.B) {
	for _, groupSize := range []int{3, 6, 12, 27, 81, modelNodeCount} {
		b.Run(fmt.Sprintf("group=%d", groupSize), func(b *testing.B) {
			for b.Loop() {
				reportScatterModel(b, groupSize)
			}
		})
	}
}

func reportScatterModel(b *testing.B, groupSize int) {
	random, nodes := newRandom(1), createNodes(modelNodeCount, 3)
	buckets := createBuckets(b, createNodes(modelNodeCount, 3), modelBucketCount, modelRequestRate, random)
	var choosers []*placement.Chooser
	for group := range slices.Chunk(nodes, groupSize) {
		choosers = append(choosers, placement.NewChooser(group, random))
	}
	bucketsByNode, pairRates, copysets := map[routing.NodeID][]*placement.Bucket{}, map[[2]routing.NodeID]float64{}, map[[3]routing.NodeID]bool{}
	for index := range buckets {
		bucket := &buckets[index]
		var err error
		bucket.Sources, err = choosers[index%len(choosers)].ChooseSources()
		require.NoError(b, err)
		var copyset [3]routing.NodeID
		for sourceIndex, source := range bucket.Sources {
			copyset[sourceIndex], bucketsByNode[source.NodeID] = source.NodeID, append(bucketsByNode[source.NodeID], bucket)
			for _, other := range bucket.Sources {
				if other != source {
					pairRates[[2]routing.NodeID{source.NodeID, other.NodeID}] += bucket.RequestRate / 6
				}
			}
		}
		slices.Sort(copyset[:])
		copysets[copyset] = true
	}
	messageRate := 0.0
	for _, rate := range pairRates { // One message is in flight per pair, and arrivals are a Poisson process.
		messageRate += rate / (rate*modelBatchWindow + math.Exp(-rate*modelBatchWindow))
	}
	repairSeconds, lossesPerYear := 0.0, 0.0
	for _, node := range nodes {
		duration, lossChance := modelRepair(node.NodeID, bucketsByNode[node.NodeID])
		repairSeconds, lossesPerYear = repairSeconds+duration/modelNodeCount, lossesPerYear+modelFailuresPerYear*lossChance
	}
	b.ReportMetric(float64(len(pairRates))/modelNodeCount, "peers/node")
	b.ReportMetric(float64(len(copysets)), "copysets")
	b.ReportMetric(modelRequestRate/messageRate, "confirmations/message")
	b.ReportMetric(repairSeconds/60, "repair-minutes")
	b.ReportMetric(1e12*lossesPerYear, "independent-losses/1e12-years")
	b.ReportMetric(100*sampleCorrelatedLoss(nodes, copysets, random), "%loss-of-10-nodes")
}

// modelRepair returns the time to replace the sources of a dead node, and the chance that both survivors of
// one of its buckets fail before that bucket is repaired. Each bucket is read from its less busy survivor, smallest first.
func modelRepair(dead routing.NodeID, buckets []*placement.Bucket) (seconds, lossChance float64) {
	busyUntil, exposedUntil := map[routing.NodeID]float64{}, map[[2]routing.NodeID]float64{}
	slices.SortFunc(buckets, func(left, right *placement.Bucket) int { return int(left.ByteCount - right.ByteCount) })
	for _, bucket := range buckets {
		survivors := slices.DeleteFunc(slices.Clone(bucket.Sources), func(source routing.Destination) bool { return source.NodeID == dead })
		reader := survivors[0].NodeID
		if busyUntil[survivors[1].NodeID] < busyUntil[reader] {
			reader = survivors[1].NodeID
		}
		busyUntil[reader] += float64(bucket.ByteCount) / modelRepairBandwidth
		seconds = max(seconds, busyUntil[reader])
		pair := [2]routing.NodeID{min(survivors[0].NodeID, survivors[1].NodeID), max(survivors[0].NodeID, survivors[1].NodeID)}
		exposedUntil[pair] = max(exposedUntil[pair], busyUntil[reader])
	}
	const deadTimeoutSeconds = 600
	for _, exposure := range exposedUntil {
		failureChance := modelFailuresPerYear * (deadTimeoutSeconds + exposure) / secondsPerYear
		lossChance += failureChance * failureChance
	}
	return seconds, lossChance
}

// sampleCorrelatedLoss returns the chance that destroying ten random nodes at once destroys every copy of some bucket.
func sampleCorrelatedLoss(nodes []*placement.Node, copysets map[[3]routing.NodeID]bool, random *rand.Rand) float64 {
	const trialCount, failureCount = 200_000, 10
	lossCount, nodes := 0, slices.Clone(nodes)
	for range trialCount {
		var failed [failureCount]routing.NodeID
		for index := range failed {
			other := index + random.IntN(len(nodes)-index)
			nodes[index], nodes[other] = nodes[other], nodes[index]
			failed[index] = nodes[index].NodeID
		}
		slices.Sort(failed[:])
		if containsCopyset(failed[:], copysets) {
			lossCount++
		}
	}
	return float64(lossCount) / trialCount
}

func containsCopyset(sorted []routing.NodeID, copysets map[[3]routing.NodeID]bool) bool {
	for first := range sorted {
		for second := first + 1; second < len(sorted); second++ {
			for _, third := range sorted[second+1:] {
				if copysets[[3]routing.NodeID{sorted[first], sorted[second], third}] {
					return true
				}
			}
		}
	}
	return false
}
