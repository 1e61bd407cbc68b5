package history

import (
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	absent    uint64 = 0 // The value of a key that is not live.
	beginning int64  = math.MinInt64
	never     int64  = math.MaxInt64
)

// event is an Operation without its strings. A put's or delete's value is the one that it writes.
type event struct {
	start, end    int64
	value         uint64
	expectedValue uint64
	client        uint32
	kind          Kind
	outcome       Outcome
	condition     Condition
	isReadBack    bool
	isCorrupt     bool
}

// isWrite reports whether the event took effect or may take effect.
func (e *event) isWrite() bool {
	return e.kind != KindGet && (e.outcome == OutcomeOK || e.outcome == OutcomeUnknown)
}

// isOptional reports whether the event is a write that need not have taken effect.
func (e *event) isOptional() bool { return e.end == never }

// getObservation returns the value that the key must have held at some instant of the event.
func (e *event) getObservation() (value uint64, isObserved bool) {
	switch {
	case e.outcome != OutcomeOK:
		return 0, false
	case e.kind == KindGet:
		return e.value, true
	case e.condition == IfValue:
		return e.expectedValue, true
	}
	return absent, e.condition == IfAbsent
}

func (e *event) String() string {
	return fmt.Sprintf("%s of %s by client %d from %s to %s", [...]string{"get", "put", "delete"}[e.kind],
		formatValue(e.value), e.client, formatTime(e.start), formatTime(e.end))
}

func formatValue(value uint64) string {
	if value == absent {
		return "nothing"
	}
	return fmt.Sprintf("value %x", value)
}

func formatTime(instant int64) string {
	if instant <= beginning+1 || instant == never {
		return "an unknown time"
	}
	return time.Unix(0, instant).UTC().Format("15:04:05.000000")
}

// register is the history of one key.
type register struct {
	key             string
	events          []event
	writes          []listedWrite // For the listing check.
	isComplete      bool          // The events include every write of the key.
	hasUnknownStart bool          // The key may have held a value before the events.
}

func (r *register) addOperation(operation *Operation, clockError int64) {
	r.isComplete = r.isComplete || !operation.IsForeign
	added := event{start: operation.Start - clockError, end: operation.End + clockError, value: operation.Value,
		expectedValue: operation.ExpectedValue, client: operation.Client, kind: min(operation.Kind, KindDelete),
		outcome: operation.Outcome, condition: operation.Condition, isReadBack: operation.IsReadBack, isCorrupt: operation.IsCorrupt}
	if added.kind == KindDelete {
		added.value = absent
	}
	switch {
	case added.kind == KindGet && added.outcome == OutcomeNotFound:
		added.outcome, added.value = OutcomeOK, absent
	case added.kind == KindGet && added.outcome != OutcomeOK && !added.isCorrupt:
		return
	case added.outcome == OutcomeNotFound:
		// A write that found no key stored nothing, and read the key's absence.
		r.events = append(r.events, event{start: added.start, end: added.end, client: added.client})
	case added.outcome == OutcomeUnknown:
		added.end = never
	}
	r.events = append(r.events, added)
	if added.isWrite() {
		r.writes = append(r.writes, listedWrite{start: added.start, end: added.end, digest: operation.Digest, isPut: added.kind == KindPut})
	}
}

// checkOperations adds the findings on this key to result.
func (r *register) checkOperations(bucket *bucketHistory, options Options, result *Result) {
	durability, consistency := &result.Verdicts[PromiseDurability], &result.Verdicts[PromiseConsistency]
	consistency.CheckedCount += int64(len(r.events))
	if !r.isComplete {
		result.ForeignKeyCount++
	}
	r.indexWrites()
	r.checkRefusals(bucket, result)
	r.checkReadBack(bucket, options, durability)
	events := slices.DeleteFunc(r.events, func(e event) bool {
		if e.isCorrupt {
			consistency.addViolation("%s/%s: client %d received wrong bytes at %s", bucket.name, r.key, e.client, formatTime(e.end))
		}
		return e.isCorrupt || e.kind != KindGet && (e.outcome == OutcomeRefused || e.outcome == OutcomeNotFound)
	})
	r.events = nil
	if !r.isComplete {
		events = addForeignWrites(events)
	} else if r.hasUnknownStart {
		events = addInitialPut(events)
	}
	found := checkLinearizability(events, options.SearchTimeout)
	if found.isTimeout {
		consistency.addUndecided("%s/%s: no linearization of %d operations was found within %s", bucket.name, r.key, len(events), options.SearchTimeout)
	} else if found.violation != "" {
		// If only the read-back contradicts the history, a write was lost rather than read late.
		verdict, eventCount := consistency, len(events)
		events = slices.DeleteFunc(events, func(e event) bool { return e.isReadBack })
		if len(events) < eventCount && checkLinearizability(events, options.SearchTimeout) == (finding{}) {
			verdict = durability
		}
		verdict.addViolation("%s/%s: %s", bucket.name, r.key, found.violation)
	}
}

