package history

import "cmp"

// The model prunes the search over optional writes, which are exponentially many, in three ways. Each keeps at least one
// linearization of every linearizable history, because an optional write has no end and so can always be delayed.
//
//  1. An optional write without an effect is ordered after all other events.
//  2. An optional write takes effect only if the next event would not be legal without it. Otherwise the two could be
//     swapped, or the write dropped.
//  3. Optional puts whose values no event names are indistinguishable, and so are deletes. Of those with one condition,
//     the one that began first takes effect first.

// maxOrderedWriteCount bounds the optional writes to which rule 3 applies.
const maxOrderedWriteCount = 256

// modelInput is an event as the model sees it.
type modelInput struct {
	event
	isFinal   bool // It follows all events that are not optional.
	readCount int  // Of the value that it writes.
	// number counts the optional writes from 1, and predecessor is the one that rule 3 puts first. 0 means none.
	number, predecessor int
}

// registerState is the state of the sequential model.
type registerState struct {
	value uint64
	// readCount prunes the search: a value is written once, so it may not be replaced while reads of it remain.
	readCount     int
	isOptional    bool   // The last event was an optional write.
	replacedValue uint64 // By that write.
	isFinal       bool
	appliedWrites [maxOrderedWriteCount / 64]uint64 // A set of modelInput.number.
}

// createModelInputs converts events, whose optional writes are in the order of their start, and appends the final input.
func createModelInputs(initialValue uint64, events []event) (inputs []modelInput, initial registerState) {
	readCounts, isNamed := map[uint64]int{}, map[uint64]bool{absent: true, initialValue: true}
	for _, e := range events {
		if e.kind == KindGet && e.value != absent {
			readCounts[e.value]++
			isNamed[e.value] = true
		} else if e.condition == IfValue {
			isNamed[e.expectedValue] = true
		}
	}
	type writeClass struct {
		value, expectedValue uint64
		condition            Condition
	}
	lastWrites, unnamedValue, optionalCount := map[writeClass]modelInput{}, absent, 0
	for _, e := range events {
		input := modelInput{event: e, readCount: readCounts[e.value]}
		if e.isOptional() && optionalCount+1 < maxOrderedWriteCount {
			if !isNamed[e.value] {
				unnamedValue = cmp.Or(unnamedValue, e.value)
				input.value = unnamedValue
			}
			class := writeClass{value: input.value, condition: e.condition}
			if e.condition == IfValue {
				class.expectedValue = e.expectedValue
			}
			if last := lastWrites[class]; last.start <= e.start {
				input.predecessor = last.number
			}
			optionalCount++
			input.number = optionalCount
			lastWrites[class] = input
		}
		inputs = append(inputs, input)
	}
	return append(inputs, modelInput{event: event{start: never - 1, end: never - 1}, isFinal: true}),
		registerState{value: initialValue, readCount: readCounts[initialValue]}
}

// applyInput is the sequential specification of a key.
func applyInput(state registerState, input *modelInput) (isLegal bool, next registerState) {
	switch {
	case state.isFinal || input.isFinal:
		return !state.isOptional, registerState{isFinal: true}
	case !input.isLegalAt(state.value) || state.isOptional && input.isLegalAt(state.replacedValue),
		input.predecessor > 0 && state.appliedWrites[input.predecessor/64]&(1<<(input.predecessor%64)) == 0:
		return false, state
	}
	next = registerState{value: state.value, readCount: state.readCount, appliedWrites: state.appliedWrites}
	switch {
	case input.kind == KindGet:
		next.readCount = max(state.readCount-1, 0)
		return true, next
	case input.outcome == OutcomePreconditionFailed:
		return true, next
	case input.isOptional():
		next.isOptional, next.replacedValue = true, state.value
		next.appliedWrites[input.number/64] |= 1 << (input.number % 64)
	}
	next.value, next.readCount = input.value, input.readCount
	return state.readCount == 0, next
}

// isLegalAt reports whether the event can have its outcome, or as an optional write its effect, while the key holds value.
func (e *event) isLegalAt(value uint64) bool {
	if e.kind == KindGet {
		return value == e.value
	}
	isConditionMet := e.condition == Unconditional || e.condition == IfAbsent && value == absent ||
		e.condition == IfPresent && value != absent || e.condition == IfValue && value == e.expectedValue
	return isConditionMet != (e.outcome == OutcomePreconditionFailed)
}
