// Package keysample measures where in a partition's interval its requests and its stored bytes are, and chooses split
// points from that. Nothing in it affects safety.
package keysample

import (
	"cmp"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// minSideShare is the part of the requests that each side of a split must get.
const minSideShare = 0.15

// minRequestSampleCount samples keep the error of a side's share well below minSideShare.
const minRequestSampleCount = 100

// Point is a split point.
type Point struct {
	RoutingKey string
	ChildShare float64 // The part of the samples' weight from RoutingKey on.
	IsRising   bool    // The keys of the sampled writes rise with time.
}

// SumWeights returns the total weight of samples.
func SumWeights(samples []Sample) (total float64) {
	for _, sample := range samples {
		total += sample.Weight
	}
	return total
}

// ChoosePoints returns, in key order, the valid split points of interval that come closest to dividing the weight of
// samples into partCount equal parts. It returns fewer than partCount-1 if the samples have too few distinct keys.
func ChoosePoints(interval routing.Interval, samples []Sample, partCount int) []Point {
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample Sample) bool { return !interval.Contains(sample.RoutingKey) })
	slices.SortFunc(samples, func(left, right Sample) int { return cmp.Compare(left.RoutingKey, right.RoutingKey) })
	var candidates, points []Point
	total, lowerWeight := SumWeights(samples), 0.0
	for index := 1; index < len(samples); index++ {
		lowerWeight += samples[index-1].Weight
		if lower, upper := samples[index-1].RoutingKey, samples[index].RoutingKey; lower != upper {
			if key := computeSeparator(interval, lower, upper); interval.ValidateSplitPoint(key) == nil {
				candidates = append(candidates, Point{RoutingKey: key, ChildShare: 1 - lowerWeight/total})
			}
		}
	}
	for part, index := 1, 0; part < partCount && len(candidates) > 0; part++ {
		expectedShare := 1 - float64(part)/float64(partCount)
		for index+1 < len(candidates) && math.Abs(candidates[index+1].ChildShare-expectedShare) <= math.Abs(candidates[index].ChildShare-expectedShare) {
			index++
		}
		points = append(points, candidates[index])
	}
	return slices.Compact(points)
}

// computeSeparator returns the shortest prefix of upper that is above lower and ends with a whole character. The points
// of a hashed bucket keep all their digits.
func computeSeparator(interval routing.Interval, lower, upper string) string {
	if interval.IsHashed {
		return upper
	}
	length := 1
	for length < len(upper) && (upper[:length] <= lower || !utf8.RuneStart(upper[length])) {
		length++
	}
	return upper[:length]
}

// ChooseRequestPoint returns a point that will go on dividing the requests of which samples were taken. It chooses the
// point from the older half of the samples, and requires it to divide the newer half too. That fails for a single viral
// key, and for keys that rise with time, where the child would get all further requests.
func ChooseRequestPoint(interval routing.Interval, samples []Sample) (point Point, isFound bool) {
	if len(samples) < minRequestSampleCount {
		return point, false
	}
	// The halves are equal in weight, not in time, because the requests may have started a moment ago.
	samples = slices.Clone(samples)
	slices.SortFunc(samples, func(left, right Sample) int { return cmp.Compare(left.Age, right.Age) })
	newerCount, newerWeight := 0, 0.0
	for halfWeight := SumWeights(samples) / 2; newerWeight < halfWeight; newerCount++ {
		newerWeight += samples[newerCount].Weight
	}
	points := ChoosePoints(interval, samples[newerCount:], 2)
	if len(points) == 0 {
		return point, false
	}
	point.RoutingKey, point.IsRising = points[0].RoutingKey, areKeysRising(SelectWrites(samples[newerCount:]), SelectWrites(samples[:newerCount]))
	for _, sample := range samples[:newerCount] {
		if sample.RoutingKey >= point.RoutingKey {
			point.ChildShare += sample.Weight / newerWeight
		}
	}
	return point, min(point.ChildShare, 1-point.ChildShare) >= minSideShare
}

// SelectWrites returns the samples of writes.
func SelectWrites(samples []Sample) []Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(sample Sample) bool { return !sample.IsWrite })
}

// areKeysRising reports whether most of newer are above nearly all of older.
func areKeysRising(older, newer []Sample) bool {
	if len(older) == 0 {
		return false
	}
	slices.SortFunc(older, func(left, right Sample) int { return cmp.Compare(left.RoutingKey, right.RoutingKey) })
	highKey, higherCount := older[len(older)*9/10].RoutingKey, 0
	for _, sample := range newer {
		if sample.RoutingKey > highKey {
			higherCount++
		}
	}
	return 2*higherCount > len(newer)
}
