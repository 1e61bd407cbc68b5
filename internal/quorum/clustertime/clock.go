// Package clustertime gives a node the time by which it dates writes and measures the ages of objects and uploads (B2).
// Neither comes from its own wall clock alone (journal/designs/cluster-time.md).
package clustertime

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// wallTolerance is the difference from the cluster's time up to which a node uses its own wall clock.
	wallTolerance = 100 * time.Millisecond
	// sampleLifetime bounds the drift of the monotonic clock by which a sample advances.
	sampleLifetime = time.Minute
	// backwardStepDelay is how long a step back must last before it affects dates. It spans several sampleIntervals, so
	// that the History of each node that reads the same clocks has the step by then.
	backwardStepDelay = 3 * sampleInterval
	// maxFormerOffsetCount bounds estimate.formerOffsets.
	maxFormerOffsetCount = 16
)

// Reading is the time of one node's wall clock at some moment between two uptimes of the reader.
type Reading struct {
	Time               time.Time
	SentAt, ReceivedAt time.Duration
}

// estimate is the immutable result of a sample. An offset is a Unix time minus the uptime.
type estimate struct {
	sampledAt     time.Duration
	wallOffset    time.Duration // Of this node's wall clock.
	medianOffset  time.Duration
	slowestOffset time.Duration
	datingOffset  time.Duration // medianOffset, unless resistStepBack resists a step back.
	isConfirmed   bool          // A majority has agreed on the time in some sample.
	steppedAt     time.Duration // The uptime since which the clocks have demanded a step back of datingOffset, or 0.
	// formerOffsets may have been right before most clocks stepped forward. The oldest is first.
	formerOffsets   []time.Duration
	maxReadingCount int // Of all samples.
}

// Clock is the median of several nodes' wall clocks, which the monotonic clock advances between samples. It is safe for
// concurrent use.
type Clock struct {
	wall      clock.Clock
	getUptime func() time.Duration
	estimate  atomic.Pointer[estimate] // Nil before the first sample.

	mutex            sync.Mutex
	segments         []segment
	segmentStartedAt time.Duration // The uptime at the start of the last segment, if estimate is set.
	hasUnsavedStep   bool
}

// NewClock returns a Clock without a sample. getUptime is monotonic, and nil selects the time since this call.
func NewClock(wall clock.Clock, getUptime func() time.Duration) *Clock {
	if startedAt := time.Now(); getUptime == nil {
		getUptime = func() time.Duration { return time.Since(startedAt) }
	}
	return &Clock{wall: wall, getUptime: getUptime}
}

func computeOffset(instant time.Time, uptime time.Duration) time.Duration {
	return time.Duration(instant.UnixNano()) - uptime
}

func applyOffset(offset, uptime time.Duration) time.Time { return time.Unix(0, int64(offset+uptime)) }

// GetUptime returns the time of the monotonic clock, for a Reading.
func (c *Clock) GetUptime() time.Duration { return c.getUptime() }

// GetTime returns the date of a write. Before the first sample that is the time of the wall clock.
func (c *Clock) GetTime() time.Time {
	now, uptime := c.wall(), c.getUptime()
	if current := c.estimate.Load(); current != nil && (computeOffset(now, uptime)-current.datingOffset).Abs() > wallTolerance {
		return applyOffset(current.datingOffset, uptime)
	}
	return now
}

// NeedsSample reports whether no majority has agreed on the time yet, the last sample is old, or the wall clock has jumped since it.
func (c *Clock) NeedsSample() bool {
	current, uptime := c.estimate.Load(), c.getUptime()
	return current == nil || !current.isConfirmed || uptime-current.sampledAt > sampleLifetime ||
		(computeOffset(c.wall(), uptime)-current.wallOffset).Abs() > wallTolerance
}

