package storage

import (
	"runtime"
	"time"
)

const (
	// At pacing level 1, a group waits until commitInterval after the start of the previous one, unless it has pacedUpdates or
	// pacedGroupBytes. The interval is proportional to the level, and above 1 so are the sizes.
	commitInterval  = 2 * time.Millisecond
	pacedUpdates    = 24
	pacedGroupBytes = 256 << 10
	// The level rises from 0 to 1 between the first two utilizations, and to maxPacingLevel between the other two. They refer
	// to at most maxPacerCores, because a node that shares a larger machine with others never reaches them on all its cores.
	minPacedUtilization, maxPacedUtilization         = 0.4, 0.6
	minSaturatedUtilization, maxSaturatedUtilization = 0.7, 0.85
	maxPacingLevel                                   = 2.5
	maxPacerCores                                    = 4
	// A lazy update waits longer for another fdatasync on a busy node: up to maxLazyDelay, between these utilizations.
	minLazyUtilization, maxLazyUtilization = 0.2, 0.4
	maxLazyDelay                           = 50 * time.Millisecond
	pacerWindowSize                        = 64 // In commits.
)

// pacingLimits end the wait of a group for more updates.
type pacingLimits struct {
	interval    time.Duration
	updateCount int
	byteCount   int64
	lazyDelay   time.Duration // For a group of only lazy updates.
}

// SetUtilization reports the process's CPU use, as a fraction of GOMAXPROCS. Commits are paced only while it is high.
func (s *Store) SetUtilization(utilization float64) {
	s.pacing.Store(new(computePacingLimits(utilization, runtime.GOMAXPROCS(0))))
}

func computePacingLimits(utilization float64, coreCount int) pacingLimits {
	utilization *= float64(max(coreCount, maxPacerCores)) / maxPacerCores
	getShare := func(low, high float64) float64 { return min(max((utilization-low)/(high-low), 0), 1) }
	level := getShare(minPacedUtilization, maxPacedUtilization) + (maxPacingLevel-1)*getShare(minSaturatedUtilization, maxSaturatedUtilization)
	return pacingLimits{time.Duration(level * float64(commitInterval)), int(max(level, 1) * pacedUpdates), int64(max(level, 1) * pacedGroupBytes),
		time.Duration(getShare(minLazyUtilization, maxLazyUtilization) * float64(maxLazyDelay))}
}

// commitPacer decides how many updates a group waits for, until the commit interval has passed since the previous one
// began. An fdatasync costs as much CPU time as ten small updates. A group waits for no more updates than a recent one
// has had, so writers that wait for each other's commit do not wait for the interval.
type commitPacer struct {
	commitCount            int // In the current window.
	windowMax, previousMax int // The most updates of a group in the current and the previous window.
}

// getTarget returns the number of updates that ends the wait. The last commit of a window tests for more writers.
func (p *commitPacer) getTarget(limit int) int {
	if p.commitCount == pacerWindowSize-1 {
		return limit
	}
	return min(max(p.windowMax, p.previousMax), limit)
}

func (p *commitPacer) recordCommit(updateCount int) {
	p.windowMax = max(p.windowMax, updateCount)
	if p.commitCount++; p.commitCount == pacerWindowSize {
		*p = commitPacer{previousMax: p.windowMax}
	}
}
