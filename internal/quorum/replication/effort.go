package replication

import "time"

const (
	// The level of a transfer rises while it advances less than minGain times as fast as clients write, and falls above
	// maxGain. Once it cannot rise, and below minUnlimitedGain, the writes are limited to what leaves it minGain.
	minGain          = 2
	minUnlimitedGain = 1.5
	maxGain          = 8
	// Each level doubles the batches in flight. From level 1 a transfer does not yield to clients, and from
	// foregroundLevel its sources serve its fetches before theirs.
	foregroundLevel = 2
	maxLevel        = 3
	// A batch that takes maxBatchDuration waits for a disk or link that is saturated, so more would only queue.
	maxBatchDuration = 2 * time.Second
	// minWriteLimit is in writes per second.
	minWriteLimit  = 3
	maxLimitGrowth = 1.25
)

// throughput is a rate of entries and chunks, and of their bodies.
type throughput struct{ rowsPerSecond, bytesPerSecond float64 }

// effort is what a transfer may take from clients. The zero value takes the least.
type effort struct {
	level      int
	writeLimit float64 // Writes per second to the bucket, or 0 for no limit.
}

// adjustEffort returns the effort after a period in which the transfer made progress while clients added writes.
func adjustEffort(current effort, progress, writes throughput, batchDuration time.Duration) effort {
	// The rows to copy may be much larger or smaller than those being written. A gain in either unit ends the transfer.
	matchedWrites := progress.rowsPerSecond
	if writes.bytesPerSecond > 0 {
		matchedWrites = max(matchedWrites, progress.bytesPerSecond/writes.bytesPerSecond*writes.rowsPerSecond)
	}
	canRise := current.level < maxLevel && batchDuration < maxBatchDuration
	switch {
	case current.writeLimit > maxGain*writes.rowsPerSecond: // The clients no longer reach it.
		return effort{level: current.level}
	case current.writeLimit > 0:
		return effort{current.level, adjustWriteLimit(current.writeLimit, matchedWrites)}
	case matchedWrites > maxGain*writes.rowsPerSecond:
		return effort{level: max(current.level-1, 0)}
	case canRise && matchedWrites < minGain*writes.rowsPerSecond:
		return effort{level: current.level + 1}
	case matchedWrites < minUnlimitedGain*writes.rowsPerSecond:
		return effort{current.level, adjustWriteLimit(writes.rowsPerSecond, matchedWrites)}
	}
	return current
}

// adjustWriteLimit moves in bounded steps, because a stall, or a run of rows that need no fetch, distorts one period.
func adjustWriteLimit(previous, matchedWrites float64) float64 {
	return max(min(matchedWrites/minGain, previous*maxLimitGrowth), previous/2, minWriteLimit)
}