// AddSample takes the readings of a majority of some nodes. It changes the time by as little as their median allows, so
// the previous time decides between two clocks that disagree. Without one the later clock wins, which expires nothing early.
func (c *Clock) AddSample(readings []Reading) {
	var lowOffsets, highOffsets []time.Duration
	for _, reading := range readings {
		lowOffsets = append(lowOffsets, computeOffset(reading.Time, reading.ReceivedAt))
		highOffsets = append(highOffsets, computeOffset(reading.Time, reading.SentAt))
	}
	slices.Sort(lowOffsets)
	slices.Sort(highOffsets)
	lowerMedian, upperMedian := (len(readings)-1)/2, len(readings)/2

	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, uptime := c.estimate.Load(), c.getUptime()
	next := &estimate{sampledAt: uptime, wallOffset: computeOffset(c.wall(), uptime), slowestOffset: highOffsets[0]}
	if previous == nil {
		next.medianOffset = min(max(next.wallOffset, lowOffsets[upperMedian]), highOffsets[upperMedian])
	} else {
		next.medianOffset = min(max(previous.medianOffset, lowOffsets[lowerMedian]), highOffsets[upperMedian])
	}
	next.datingOffset, next.isConfirmed = next.medianOffset, lowOffsets[upperMedian]-highOffsets[lowerMedian] <= maxSegmentError
	next.updateFormerOffsets(cmp.Or(previous, &estimate{datingOffset: next.medianOffset}), len(readings))
	if previous != nil && previous.isConfirmed {
		next.isConfirmed = true
		next.resistStepBack(previous, highOffsets[len(readings)-1])
	}
	c.recordTime(applyOffset(next.medianOffset, uptime), uptime)
	c.estimate.Store(next)
}

func isSameOffset(first, second time.Duration) bool { return (first - second).Abs() <= maxSegmentError }

// updateFormerOffsets adds the previous datingOffset if the median has stepped forward from it. A step may also precede the
// first reading of a clock, so such a sample adds its slowest. An offset that the slowest clock still has follows that clock, so that
// the drift of the monotonic clock does not outdate it.
func (e *estimate) updateFormerOffsets(previous *estimate, readingCount int) {
	for _, offset := range previous.formerOffsets {
		if isSameOffset(offset, e.slowestOffset) {
			offset = e.slowestOffset
		}
		if offset < previous.datingOffset-maxSegmentError { // Otherwise the dates have stepped back to it, or below it.
			e.formerOffsets = append(e.formerOffsets, offset)
		}
	}
	if e.medianOffset > previous.datingOffset+maxSegmentError {
		e.formerOffsets = append(e.formerOffsets, previous.datingOffset)
	}
	if readingCount > previous.maxReadingCount && e.slowestOffset < e.medianOffset-maxSegmentError {
		e.formerOffsets = append(e.formerOffsets, e.slowestOffset)
	}
	e.maxReadingCount = max(previous.maxReadingCount, readingCount)
	e.formerOffsets = e.formerOffsets[max(len(e.formerOffsets)-maxFormerOffsetCount, 0):]
}

// resistStepBack keeps the previous datingOffset while the fastest clock confirms it, and for backwardStepDelay after that.
// A date that is too early would shorten the life of its object. A median that returns to one of formerOffsets shows a
// correction, so the fastest clock then confirms nothing.
func (e *estimate) resistStepBack(previous *estimate, fastestOffset time.Duration) {
	lowestOffset := previous.datingOffset - maxSegmentError
	isCorrection := slices.ContainsFunc(e.formerOffsets, func(offset time.Duration) bool { return isSameOffset(offset, e.medianOffset) })
	if fastestOffset < lowestOffset || isCorrection && e.medianOffset < lowestOffset {
		e.steppedAt = cmp.Or(previous.steppedAt, e.sampledAt)
	}
	if e.steppedAt != 0 && e.sampledAt-e.steppedAt >= backwardStepDelay {
		e.steppedAt = 0
	} else if e.medianOffset < lowestOffset {
		e.datingOffset = previous.datingOffset
	}
}
