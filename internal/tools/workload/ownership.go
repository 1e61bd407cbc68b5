package workload

import (
	"cmp"
	"math"
	"slices"
)

const (
	// minPartsPerShard is how finely buckets are divided: no part exceeds this fraction of a shard's requests or objects.
	minPartsPerShard = 4
	// maxDedicatedShardCount shards saturate a bucket's three sources. More would only send smaller batches.
	maxDedicatedShardCount = 6
)

// Shard is one of Count processes that share a run. Each key is written by one shard only, so that the shard's own
// history decides whether that key lost a write.
type Shard struct{ Index, Count int }

// ownerRange names the shards that write a bucket's preloaded keys: count shards from first on, modulo modulus. They own
// the ranks in turn. The first one also creates the bucket and compares its copies.
type ownerRange struct{ first, count, modulus int }

// assignOwners gives most buckets to one shard each, so that their preload and read-back can share a connection. A popular
// or large bucket is divided, so that all shards own about the same share of the requests and of the objects. A bucket
// that is larger than a shard's share takes longest to load, and gets shards that own nothing else if there are enough.
func assignOwners(buckets []*bucket, shardCount int) {
	totalCount := 1.0
	for _, current := range buckets {
		totalCount += float64(current.group.ObjectCount)
	}
	countShards := func(share float64) int { return max(int(math.Ceil(share*float64(shardCount))), 1) }
	var remaining []*bucket
	sharedCount := shardCount // The dedicated shards come after these.
	for _, current := range buckets {
		objectShare := float64(current.group.ObjectCount) / totalCount
		count := max(min(countShards(2*objectShare), maxDedicatedShardCount), countShards(current.weight))
		if countShards(objectShare) > 1 && sharedCount-count >= shardCount-shardCount/4 {
			sharedCount -= count
			current.owners = ownerRange{sharedCount, count, shardCount}
		} else {
			remaining = append(remaining, current)
		}
	}
	slices.SortStableFunc(remaining, func(a, b *bucket) int { return cmp.Compare(b.weight, a.weight) })
	next := 0
	for _, current := range remaining {
		share := max(current.weight, float64(current.group.ObjectCount)/totalCount)
		current.owners = ownerRange{next, min(countShards(minPartsPerShard*share), sharedCount), sharedCount}
		next = (next + current.owners.count) % sharedCount
	}
}

// getFirstRank returns the lowest rank in b that the shard owns. It also owns every b.owners.count-th rank after it.
func (s Shard) getFirstRank(b *bucket) (rank int, isOwner bool) {
	rank = (s.Index - b.owners.first + b.owners.modulus) % b.owners.modulus
	return rank, s.Index < b.owners.modulus && rank < b.owners.count
}

func (s Shard) ownsRank(b *bucket, rank int) bool {
	first, isOwner := s.getFirstRank(b)
	return isOwner && rank%b.owners.count == first
}

func (s Shard) countOwnedRanks(b *bucket) int {
	if first, isOwner := s.getFirstRank(b); isOwner {
		return (b.group.ObjectCount - first + b.owners.count - 1) / b.owners.count
	}
	return 0
}

// findOwnedRank returns a rank near rank that the shard owns. isFound is false if it owns none in b.
func (s Shard) findOwnedRank(b *bucket, rank int) (owned int, isFound bool) {
	first, isOwner := s.getFirstRank(b)
	if owned = rank - rank%b.owners.count + first; owned >= b.group.ObjectCount {
		owned -= b.owners.count
	}
	return owned, isOwner && owned >= 0
}

// selectOwnedBuckets returns the buckets of which the shard is an owner, the largest first.
func (s Shard) selectOwnedBuckets(buckets []*bucket) []*bucket {
	owned := slices.DeleteFunc(slices.Clone(buckets), func(other *bucket) bool {
		_, isOwner := s.getFirstRank(other)
		return !isOwner
	})
	slices.SortStableFunc(owned, func(a, b *bucket) int { return cmp.Compare(b.group.ObjectCount, a.group.ObjectCount) })
	return owned
}

// selectManagedBuckets returns the buckets that the shard creates and compares, the largest first.
func (s Shard) selectManagedBuckets(buckets []*bucket) []*bucket {
	return slices.DeleteFunc(s.selectOwnedBuckets(buckets), func(other *bucket) bool { return other.owners.first != s.Index })
}
