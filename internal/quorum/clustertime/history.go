package clustertime

import (
	"slices"
	"time"
)

const (
	// maxSegmentError is the largest change of the cluster's time that does not count as a step.
	maxSegmentError = time.Second
	maxSegmentCount = 256
)

// segment is a period in which this node ran and the cluster's time made no step.
type segment struct {
	start    time.Time
	duration time.Duration // By the monotonic clock.
}

func (s segment) getEnd() time.Time { return s.start.Add(s.duration) }

// History tells how much time has certainly passed since a date. It counts neither a step of the cluster's time nor the
// downtime of this node, in which the clocks may have made one.
type History struct {
	Now      time.Time // The cluster's time.
	Slowest  time.Time // The time of the slowest clock in the last sample.
	segments []segment // From the oldest.
}

// ComputeRemaining returns the time until deadline, for something that the cluster has dated since. It is due if the result
// is not positive.
func (h *History) ComputeRemaining(since, deadline time.Time) time.Duration {
	remaining := deadline.Sub(h.Now)
	if deadline.Before(since) { // A rule's date had passed at the write, so no age can confirm it.
		return max(remaining, deadline.Sub(h.Slowest))
	}
	// After a step back, several segments contain since. The newest gives the lowest age.
	var laterDuration time.Duration
	for _, period := range slices.Backward(h.segments) {
		if !period.start.After(since) {
			return max(remaining, deadline.Sub(since)-max(period.getEnd().Sub(since), 0)-laterDuration)
		}
		laterDuration += period.duration
	}
	// Only wall clocks know the time before the first segment, so all must agree until the segments alone suffice.
	if len(h.segments) == 0 {
		return max(remaining, deadline.Sub(h.Slowest))
	}
	return max(remaining, deadline.Sub(h.segments[0].start.Add(laterDuration)), min(deadline.Sub(h.Slowest), deadline.Sub(since)-laterDuration))
}

// GetHistory returns the History until now. Before the first sample its time is zero, so nothing is due.
func (c *Clock) GetHistory() History {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current, uptime := c.estimate.Load(), c.getUptime()
	if current == nil {
		return History{}
	}
	c.extendSegment(uptime)
	return History{Now: applyOffset(current.medianOffset, uptime), Slowest: applyOffset(current.slowestOffset, uptime), segments: slices.Clone(c.segments)}
}

// extendSegment ends the last segment at uptime, and returns that end. The caller holds mutex, and estimate is set.
func (c *Clock) extendSegment(uptime time.Duration) time.Time {
	last := &c.segments[len(c.segments)-1]
	last.duration = uptime - c.segmentStartedAt
	return last.getEnd()
}

// recordTime starts a segment unless now continues the last one. The caller holds mutex.
func (c *Clock) recordTime(now time.Time, uptime time.Duration) {
	if c.estimate.Load() != nil && c.extendSegment(uptime).Sub(now).Abs() <= maxSegmentError {
		return
	}
	c.segments, c.segmentStartedAt, c.hasUnsavedStep = append(c.segments, segment{start: now}), uptime, true
	if len(c.segments) > maxSegmentCount {
		c.segments = slices.Replace(c.segments, 0, 2, mergeSegments(c.segments[0], c.segments[1]))
	}
}

// mergeSegments returns a segment that ends no later than second, nor than first would have, so that it raises no age.
func mergeSegments(first, second segment) segment {
	merged := segment{start: first.start, duration: first.duration + second.duration}
	if second.start.Before(first.getEnd()) {
		merged.start = second.start.Add(-first.duration)
	}
	return merged
}
