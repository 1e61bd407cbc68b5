package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Promise is the index of a promise in Result.Verdicts.
type Promise int

// The five promises.
const (
	PromiseDurability Promise = iota
	PromiseConsistency
	PromiseStaleClients
	PromiseConfigOrder
	PromiseConvergence
	promiseCount
)

var promiseDescriptions = [promiseCount]struct{ statement, evidence string }{
	{"No acknowledged write is lost", "written keys read back"},
	{"Reads and listings reflect acknowledged writes", "operations checked"},
	{"No outgoing copy accepts a stale client's write", "write requests at outgoing copies"},
	{"Config versions never fall and never disagree", "config reports checked"},
	{"Copies match after healing; one copy accepts no write", "partitions compared"},
}

// maxExampleCount bounds Verdict.Examples.
const maxExampleCount = 10

// Verdict is the result for one promise.
type Verdict struct {
	Promise        string   `json:"promise"`
	CheckedCount   int64    `json:"checked_count"`
	ViolationCount int64    `json:"violation_count"`
	UndecidedCount int64    `json:"undecided_count"` // Checks that timed out or lacked evidence. They are not passes.
	Examples       []string `json:"examples,omitempty"`
}

func (v *Verdict) addViolation(format string, arguments ...any) {
	v.ViolationCount++
	v.addExamples(fmt.Sprintf(format, arguments...))
}

func (v *Verdict) addUndecided(format string, arguments ...any) {
	v.UndecidedCount++
	if v.UndecidedCount <= maxExampleCount/2 {
		v.addExamples("undecided: " + fmt.Sprintf(format, arguments...))
	}
}

func (v *Verdict) addExamples(examples ...string) {
	v.Examples = append(v.Examples, examples[:min(len(examples), max(maxExampleCount-len(v.Examples), 0))]...)
}

// Result holds one verdict for each promise. Results of separate histories can be merged.
type Result struct {
	Verdicts [promiseCount]Verdict `json:"verdicts"`
	// LateStaleWriteCount counts write requests that named an old config and reached a copy that was already leaving or
	// removed, or had lost the key to a split. Either happens only after its replacement has been backfilled.
	LateStaleWriteCount int64 `json:"late_stale_write_count"`
	// ForeignKeyCount counts keys that were checked without their writes (see Operation.IsForeign).
	ForeignKeyCount int64 `json:"foreign_key_count"`
	// OutageWriteCount counts writes that began during an Outage of their key. Promise 5 is not fully tested without one.
	OutageWriteCount int64 `json:"outage_write_count"`
	// ConvergenceTime is the longest time from healing to the start of a partition's first matching comparison.
	ConvergenceTime time.Duration `json:"convergence_time_ns"`
	ClockError      time.Duration `json:"clock_error_ns"`
}

// GetStatus returns "VIOLATED", "UNDECIDED", "not tested", "partly tested" or "held".
func (r *Result) GetStatus(promise Promise) string {
	verdict := &r.Verdicts[promise]
	switch {
	case verdict.ViolationCount > 0:
		return "VIOLATED"
	case verdict.UndecidedCount > 0:
		return "UNDECIDED"
	case promise == PromiseConvergence && (verdict.CheckedCount == 0) != (r.OutageWriteCount == 0):
		return "partly tested"
	case verdict.CheckedCount == 0:
		return "not tested"
	}
	return "held"
}

// Merge adds other to r.
func (r *Result) Merge(other *Result) {
	for promise := range r.Verdicts {
		verdict, addend := &r.Verdicts[promise], &other.Verdicts[promise]
		verdict.Promise = promiseDescriptions[promise].statement
		verdict.CheckedCount += addend.CheckedCount
		verdict.ViolationCount += addend.ViolationCount
		verdict.UndecidedCount += addend.UndecidedCount
		verdict.addExamples(addend.Examples...)
	}
	r.LateStaleWriteCount += other.LateStaleWriteCount
	r.ForeignKeyCount += other.ForeignKeyCount
	r.OutageWriteCount += other.OutageWriteCount
	r.ConvergenceTime = max(r.ConvergenceTime, other.ConvergenceTime)
	r.ClockError = max(r.ClockError, other.ClockError)
}

// KeepFailures raises the failure counts of r to those of other, which judges some of the same records.
func (r *Result) KeepFailures(other *Result) {
	for promise := range r.Verdicts {
		verdict, earlier := &r.Verdicts[promise], &other.Verdicts[promise]
		verdict.ViolationCount = max(verdict.ViolationCount, earlier.ViolationCount)
		verdict.UndecidedCount = max(verdict.UndecidedCount, earlier.UndecidedCount)
		for _, example := range earlier.Examples {
			if !slices.Contains(verdict.Examples, example) {
				verdict.addExamples(example)
			}
		}
	}
}

// GetError returns an error if any promise is violated or undecided.
func (r *Result) GetError() error {
	var failures []string
	for promise, verdict := range r.Verdicts {
		if verdict.ViolationCount+verdict.UndecidedCount > 0 {
			failures = append(failures, fmt.Sprintf("promise %d has %d violations and %d undecided checks (%s)", promise+1,
				verdict.ViolationCount, verdict.UndecidedCount, strings.Join(verdict.Examples[:min(len(verdict.Examples), 1)], "")))
		}
	}
	if len(failures) == 0 {
		return nil
	}
	return fmt.Errorf("history check failed: %s", strings.Join(failures, "; "))
}

// String returns one line for each promise, followed by its examples.
func (r *Result) String() string {
	var lines []string
	for promise, verdict := range r.Verdicts {
		description := promiseDescriptions[promise]
		lines = append(lines, fmt.Sprintf("%d. %-56s %-13s  %d %s", promise+1, description.statement, r.GetStatus(Promise(promise)),
			verdict.CheckedCount, description.evidence))
		if Promise(promise) == PromiseConvergence {
			lines[len(lines)-1] += fmt.Sprintf(", %d writes sent with two copies down", r.OutageWriteCount)
		}
		for _, example := range verdict.Examples {
			lines = append(lines, "     "+example)
		}
	}
	if r.ForeignKeyCount > 0 {
		lines = append(lines, fmt.Sprintf("%d keys were checked without their writes, which are in other histories.", r.ForeignKeyCount))
	}
	if r.ClockError > 0 {
		lines = append(lines, fmt.Sprintf("Each clock was allowed an error of %s.", r.ClockError))
	}
	return strings.Join(lines, "\n") + "\n"
}
