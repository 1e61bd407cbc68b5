package storage

import "time"

const (
	// minTimeSlice is how long background work runs before it lets requests run.
	minTimeSlice = time.Millisecond
	// On a busy node, background work that can wait sleeps after each slice. It would otherwise take a whole core for seconds.
	maxBackgroundPause = 4 * minTimeSlice
	// A compaction of level 0 of the index starts at 4 sublevels. Its pause shrinks from there, to 0 at unpacedSublevelCount.
	unpacedSublevelCount = 8
)

func (s *Store) mayPause() bool {
	return s.pacing.Load().interval > 0 && s.readerCount.Load()&closedFlag == 0
}

// getIndexPause returns the pause of the index's flushes and compactions, which is 0 unless they keep up with the writes.
func (s *Store) getIndexPause() time.Duration {
	space := s.counters.space.Load()
	if space == nil || !s.mayPause() || s.flushWaiterCount.Load() > 0 {
		return 0
	}
	return min(time.Duration(max(unpacedSublevelCount-space.sublevelCount, 0))*minTimeSlice, maxBackgroundPause)
}

// getReclamationPause returns the pause of log compaction and sweeping, which is 0 unless a tenth of the disk is free.
func (s *Store) getReclamationPause() time.Duration {
	if budget := s.space.budget.Load(); s.mayPause() && s.getAvailableBytes(budget) > budget.totalBytes/10 && !s.IsNearlyFull() {
		return maxBackgroundPause
	}
	return 0
}

// timeSlicer divides the CPU-bound work of one goroutine into slices. While no processor is idle, the Go runtime polls the
// network and preempts only every 10 ms, so on one core a compaction would add that delay to each step of a request.
type timeSlicer struct {
	yield    func()               // nil disables slicing.
	getPause func() time.Duration // Optional. A positive result replaces the yield by a sleep.
	deadline time.Time
}

// yieldIfDue yields at the end of a slice. The next slice is at least half as long as the wait for a processor, so
// work without pauses keeps a third of a busy one.
func (s *timeSlicer) yieldIfDue() {
	start := time.Now()
	if s.yield == nil || !start.After(s.deadline) {
		return
	}
	var pause time.Duration
	if s.getPause != nil {
		pause = s.getPause()
	}
	if pause > 0 {
		time.Sleep(pause)
	} else {
		s.yield()
	}
	s.deadline = time.Now().Add(max(minTimeSlice, (time.Since(start)-pause)/2))
}
