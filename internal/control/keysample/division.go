package keysample

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Divide returns, in key order, addedCount points that divide a bucket further whose partitions begin at starts, which
// is sorted. The points even out the weight of samples. Once those have too few keys, they even out the key space.
func Divide(starts []string, isHashed bool, samples []Sample, addedCount int) (added []string) {
	samples = slices.SortedFunc(slices.Values(samples), func(left, right Sample) int { return cmp.Compare(left.RoutingKey, right.RoutingKey) })
	for _, space := range []divider{sampledSpace(samples), evenSpace(isHashed)} {
		for len(added) < addedCount {
			points := divideIntervals(listIntervals(slices.Concat(starts, added), isHashed), space, addedCount-len(added))
			if added = append(added, points...); len(points) == 0 {
				break
			}
		}
	}
	slices.Sort(added)
	return added
}

// divider is a measure of the routing keys.
type divider interface {
	// measureInterval returns the weight of interval, and the most parts into which it can be divided.
	measureInterval(interval routing.Interval) (weight float64, maxPartCount int)
	choosePoints(interval routing.Interval, partCount int) []string
}

func listIntervals(starts []string, isHashed bool) []routing.Interval {
	slices.Sort(starts)
	intervals := make([]routing.Interval, len(starts))
	for index, end := range append(slices.Clone(starts[1:]), "") {
		intervals[index] = routing.Interval{Start: starts[index], End: end, IsHashed: isHashed}
	}
	return intervals
}

// divideIntervals gives each of up to addedCount points to the interval whose parts weigh the most.
func divideIntervals(intervals []routing.Interval, space divider, addedCount int) (points []string) {
	weights, maxPartCounts, partCounts := make([]float64, len(intervals)), make([]int, len(intervals)), slices.Repeat([]int{1}, len(intervals))
	for index, interval := range intervals {
		weights[index], maxPartCounts[index] = space.measureInterval(interval)
	}
	for range addedCount {
		heaviest := -1
		for index, partCount := range partCounts {
			if partCount < maxPartCounts[index] && (heaviest < 0 || weights[index]/float64(partCount) > weights[heaviest]/float64(partCounts[heaviest])) {
				heaviest = index
			}
		}
		if heaviest >= 0 {
			partCounts[heaviest]++
		}
	}
	for index, interval := range intervals {
		points = append(points, space.choosePoints(interval, partCounts[index])...)
	}
	return points
}

// sampledSpace measures by samples, which are in key order.
type sampledSpace []Sample

func (s sampledSpace) selectSamples(interval routing.Interval) []Sample {
	upper := s[sort.Search(len(s), func(index int) bool { return s[index].RoutingKey >= interval.Start }):]
	return upper[:sort.Search(len(upper), func(index int) bool { return !interval.Contains(upper[index].RoutingKey) })]
}

func (s sampledSpace) measureInterval(interval routing.Interval) (weight float64, maxPartCount int) {
	samples := s.selectSamples(interval)
	return SumWeights(samples), len(samples)
}

func (s sampledSpace) choosePoints(interval routing.Interval, partCount int) (points []string) {
	for _, point := range ChoosePoints(interval, s.selectSamples(interval), partCount) {
		points = append(points, point.RoutingKey)
	}
	return points
}

// evenSpace measures by evenly spaced routing keys: hashes if it is true, and otherwise strings of 0-9 and a-z.
type evenSpace bool

func (isHashed evenSpace) getSize() int {
	if isHashed {
		return 1 << 30
	}
	return 36 * 36 * 36 * 36 * 36
}

// formatKey returns the key with that index. Keys rise with their index.
func (isHashed evenSpace) formatKey(index int) string {
	if isHashed {
		return routing.FormatHash(uint64(index) << 34)
	}
	return strings.TrimRight(fmt.Sprintf("%05s", strconv.FormatInt(int64(index), 36)), "0")
}

// findBounds returns the indexes between which the keys are valid split points of interval.
func (isHashed evenSpace) findBounds(interval routing.Interval) (lower, upper int) {
	lower = sort.Search(isHashed.getSize(), func(index int) bool { return isHashed.formatKey(index) > interval.Start })
	upper = sort.Search(isHashed.getSize(), func(index int) bool { return interval.End != "" && isHashed.formatKey(index) >= interval.End })
	return max(lower-1, 0), upper
}

func (isHashed evenSpace) measureInterval(interval routing.Interval) (weight float64, maxPartCount int) {
	lower, upper := isHashed.findBounds(interval)
	return float64(upper - lower), upper - lower
}

func (isHashed evenSpace) choosePoints(interval routing.Interval, partCount int) (points []string) {
	lower, upper := isHashed.findBounds(interval)
	for part := 1; part < partCount; part++ {
		points = append(points, isHashed.formatKey(lower+(upper-lower)*part/partCount))
	}
	return points
}
