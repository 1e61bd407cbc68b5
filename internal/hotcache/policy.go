package hotcache

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/routing"
)

// NoticeableLoad is the load below which a node counts as idle.
const NoticeableLoad = 32

const (
	// A node is saturated by a bucket at saturatedLoad (75% of its CPU, or a standing queue), if the bucket has at
	// least minHotShare of its reads and minHotRate reads a second.
	saturatedLoad = 64
	minHotShare   = 0.25
	minHotRate    = 200.0
	// headroom is the fraction of a saturating rate that each node should then carry.
	headroom = 0.6
	// relaxation raises that rate per interval while the nodes carry most of it and stay far from saturation.
	relaxation = 1.02
	// settlingIntervalCount is for how many intervals saturation must last before its rate is believed. Reports lag,
	// and an interval in which the load changed pairs a high load with a low rate.
	settlingIntervalCount = 3
	// shrinkIntervalCount is for how many intervals fewer cache nodes must suffice before some leave.
	shrinkIntervalCount = 5
	maxCacheNodeCount   = 64
	// minCacheNodeRate is the least share of the reads that each cache node must get. Below it a cache node mostly misses
	// and confirms one read per message, which costs the sources more packets than serving the reads themselves. Their
	// saturation would then call for ever more cache nodes.
	minCacheNodeRate = 600.0
)

// scaler decides how many cache nodes one bucket needs. It learns a node's capacity from the rate at which one
// saturates, so it needs no tuning for the hardware or the object size.
type scaler struct {
	cacheNodeCount         int
	ratePerNode            float64 // 0 until a node has saturated.
	surplusIntervalCount   int
	saturatedIntervalCount int // Minus the other intervals, since cache nodes were last added.
}

func (d Demand) isSaturated() bool {
	return d.Load >= saturatedLoad && d.Share >= minHotShare && d.ReadRate >= minHotRate
}

// updateCount runs once per interval, with the demand on each node that serves the bucket, sourceCount of which are
// sources.
func (s *scaler) updateCount(demands []Demand, sourceCount int) {
	totalRate, saturatingRate, highestLoad := 0.0, 0.0, uint8(0)
	for _, demand := range demands {
		totalRate, highestLoad = totalRate+demand.ReadRate, max(highestLoad, demand.Load)
		if demand.isSaturated() {
			saturatingRate = max(saturatingRate, demand.ReadRate)
		}
	}
	if saturatingRate > 0 {
		s.saturatedIntervalCount = min(s.saturatedIntervalCount+1, settlingIntervalCount)
	} else {
		s.saturatedIntervalCount = max(s.saturatedIntervalCount-1, 0)
	}
	// One slow node says little about the others, so the mean rate bounds the estimate from below.
	meanRate := totalRate / float64(len(demands))
	estimate := headroom * max(saturatingRate, meanRate)
	switch {
	case s.saturatedIntervalCount >= settlingIntervalCount && (s.ratePerNode == 0 || estimate < s.ratePerNode):
		s.ratePerNode = estimate
	case s.ratePerNode == 0:
		return
	case highestLoad < NoticeableLoad && meanRate > headroom*s.ratePerNode:
		s.ratePerNode *= relaxation
	}
	neededCount := min(max(int(math.Ceil(totalRate/s.ratePerNode))-sourceCount, 0), int(totalRate/minCacheNodeRate), maxCacheNodeCount)
	// Without saturation, a jump in the total is more likely noise, or reports of different ages.
	if highestLoad < NoticeableLoad {
		neededCount = min(neededCount, s.cacheNodeCount)
	} else if saturatingRate == 0 {
		neededCount = min(neededCount, s.cacheNodeCount+1)
	}
	if neededCount > s.cacheNodeCount {
		s.saturatedIntervalCount = 0
	}
	if neededCount >= s.cacheNodeCount || saturatingRate > 0 && totalRate >= minCacheNodeRate*float64(s.cacheNodeCount) {
		s.cacheNodeCount, s.surplusIntervalCount = max(neededCount, s.cacheNodeCount), 0
	} else if s.surplusIntervalCount++; s.surplusIntervalCount >= shrinkIntervalCount {
		s.cacheNodeCount, s.surplusIntervalCount = (s.cacheNodeCount+neededCount)/2, 0
	}
}

// rankAddresses sorts addresses by rendezvous hashing, so that the sources of a bucket choose the same cache nodes
// without agreeing on anything, and different buckets choose different ones.
func rankAddresses(bucketID routing.BucketID, addresses []string) {
	slices.SortFunc(addresses, func(left, right string) int {
		return cmp.Compare(xxh3.HashStringSeed(left, uint64(bucketID)), xxh3.HashStringSeed(right, uint64(bucketID)))
	})
}
