package workload

import (
	"math"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// bucket is one bucket of the workload. Its preloaded objects are numbered by their rank in popularity.
type bucket struct {
	index     int
	name      string // With the run ID.
	shortName string
	group     *bucketGroup
	weight    float64 // Fraction of all requests.
	owners    ownerRange
	// earlyCount is how many of this shard's objects splitEarly has loaded.
	earlyCount int
	partitionSet
	// isChangePlanned is set if an event moves or splits the bucket.
	isChangePlanned atomic.Bool
	objectCounts    sync.Map // The results of estimateObjectCount, by interval.
	// The keys that this process most recently created, and most recently wrote in any way.
	lastUpload, lastWrite atomic.Pointer[string]
}

type bucketGroup struct {
	*spec.BucketGroup
	keyPrefix, keySuffix string
	popularity           zipf
}

// catalog is the data set. It depends only on the workload, the run ID and the shard count, so all shards agree on it.
type catalog struct {
	buckets    []*bucket
	byName     map[string]*bucket
	popularity weightedChoice
	hottest    *bucket
}

func newCatalog(workload *spec.Workload, runID string, shardCount int) *catalog {
	c := &catalog{byName: map[string]*bucket{}}
	var weights []float64
	totalShare := 0.0
	for _, group := range workload.Buckets {
		totalShare += group.Share
	}
	for groupIndex := range workload.Buckets {
		group := &bucketGroup{BucketGroup: &workload.Buckets[groupIndex]}
		group.keyPrefix, group.keySuffix, _ = strings.Cut(group.KeyPattern, "{n}")
		group.popularity = newZipf(max(group.ObjectCount, 1), group.KeySkew)
		weightSum := 0.0
		for rank := range group.Count {
			weightSum += math.Pow(float64(rank+1), -group.BucketSkew)
		}
		for rank := range group.Count {
			added := &bucket{index: len(c.buckets), shortName: group.GetBucketName(rank), group: group,
				weight: group.Share / totalShare * math.Pow(float64(rank+1), -group.BucketSkew) / weightSum}
			added.name = runID + "-" + added.shortName
			added.addRoot(int(math.Ceil(workload.Duration.Seconds())))
			c.buckets, c.byName[added.name], weights = append(c.buckets, added), added, append(weights, added.weight)
			if c.hottest == nil || added.weight > c.hottest.weight {
				c.hottest = added
			}
		}
	}
	assignOwners(c.buckets, shardCount)
	c.popularity = newWeightedChoice(weights)
	return c
}

// findBucket resolves a validated spec.Event.Bucket. The default is the hottest bucket.
func (c *catalog) findBucket(reference string) *bucket {
	for _, candidate := range c.buckets {
		if candidate.shortName == reference {
			return candidate
		}
	}
	return c.hottest
}

// getKey returns the key of the preloaded object at rank. Ranks are permuted, so that popular keys are not neighbours.
func (b *bucket) getKey(rank int) string {
	const prime = 2_654_435_761 // Above any object count, so the product is a permutation.
	return b.formatKey(uint64(rank+1) * prime % uint64(max(b.group.ObjectCount, 1)))
}

// formatKey returns the preloaded key with that number. The keys sort as their numbers do.
func (b *bucket) formatKey(number uint64) string {
	const padding = 1_000_000_000
	var digits [20]byte
	return b.group.keyPrefix + string(strconv.AppendUint(digits[:0], padding+number, 10)[1:]) + b.group.keySuffix
}
