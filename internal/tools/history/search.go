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

// searchLinearization runs porcupine on events.
func searchLinearization(initialValue uint64, events []event, deadline time.Time) finding {
	timeout := time.Until(deadline)
	if timeout <= 0 {
		return finding{isTimeout: true}
	}
	inputs, initial := createModelInputs(initialValue, events)
	operations := make([]porcupine.Operation, len(inputs))
	for index := range inputs {
		operations[index] = porcupine.Operation{Input: &inputs[index], Call: inputs[index].start, Return: inputs[index].end}
	}
	model := porcupine.Model{
		Init: func() any { return initial },
		Step: func(state, input, _ any) (bool, any) {
			return applyInput(state.(registerState), input.(*modelInput)) //nolint:forcetypeassert // Set above.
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
