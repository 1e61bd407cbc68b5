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

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

// createNodes returns nodeCount nodes with unlimited space that take zoneCount zones in turn.
func createNodes(nodeCount, zoneCount int) []*placement.Node {
	nodes := make([]*placement.Node, nodeCount)
	for index := range nodes {
		nodes[index] = &placement.Node{SpareBytes: math.MaxInt64 / 2,
			Destination: routing.Destination{NodeID: routing.NodeID(fmt.Sprintf("node-%04d", index)), Zone: fmt.Sprintf("zone-%d", index%zoneCount)}}
	}
	return nodes
}

// createBuckets places bucketCount buckets of log-normal size on nodes. Their requests sum to requestRate and follow
// Zipf 0.99, independently of size.
func createBuckets(t testing.TB, nodes []*placement.Node, bucketCount int, requestRate float64, random *rand.Rand) []placement.Bucket {
	chooser, buckets, weightSum := placement.NewChooser(nodes, random), make([]placement.Bucket, bucketCount), 0.0
	for index := range buckets {
		weightSum += math.Pow(float64(index+1), -0.99)
	}
	for index := range buckets {
		sources, err := chooser.ChooseSources()
		require.NoError(t, err)
		buckets[index] = placement.Bucket{ID: routing.PartitionID(index + 2), Sources: sources, ByteCount: int64(12e9 * math.Exp(random.NormFloat64())),
			RequestRate: requestRate * math.Pow(float64(index+1), -0.99) / weightSum}
	}
	return buckets
}

func countZones(sources []routing.Destination) int {
	zones := map[string]bool{}
	for _, source := range sources {
		zones[source.Zone] = true
	}
	return len(zones)
}

// applyPlan executes plan on a copy of buckets, and checks that each move is legal and loses no zone.
func applyPlan(t testing.TB, nodes []*placement.Node, buckets []placement.Bucket, plan placement.Plan) []placement.Bucket {
	buckets = slices.Clone(buckets)
	nodesByID, receivedBytes := map[routing.NodeID]*placement.Node{}, map[routing.NodeID]int64{}
	for _, node := range nodes {
		nodesByID[node.NodeID] = node
	}
	for _, move := range plan.Moves {
		bucket := &buckets[move.PartitionID-2]
		findSource := func(nodeID routing.NodeID) int {
			return slices.IndexFunc(bucket.Sources, func(source routing.Destination) bool { return source.NodeID == nodeID })
		}
		index, zoneCount := findSource(move.From), countZones(bucket.Sources)
		require.GreaterOrEqual(t, index, 0, "move %v has no source to move", move)
		require.Equal(t, -1, findSource(move.To), "move %v doubles a node", move)
		require.False(t, bucket.IsPinned)
		bucket.Sources = slices.Clone(bucket.Sources)
		bucket.Sources[index] = nodesByID[move.To].Destination
		require.GreaterOrEqual(t, countZones(bucket.Sources), zoneCount, "move %v loses a zone", move)
		receivedBytes[move.To] += bucket.ByteCount
		require.LessOrEqual(t, receivedBytes[move.To], nodesByID[move.To].SpareBytes, "move %v fills a disk", move)
	}
	return buckets
}

// measureDeviations returns each node's deviation from the mean of all nodes, in bytes and in requests.
func measureDeviations(nodes []*placement.Node, buckets []placement.Bucket) (byteDeviations, requestDeviations []float64) {
	measure := func(getSize func(placement.Bucket) float64) (deviations []float64) {
		sizes, total := map[routing.NodeID]float64{}, 0.0
		for _, bucket := range buckets {
			for _, source := range bucket.Sources {
				sizes[source.NodeID] += getSize(bucket)
				total += getSize(bucket)
			}
		}
		for _, node := range nodes {
			deviations = append(deviations, sizes[node.NodeID]*float64(len(nodes))/total-1)
		}
		return deviations
	}
	return measure(func(bucket placement.Bucket) float64 { return float64(bucket.ByteCount) }),
		measure(func(bucket placement.Bucket) float64 { return bucket.RequestRate })
}

func findWorst(deviations []float64) float64 {
	return max(slices.Max(deviations), -slices.Min(deviations))
}

// measureMovement returns the bytes that plan moves, and the fewest that bring the bytes of all nodes to the exact mean
// and to within the tolerance. All are fractions of the stored bytes.
func measureMovement(nodes []*placement.Node, buckets []placement.Bucket, plan placement.Plan) (moved, toMean, toTolerance float64) {
	total := 0.0
	for _, bucket := range buckets {
		total += float64(bucket.ByteCount) * routing.CopyCount
	}
	for _, move := range plan.Moves {
		moved += float64(move.ByteCount) / total
	}
	deviations, _ := measureDeviations(nodes, buckets)
	var surplus, deficit float64
	for _, deviation := range deviations {
		toMean += max(deviation, 0) / float64(len(nodes))
		surplus += max(deviation-placement.Tolerance, 0) / float64(len(nodes))
		deficit += max(-deviation-placement.Tolerance, 0) / float64(len(nodes))
	}
	return moved, toMean, max(surplus, deficit)
}
