package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// The planner and the splits learn how keys are distributed from samples, which depend only on the workload.
const (
	minSampleCount      = 4096
	samplesPerPartition = 64
	maxCountedKeyCount  = 20_000
)

// formatUploadKey returns the key of a sender's upload with that index. senderID has 48 random bits.
func formatUploadKey(order string, senderID uint64, index int) string {
	switch order {
	case spec.RandomKeys:
		const oddMultiplier = 0x9e3779b97f4a7c15 // The product is a permutation that scatters consecutive indexes.
		return fmt.Sprintf("%s%016x-%012x", spec.UploadPrefix, (senderID+uint64(index))*oddMultiplier, senderID)
	case spec.TimeOrderedKeys:
		return fmt.Sprintf("%s%016x-%012x-%x", spec.UploadPrefix, time.Now().UnixNano(), senderID, index)
	}
	return fmt.Sprintf("%s%012x-%08x", spec.UploadPrefix, senderID, index)
}

// sampleRequestKeys returns keys that are distributed as those of the requests to the bucket.
func (b *bucket) sampleRequestKeys(mix *spec.Mix, partitionCount int) []string {
	random, operations := rand.New(rand.NewPCG(0, 0)), newWeightedChoice(mix.ListWeights())
	keys := make([]string, max(minSampleCount, samplesPerPartition*partitionCount))
	for index := range keys {
		if operation := spec.Operation(operations.drawIndex(random)); operation == spec.Upload || operation == spec.RecentGet || operation == spec.Conditional {
			keys[index] = formatUploadKey(b.group.UploadKeys, random.Uint64()>>16, index)
		} else {
			keys[index] = b.getKey(b.group.popularity.drawRank(random))
		}
	}
	return keys
}

// samplePreloadedKeys returns evenly spaced keys.
func (b *bucket) samplePreloadedKeys() []string {
	keys := make([]string, min(b.group.ObjectCount, maxCountedKeyCount))
	for index := range keys {
		keys[index] = b.formatKey(uint64(index) * uint64(b.group.ObjectCount) / uint64(len(keys)))
	}
	return keys
}

// estimateObjectCount returns how many preloaded objects lie in keys.
func (b *bucket) estimateObjectCount(keys routing.Interval) int {
	if keys.IsWhole() || b.group.ObjectCount == 0 {
		return b.group.ObjectCount
	} else if count, isKnown := b.objectCounts.Load(keys); isKnown {
		return count.(int)
	}
	sample := b.samplePreloadedKeys()
	sampleCount := len(sample)
	count := len(slices.DeleteFunc(sample, func(key string) bool { return !keys.ContainsKey(key) })) * b.group.ObjectCount / sampleCount
	b.objectCounts.Store(keys, count)
	return count
}

// estimateWeights adds to weights the fraction of all requests that goes to each partition of the bucket.
func (b *bucket) estimateWeights(mix *spec.Mix, weights map[*partition]float64) {
	partitions := b.listPartitions()
	if len(partitions) == 1 {
		weights[partitions[0]] = b.weight
		return
	}
	keys := b.sampleRequestKeys(mix, len(partitions))
	for _, key := range keys {
		weights[b.findKeyPartition(key)] += b.weight / float64(len(keys))
	}
}

// computeSplitPoints returns the routing keys that divide keys into partCount equal parts, or into fewer if one key fills a part.
func (b *bucket) computeSplitPoints(keys []string, partCount int) (points []string) {
	keySpace := b.getRoot().getKeys()
	for index := range keys {
		keys[index] = keySpace.ComputeRoutingKey(keys[index])
	}
	slices.Sort(keys)
	for part := 1; part < partCount; part++ {
		points = append(points, keys[part*len(keys)/partCount])
	}
	return slices.Compact(points)
}

// computeInitialPoints returns the starts of the group's initial partitions but the first. They divide the preloaded
// objects, or random upload keys if there are too few.
func (b *bucket) computeInitialPoints() []string {
	partCount := b.group.PartitionCount
	if b.group.ObjectCount >= partCount {
		return b.computeSplitPoints(b.samplePreloadedKeys(), partCount)
	}
	keys := make([]string, samplesPerPartition*partCount)
	for index := range keys {
		keys[index] = formatUploadKey(spec.RandomKeys, 0, index)
	}
	return b.computeSplitPoints(keys, partCount)
}