// checkRefusals finds writes that were reported as not stored and were read, and writes accepted during an outage.
func (r *register) checkRefusals(bucket *bucketHistory, result *Result) {
	verdict, refusedPuts := &result.Verdicts[PromiseConvergence], map[uint64]*event{}
	for index := range r.events {
		write := &r.events[index]
		if write.kind == KindPut && !write.isWrite() {
			refusedPuts[write.value] = write
		}
		outageEnd := beginning // The latest end of an outage during which the write began.
		for _, outage := range bucket.outages {
			if write.kind != KindGet && outage.Start < write.start && outage.Keys.ContainsKey(r.key) {
				outageEnd = max(outageEnd, outage.End)
			}
		}
		if write.start < outageEnd {
			if result.OutageWriteCount++; write.outcome == OutcomeOK && write.end < outageEnd {
				verdict.addViolation("%s/%s: the %s was acknowledged with fewer than two copies reachable", bucket.name, r.key, write)
			}
		}
	}
	for index := 0; index < len(r.events) && len(refusedPuts) > 0; index++ {
		if value, isObserved := r.events[index].getObservation(); isObserved && refusedPuts[value] != nil {
			verdict.addViolation("%s/%s: the %s was refused but took effect", bucket.name, r.key, refusedPuts[value])
			delete(refusedPuts, value)
		}
	}
}

// checkReadBack counts the key if a read-back began after its last acknowledged write.
func (r *register) checkReadBack(bucket *bucketHistory, options Options, verdict *Verdict) {
	lastWriteEnd, lastReadBackStart := beginning, beginning
	for index := range r.events {
		if e := &r.events[index]; e.isReadBack {
			lastReadBackStart = max(lastReadBackStart, e.start+2*int64(options.ClockError))
		} else if e.kind != KindGet && e.outcome == OutcomeOK {
			lastWriteEnd = max(lastWriteEnd, e.end)
		}
	}
	switch {
	case lastWriteEnd == beginning:
	case lastReadBackStart >= lastWriteEnd:
		verdict.CheckedCount++
	case options.ShouldRequireReadBack:
		verdict.addUndecided("%s/%s was not read back", bucket.name, r.key)
	}
}

// addInitialPut returns events with a put, before all of them, of the first observed value that none of them wrote.
func addInitialPut(events []event) []event {
	isWritten := map[uint64]bool{absent: true}
	for index := range events {
		if events[index].isWrite() {
			isWritten[events[index].value] = true
		}
	}
	for index := range events {
		if value, isObserved := events[index].getObservation(); isObserved && !isWritten[value] {
			return append(events, event{kind: KindPut, value: value, start: beginning + 1, end: beginning + 1})
		}
	}
	return events
}

// addForeignWrites returns events with the weakest assumptions about writes that are recorded elsewhere: each value
// that has no put was written once at an unknown time, and the key may have been absent or present at any time.
func addForeignWrites(events []event) []event {
	events = slices.DeleteFunc(events, func(e event) bool {
		return e.kind == KindGet && e.value == absent || e.outcome == OutcomePreconditionFailed
	})
	isWritten := map[uint64]bool{absent: true}
	for index := range events {
		if e := &events[index]; e.isWrite() {
			isWritten[e.value], e.condition = true, Unconditional
		}
	}
	for _, e := range events {
		if !isWritten[e.value] {
			isWritten[e.value] = true
			events = append(events, event{kind: KindPut, outcome: OutcomeUnknown, value: e.value, start: beginning, end: never})
		}
	}
	return events
}
