package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

const (
	// A key without conditional writes is decided by the sweep. If it has at most crossCheckEventCount events after
	// reduction, porcupine gives a second opinion for up to crossCheckTimeout.
	crossCheckEventCount = 24
	crossCheckTimeout    = time.Second
)

// finding is the result for one key. The zero finding means that the key is linearizable.
type finding struct {
	violation string
	isTimeout bool
}

// lifetime is what is known about the one interval in which a key held the value of one put.
type lifetime struct {
	// put has its end lowered to the first end of an event that observed the value, because it took effect by then.
	put event
	// lastObserver is the event with the latest start among those that observed the value, or put itself.
	lastObserver *event
}

// isExclusive reports whether the key must hold the value throughout (put.end, lastObserver.start). Gibbons and Korach
// call that interval a forward zone.
func (t *lifetime) isExclusive() bool { return t.put.end < t.lastObserver.start }

func (t *lifetime) String() string {
	return fmt.Sprintf("%s, written by %s and still seen by the %s", formatValue(t.put.value), formatTime(t.put.end), t.lastObserver)
}

// checkLinearizability decides whether events, which hold no refused writes, are a linearizable history of one register.
func checkLinearizability(events []event, timeout time.Duration) finding {
	lifetimes, violation := buildLifetimes(events)
	if violation != "" {
		return finding{violation: violation}
	}
	zones := selectExclusiveLifetimes(lifetimes)
	if violation := sweepEvents(events, lifetimes, zones); violation != "" {
		return finding{violation: violation}
	}
	if slices.ContainsFunc(events, func(e event) bool { return e.condition != Unconditional }) {
		return searchSegments(reduceEvents(events, lifetimes), zones, time.Now().Add(timeout))
	}
	if len(lifetimes) > 1 && len(lifetimes) <= crossCheckEventCount {
		if reduced := reduceEvents(events, lifetimes); len(reduced) <= crossCheckEventCount {
			return finding{violation: searchSegments(reduced, zones, time.Now().Add(crossCheckTimeout)).violation}
		}
	}
	return finding{}
}

// buildLifetimes returns the lifetime of each put by value, or a violation if a value was observed before or without its put.
func buildLifetimes(events []event) (lifetimes map[uint64]*lifetime, violation string) {
	lifetimes = map[uint64]*lifetime{}
	for index := range events {
		if put := &events[index]; put.kind == KindPut && put.isWrite() {
			if put.value == absent || lifetimes[put.value] != nil {
				return nil, fmt.Sprintf("invalid history: the value of the %s is 0 or not unique", put)
			}
			lifetimes[put.value] = &lifetime{put: *put, lastObserver: put}
		}
	}
	for index := range events {
		observer := &events[index]
		value, isObserved := observer.getObservation()
		if !isObserved || value == absent {
			continue
		}
		observed := lifetimes[value]
		if observed == nil || observer.end < observed.put.start {
			return nil, fmt.Sprintf("the %s saw %s, which no accepted put had begun to write", observer, formatValue(value))
		}
		observed.put.end = min(observed.put.end, observer.end)
		if observer.start > observed.lastObserver.start {
			observed.lastObserver = observer
		}
	}
	return lifetimes, ""
}

// selectExclusiveLifetimes returns the exclusive lifetimes in the order of their start.
func selectExclusiveLifetimes(lifetimes map[uint64]*lifetime) []*lifetime {
	var zones []*lifetime
	for _, candidate := range lifetimes {
		if candidate.isExclusive() {
			zones = append(zones, candidate)
		}
	}
	slices.SortFunc(zones, func(a, b *lifetime) int { return cmp.Compare(a.put.end, b.put.end) })
	return zones
}

// reduceEvents returns an equivalent history in the order of start times. A value is written once, so of its reads only
// the first end, which the lifetime's put carries, and the last start matter. A failed test for a value that had certainly
// been replaced by the end of the test says nothing.
func reduceEvents(events []event, lifetimes map[uint64]*lifetime) []event {
	replacedAt := map[uint64]int64{}
	for _, successor := range lifetimes {
		if successor.put.condition == IfValue && !successor.put.isOptional() {
			replacedAt[successor.put.expectedValue] = successor.put.end
		}
	}
	var reduced []event
	for index := range events {
		e := &events[index]
		switch {
		case e.kind == KindPut && e.isWrite():
			reduced = append(reduced, lifetimes[e.value].put)
		case e.kind == KindGet && e.value != absent && lifetimes[e.value].lastObserver != e:
		case e.outcome == OutcomePreconditionFailed && e.condition == IfValue:
			if instant, isReplaced := replacedAt[e.expectedValue]; !isReplaced || e.end < instant {
				reduced = append(reduced, *e)
			}
		default:
			reduced = append(reduced, *e)
		}
	}
	slices.SortFunc(reduced, func(a, b event) int { return cmp.Compare(a.start, b.start) })
	return reduced
}
