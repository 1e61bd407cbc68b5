package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// Porcupine needs time and memory that grow at least quadratically with the length of a history. So a history is cut
// into segments at the zones that no event spans, where the key's value is known.

// searchSegments decides whether events, which are in the order of start times, are linearizable.
func searchSegments(events []event, zones []*lifetime, deadline time.Time) finding {
	var optionalWrites, unusedWrites, segment []event
	initialValue, segmentEnd := absent, beginning
	for index := 0; index <= len(events); index++ {
		finalValue, isCut := absent, index == len(events)
		if !isCut && events[index].isOptional() {
			optionalWrites, unusedWrites = append(optionalWrites, events[index]), append(unusedWrites, events[index])
			continue
		}
		// Cut if an instant of a zone lies after every event so far and before the next one.
		for len(zones) > 0 && zones[0].lastObserver.start <= segmentEnd {
			zones = zones[1:]
		}
		if !isCut && len(zones) > 0 && max(segmentEnd, zones[0].put.end) < events[index].start && len(segment) > 0 {
			finalValue, isCut = zones[0].put.value, true
			cutAt := max(segmentEnd, zones[0].put.end) + 1
			segment = append(segment, event{start: cutAt, end: cutAt, value: finalValue})
		}
		if isCut {
			var isLinearized bool
			if unusedWrites, isLinearized = searchWithOneWrite(initialValue, segment, unusedWrites, deadline); !isLinearized {
				if found := searchLinearization(initialValue, slices.Concat(segment, optionalWrites), deadline); found != (finding{}) {
					return found
				}
				return searchLinearization(absent, events, deadline) // Segments compete for optional writes.
			}
			initialValue, segment = finalValue, segment[:0]
		}
		if index < len(events) {
			segment, segmentEnd = append(segment, events[index]), max(segmentEnd, events[index].end)
		}
	}
	return finding{}
}

// searchWithOneWrite tries to linearize segment with at most one of optionalWrites, and returns those that remain.
func searchWithOneWrite(initialValue uint64, segment, optionalWrites []event, deadline time.Time) ([]event, bool) {
	if searchLinearization(initialValue, segment, deadline) == (finding{}) {
		return optionalWrites, true
	}
	for index, write := range slices.Backward(optionalWrites) {
		if searchLinearization(initialValue, append(slices.Clip(segment), write), deadline) == (finding{}) {
			return slices.Delete(optionalWrites, index, index+1), true
		}
	}
	return optionalWrites, false
}

// registerState is the state of the sequential model. readCount prunes the search: a value is written once, so it may
// not be replaced while reads of it remain.
type registerState struct {
	value     uint64
	readCount int
}

// searchLinearization runs porcupine on events.
func searchLinearization(initialValue uint64, events []event, deadline time.Time) finding {
	timeout := time.Until(deadline)
	if timeout <= 0 {
		return finding{isTimeout: true}
	}
	readCounts := map[uint64]int{}
	operations := make([]porcupine.Operation, len(events))
	for index := range events {
		e := &events[index]
		operations[index] = porcupine.Operation{Input: e, Call: e.start, Return: e.end}
		if e.kind == KindGet && e.value != absent {
			readCounts[e.value]++
		}
	}
	model := porcupine.Model{
		Init: func() any { return registerState{initialValue, readCounts[initialValue]} },
		Step: func(state, input, _ any) (bool, any) {
			return applyEvent(state.(registerState), input.(*event), readCounts) //nolint:forcetypeassert // Set above.
		},
	}
	switch porcupine.CheckOperationsTimeout(model, operations, timeout) {
	case porcupine.Ok:
		return finding{}
	case porcupine.Illegal:
		return finding{violation: fmt.Sprintf("no linearization exists for the %d operations from the %s on", len(events), &events[0])}
	default:
		return finding{isTimeout: true}
	}
}

// applyEvent is the sequential specification of a key.
func applyEvent(state registerState, e *event, readCounts map[uint64]int) (isLegal bool, next registerState) {
	if e.kind == KindGet {
		return state.value == e.value, registerState{state.value, max(state.readCount-1, 0)}
	}
	isConditionMet := e.condition == Unconditional || e.condition == IfAbsent && state.value == absent ||
		e.condition == IfPresent && state.value != absent || e.condition == IfValue && state.value == e.expectedValue
	switch {
	case e.outcome == OutcomePreconditionFailed:
		return !isConditionMet, state
	case !isConditionMet:
		return e.isOptional(), state
	}
	return state.readCount == 0, registerState{e.value, readCounts[e.value]}
}
