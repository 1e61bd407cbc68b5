// Package histogram counts durations in buckets of powers of two, cheaply enough for every request.
package histogram

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	firstBound = 125 * time.Microsecond
	boundCount = 15 // The last bound is 2.048 s.
)

// Durations is safe for concurrent use. The zero value is empty.
type Durations struct {
	counts [boundCount + 1]atomic.Uint64
	sum    atomic.Int64
}

// Record adds duration. A negative one counts as 0.
func (h *Durations) Record(duration time.Duration) {
	duration = max(duration, 0)
	h.counts[min(bits.Len64(uint64((duration-1)/firstBound)), boundCount)].Add(1)
	h.sum.Add(int64(duration))
}

// Snapshot is the content of a histogram.
type Snapshot struct {
	Count uint64
	Sum   time.Duration
	// CumulativeCounts maps each bound, in seconds, to the number of durations up to it.
	CumulativeCounts map[float64]uint64
}

// TakeSnapshot may include a concurrent Record only in part.
func (h *Durations) TakeSnapshot() Snapshot {
	snapshot := Snapshot{Sum: time.Duration(h.sum.Load()), CumulativeCounts: make(map[float64]uint64, boundCount)}
	for index := range h.counts {
		if snapshot.Count += h.counts[index].Load(); index < boundCount {
			snapshot.CumulativeCounts[(firstBound << index).Seconds()] = snapshot.Count
		}
	}
	return snapshot
}
