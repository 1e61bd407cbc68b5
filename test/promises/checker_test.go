package promises

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

const counterPrefix = "counter"

// checkHistory returns the violations. No client may be running.
func (r *recorder) checkHistory() []string {
	violations := slices.Clone(r.violations)
	for name, operations := range r.operations {
		check := checkRegister
		if strings.HasPrefix(name.key, counterPrefix) {
			check = r.checkCounter
		}
		if err := check(operations); err != nil {
			violations = append(violations, fmt.Sprintf("%v: %v", name, err))
		}
	}
	for _, listed := range r.listings {
		if err := r.checkListing(listed); err != nil {
			violations = append(violations, fmt.Sprintf("listing %+v: %v", listed, err))
		}
	}
	return violations
}

var registerModel = porcupine.Model{
	Init: func() any { return absentETag },
	Step: func(state, input, _ any) (bool, any) {
		applied := input.(operation)
		isConditionMet := applied.expectedETag == "" || applied.expectedETag == state
		switch {
		case applied.kind == kindGet:
			return applied.eTag == state, state
		case applied.outcome == outcomeNotFound:
			return state == absentETag, state
		case applied.outcome == outcomePrecondition:
			return !isConditionMet, state
		case isConditionMet:
			return true, applied.eTag
		}
		return applied.outcome == outcomeUnknown, state
	},
}

// checkRegister searches for a linearization. It omits refused writes, so a read of one is a violation.
func checkRegister(operations []operation) error {
	var history []porcupine.Operation
	for _, recorded := range operations {
		if recorded.outcome != outcomeRefused {
			history = append(history, porcupine.Operation{Input: recorded, Call: int64(recorded.start), Return: int64(recorded.end)})
		}
	}
	if result := porcupine.CheckOperationsTimeout(registerModel, history, waitTimeout); result != porcupine.Ok {
		return fmt.Errorf("the search for a linearization returned %s for %+v", result, operations)
	}
	return nil
}

// checkCounter decides a key whose every put replaces count n by n+1 on the condition of its ETag.
func (r *recorder) checkCounter(operations []operation) error {
	getCount := func(eTag string) int { return cmp.Or(r.findValue(eTag), &value{}).count }
	puts, winners := map[string]operation{}, map[int]operation{}
	for _, put := range operations {
		if put.mayTakeEffect() {
			puts[put.eTag] = put
		}
	}
	observations := slices.DeleteFunc(slices.Clone(operations), func(recorded operation) bool { return recorded.outcome != outcomeOK })
	slices.SortFunc(observations, func(first, second operation) int { return cmp.Compare(getCount(first.eTag), getCount(second.eTag)) })
	var latest operation // Has the latest start among the observations of lower counts.
	var latestSoFar operation
	for index, observation := range observations {
		count := getCount(observation.eTag)
		if index > 0 && count > getCount(observations[index-1].eTag) {
			latest = latestSoFar
		}
		if observation.start > latestSoFar.start {
			latestSoFar = observation
		}
		put, isWritten := puts[observation.eTag]
		winner, hasWinner := winners[count]
		switch {
		case observation.end < latest.start:
			return fmt.Errorf("%+v returned a lower count after %+v", latest, observation)
		case observation.eTag == absentETag:
			continue
		case !isWritten || observation.end < put.start:
			return fmt.Errorf("%+v returned a value that was refused or not yet written", observation)
		case hasWinner && winner.eTag != put.eTag:
			return fmt.Errorf("count %d was written by both %+v and %+v", count, winner, put)
		}
		winners[count] = put
	}
	for _, put := range operations {
		if put.outcome != outcomePrecondition && put.outcome != outcomeNotFound {
			continue
		}
		if winner, hasWinner := winners[getCount(put.eTag)]; !hasWinner || put.end < winner.start || put.outcome == outcomeNotFound {
			return fmt.Errorf("%+v failed although its condition held", put)
		}
	}
	return nil
}

