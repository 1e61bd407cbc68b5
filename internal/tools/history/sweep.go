package history

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// The sweep decides in O(n log n) whether puts of unique values, deletes and reads are linearizable. It treats a
// conditional write as a separate read and write, so for those it finds only some violations.
//
// An exclusive lifetime occupies its zone, and every other event is clipped to the time outside the zones. What remains is
// to find, for each read of absence, a delete with no put in between. The sweep delays each write until its deadline or
// until a read needs it, and applies all begun puts just before any write, where they hide nothing.

// stepKind orders the steps of one instant.
type stepKind uint8

const (
	stepBeginPut stepKind = iota
	stepBeginDelete
	stepBeginRead
	stepEndPut
	stepEndDelete
	stepEndRead
	stepEnterZone
)

type step struct {
	instant    int64
	start, end int64 // The clipped interval of the event.
	kind       stepKind
	event      *event
}

// sweepEvents returns a description of a violation, or "".
func sweepEvents(events []event, lifetimes map[uint64]*lifetime, zones []*lifetime) string {
	var steps []step
	for index, zone := range zones {
		if index > 0 && zone.put.end < zones[index-1].lastObserver.start {
			return fmt.Sprintf("two values were current at once: %s; and %s", zones[index-1], zone)
		}
		steps = append(steps, step{instant: zone.put.end, kind: stepEnterZone})
	}
	violation := ""
	addSteps := func(e *event, start, end int64, beginKind, endKind stepKind) {
		if zone := findZone(zones, end); zone != nil {
			end = zone.put.end
		}
		if zone := findZone(zones, start); zone != nil {
			if start = zone.lastObserver.start; start > end {
				violation = fmt.Sprintf("the %s lies within the lifetime of %s", e, zone)
			}
		}
		steps = append(steps, step{start, start, end, beginKind, e}, step{end, start, end, endKind, e})
	}
	for index := range events {
		e := &events[index]
		if value, isObserved := e.getObservation(); isObserved && value == absent {
			addSteps(e, e.start, e.end, stepBeginRead, stepEndRead)
		}
		if !e.isWrite() {
			continue
		}
		if e.kind == KindDelete {
			addSteps(e, e.start, e.end, stepBeginDelete, stepEndDelete)
		} else if written := lifetimes[e.value]; !written.isExclusive() && !written.put.isOptional() {
			addSteps(e, written.lastObserver.start, written.put.end, stepBeginPut, stepEndPut)
		}
	}
	if violation != "" {
		return violation
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.instant, b.instant), cmp.Compare(a.kind, b.kind)) })
	return runSteps(steps)
}

// findZone returns the zone that strictly contains instant, or nil.
func findZone(zones []*lifetime, instant int64) *lifetime {
	index := sort.Search(len(zones), func(index int) bool { return zones[index].put.end >= instant }) - 1
	if index < 0 || zones[index].lastObserver.start <= instant {
		return nil
	}
	return zones[index]
}

func runSteps(steps []step) string {
	isAbsent := true
	lastWriteAt, lastAbsentAt := beginning, beginning
	var deleteDeadlines []int64 // Of deletes that have begun and not been applied, in ascending order.
	for _, current := range steps {
		if isAbsent {
			lastAbsentAt = current.instant
		}
		shouldDelete := false
		switch current.kind {
		case stepBeginPut, stepBeginRead:
		case stepBeginDelete:
			index, _ := slices.BinarySearch(deleteDeadlines, current.end)
			deleteDeadlines = slices.Insert(deleteDeadlines, index, current.end)
		case stepEndPut:
			if lastWriteAt < current.start {
				isAbsent, lastWriteAt = false, current.instant
			}
		case stepEndDelete:
			shouldDelete = len(deleteDeadlines) > 0 && deleteDeadlines[0] == current.instant
		case stepEndRead:
			if shouldDelete = lastAbsentAt < current.start; shouldDelete && len(deleteDeadlines) == 0 {
				return fmt.Sprintf("the %s found no key, but a put had taken effect by %s and no delete can follow it",
					current.event, formatTime(lastWriteAt))
			}
		case stepEnterZone:
			isAbsent, lastWriteAt = false, current.instant
		}
		if shouldDelete {
			deleteDeadlines = deleteDeadlines[1:]
			isAbsent, lastWriteAt, lastAbsentAt = true, current.instant, current.instant
		}
	}
	return ""
}
