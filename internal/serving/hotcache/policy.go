package hotcache

import (
	"math"
	"time"
)

// NoticeableLoad is the load below which a node counts as idle.
const NoticeableLoad = 32

const (
	// A node is saturated by a bucket at saturatedUtilization, if the bucket has at least minHotShare of its read
	// requests and minHotRate of them a second.
	saturatedUtilization = 0.7
	minHotShare          = 0.25
	minHotRate           = 150.0
	// Below minBucketRate requests a second, batches stay so small that cache nodes only add hops. A bucket with
	// dominantShare of an overloaded node's requests may draw far more than is measured.
	minBucketRate = 1000.0
	dominantShare = 0.6
	// Cache nodes are added until their mean is targetUtilization, and removed below idleUtilization. At
	// fullUtilization a node's queue grows, so its utilization no longer tells how much more is offered.
	targetUtilization = 0.6
	idleUtilization   = 0.35
	fullUtilization   = 0.9
	// utilizationMargin is how much less busy a node must be for load to move to it.
	utilizationMargin = 0.15

	// With fewer than minCacheNodeCount cache nodes, the sources go on serving clients too.
	minCacheNodeCount     = 3
	initialCacheNodeCount = 6
	maxCacheNodeCount     = 128
	// Of more than maxDirectCount cache nodes, one in relayGroupSize is a relay. It serves no clients, and merges the
	// rounds of the others.
	maxDirectCount = 6
	relayGroupSize = 9
	minRelayCount  = 2
	// Each cache node sends rounds of requests, which cost its upstream as much whether they are full or nearly empty.
	// Each of n cache nodes must therefore get minCacheNodeRate + n * cacheNodeRateStep requests a second.
	minCacheNodeRate  = 220.0
	cacheNodeRateStep = 1.5
)

func (d Demand) isSaturated() bool {
	return d.Utilization >= saturatedUtilization && d.Share >= minHotShare && d.RequestRate >= minHotRate
}

// computeMinRate returns the request rate that justifies one of count direct callers of the sources.
func computeMinRate(count int) float64 { return minCacheNodeRate + cacheNodeRateStep*float64(count) }

// limitCacheNodeCount returns the largest number up to count that totalRate justifies, or minCacheNodeCount.
func limitCacheNodeCount(count int, totalRate float64) int {
	for count = min(count, maxCacheNodeCount); count > minCacheNodeCount && totalRate < float64(count)*computeMinRate(count); {
		count--
	}
	return max(count, minCacheNodeCount)
}

// computeCacheNodeCount returns how many cache nodes a bucket needs, given the mean demand on its count present ones.
func computeCacheNodeCount(count int, mean Demand) int {
	const rateHysteresis = 1.3
	totalRate := mean.RequestRate * float64(count)
	switch {
	case mean.Utilization >= fullUtilization-utilizationMargin/3 && mean.Share >= minHotShare:
		return max(count, limitCacheNodeCount(2*count, 2*totalRate))
	case mean.Utilization >= saturatedUtilization:
		if needed := limitCacheNodeCount(int(math.Ceil(float64(count)*mean.Utilization/targetUtilization)), totalRate); needed > count {
			return needed
		}
	case mean.Utilization < idleUtilization:
		return limitCacheNodeCount(count*2/3, totalRate)
	}
	return limitCacheNodeCount(count, rateHysteresis*totalRate)
}

const (
	// The interval between rounds rises from 0 at pacingUtilization to its limit at full utilization.
	pacingUtilization = 0.45
	maxRoundInterval  = 20 * time.Millisecond
	minRoundInterval  = 500 * time.Microsecond
	// The limit is maxCallerInterval for each caller. It is lower where a round costs little: on a network with short
	// round trips, and on a node that serves more than slowNodeRate requests a second.
	maxCallerInterval = 1200 * time.Microsecond
	slowNodeRate      = 800.0
)

// computeRoundInterval returns the interval that a node asks of the callerCount nodes that send it rounds. It falls
// slowly, because the utilization of one interval is noisy.
func computeRoundInterval(current time.Duration, callerCount int, utilization, requestRate float64, roundTrip time.Duration) time.Duration {
	limit := float64(callerCount) * float64(min(maxCallerInterval, 2*roundTrip)) * slowNodeRate / max(requestRate, slowNodeRate)
	target := time.Duration(min(limit, float64(maxRoundInterval)) * max(utilization-pacingUtilization, 0) / (1 - pacingUtilization))
	if next := max((current+target)/2, (3*current+target)/4); max(next, target) >= minRoundInterval {
		return max(next, minRoundInterval)
	}
	return 0
}

// computeWriteDelay returns how long a node's messages for writes may wait for a packet that leaves anyway. On a cache
// node they wait only for the batch of their own round.
func computeWriteDelay(roundInterval, roundTrip time.Duration, isSource bool) time.Duration {
	if !isSource && roundTrip >= minRoundInterval/2 {
		return minRoundInterval
	}
	return min(roundInterval/2, 4*time.Millisecond)
}