// isListable reports whether a write of a state that matches had begun by the end of listed, and had not been replaced
// by an acknowledged write at its start.
func isListable(operations []operation, listed listing, matches func(eTag string) bool) bool {
	replacedUntil := time.Duration(-1)
	for _, write := range operations {
		if write.mayTakeEffect() && write.end < listed.start {
			replacedUntil = max(replacedUntil, write.start)
		}
	}
	return replacedUntil < 0 && matches(absentETag) || slices.ContainsFunc(operations, func(write operation) bool {
		return write.mayTakeEffect() && write.start <= listed.end && write.end >= replacedUntil && matches(write.eTag)
	})
}

func (r *recorder) checkListing(listed listing) error {
	isExplained := map[string]bool{}
	for name, operations := range r.operations {
		rest, hasPrefix := strings.CutPrefix(name.key, listed.prefix)
		if name.bucket != listed.bucket || !hasPrefix {
			continue
		}
		item := name.key
		if group, _, isGrouped := strings.Cut(rest, listed.delimiter); isGrouped && listed.delimiter != "" {
			item = listed.prefix + group + listed.delimiter
		}
		if listedETag, isListed := listed.eTags[item]; isListed {
			isExplained[item] = isExplained[item] || isListable(operations, listed, func(eTag string) bool {
				return eTag == listedETag || item != name.key && eTag != absentETag
			})
		} else if !isListable(operations, listed, func(eTag string) bool { return eTag == absentETag }) {
			return fmt.Errorf("key %s is omitted: %+v", name.key, operations)
		}
	}
	for item := range listed.eTags {
		if !isExplained[item] {
			return fmt.Errorf("item %s was never written or had been replaced", item)
		}
	}
	return nil
}

func TestCheckerFindsEachViolation(t *testing.T) {
	// Each operation of a case begins after the previous one has ended. Values a and b have count 1, and c has count 2.
	put := func(eTag, expectedETag string, result outcome) operation {
		return operation{kind: kindPut, eTag: eTag, expectedETag: expectedETag, outcome: result}
	}
	get := func(eTag string) operation { return operation{kind: kindGet, eTag: eTag, outcome: outcomeOK} }
	create, increment := put("a", absentETag, outcomeOK), put("c", "a", outcomeOK)
	for name, testCase := range map[string]struct {
		operations  []operation
		listedETags map[string]string
		isValid     bool
	}{
		"valid":                  {operations: []operation{create, put("b", absentETag, outcomePrecondition), increment, get("c")}, isValid: true},
		"late unknown write":     {operations: []operation{create, put("c", "a", outcomeUnknown), get("a"), get("c")}, isValid: true},
		"lost write":             {operations: []operation{create, get(absentETag)}},
		"stale read":             {operations: []operation{create, increment, get("a")}},
		"read goes backward":     {operations: []operation{create, put("c", "a", outcomeUnknown), get("c"), get("a")}},
		"refused write is read":  {operations: []operation{create, put("c", "a", outcomeRefused), get("c")}},
		"two winners":            {operations: []operation{create, put("b", absentETag, outcomeOK)}},
		"false precondition":     {operations: []operation{create, put("c", "a", outcomePrecondition)}},
		"listing omits a key":    {operations: []operation{create}, listedETags: map[string]string{}},
		"listing has an old key": {operations: []operation{create, increment}, listedETags: map[string]string{counterPrefix: "a", "register": "a"}},
	} {
		for _, key := range []string{counterPrefix, "register"} {
			t.Run(name+" in "+key, func(t *testing.T) {
				r := newRecorder()
				for eTag, count := range map[string]int{"a": 1, "b": 1, "c": 2} {
					r.values.Store(eTag, &value{count: count})
				}
				for index, added := range testCase.operations {
					if added.start, added.end = time.Duration(2*index+1), time.Duration(2*index+2); added.outcome == outcomeUnknown {
						added.end = never
					}
					r.operations[objectName{key: key}] = append(r.operations[objectName{key: key}], added)
				}
				if testCase.listedETags != nil {
					r.listings = []listing{{eTags: map[string]string{}, start: time.Second, end: time.Second}}
					if eTag, isListed := testCase.listedETags[key]; isListed {
						r.listings[0].eTags[key] = eTag
					}
				}
				require.Equal(t, testCase.isValid, len(r.checkHistory()) == 0)
			})
		}
	}
}
