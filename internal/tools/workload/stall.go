package workload

import (
	"sort"
	"time"
)

// stallTracker finds the times in which a partition completed no read, or no write. Its methods must be called in the
// order in which the requests ended.
type stallTracker struct {
	lastCompletion time.Duration
	gaps           []interval // Those between two completions that are longer than every later one.
}

// measureStall returns the longest time without a completion during a request that was in flight for span.
func (t *stallTracker) measureStall(span interval) time.Duration {
	stall := span.end - max(span.start, t.lastCompletion)
	first := sort.Search(len(t.gaps), func(index int) bool { return t.gaps[index].end > span.start })
	// Only the first gap can begin before span, and the second is the longest of the rest.
	for _, gap := range t.gaps[first:min(first+2, len(t.gaps))] {
		stall = max(stall, gap.end-max(span.start, gap.start))
	}
	return stall
}

func (t *stallTracker) recordCompletion(offset time.Duration) {
	longerCount := sort.Search(len(t.gaps), func(index int) bool { return t.gaps[index].end-t.gaps[index].start <= offset-t.lastCompletion })
	t.gaps, t.lastCompletion = append(t.gaps[:longerCount], interval{t.lastCompletion, offset}), offset
}
