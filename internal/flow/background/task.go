package background

import (
	"context"
	"time"
)

const (
	// minSlice is how long a task runs before it lets requests run. A request waits for one slice on each node that it visits.
	minSlice = 500 * time.Microsecond
	// maxSlice is the interval at which the Go runtime preempts a goroutine anyway.
	maxSlice = 10 * time.Millisecond
	// YieldIfDue reads the clock about every checkInterval, and at least every maxUncheckedCount calls.
	checkInterval     = minSlice / 16
	maxUncheckedCount = 16
	// timerResolution is that of an idle Go process.
	timerResolution = time.Millisecond
)

// Task divides the work of one goroutine into slices. While no processor is idle, the Go runtime polls the network only
// every 10 ms, so on one core a long loop would add that delay to each step of a request. The zero Task does nothing.
type Task struct {
	budget    *Budget
	mayWait   func() bool
	startedAt time.Time // Of the slice.
	length    time.Duration
	threadID  int
	usedTime  time.Duration // Of the thread, at startedAt.
	// Calls of YieldIfDue in this slice, and the next one that reads the clock.
	callCount, nextCheckCount int
}

// StartTask starts the first slice of a task. It waits for the budget between slices while mayWait returns true. Otherwise,
// or if mayWait is nil, it only yields, and the other tasks repay its debt.
func (b *Budget) StartTask(mayWait func() bool) Task {
	t := Task{budget: b, mayWait: mayWait, length: minSlice}
	t.startSlice()
	return t
}

// YieldIfDue ends the slice if it has lasted long enough, and then returns at the start of the next. Call it in each
// iteration of a loop, without a lock that requests need.
func (t *Task) YieldIfDue() {
	if t.callCount++; t.budget == nil || t.callCount < t.nextCheckCount {
		return
	}
	b := t.budget
	if elapsed := b.options.Now().Sub(t.startedAt); elapsed < t.length {
		// Reading the clock costs as much as a short iteration.
		t.nextCheckCount = t.callCount + min(t.callCount*int(checkInterval)/int(max(elapsed, 1)), t.callCount, maxUncheckedCount)
		return
	}
	if t.EndSlice(); t.mayWait != nil && t.mayWait() {
		_ = b.Wait(context.Background()) // The context never ends.
	} else {
		b.yieldIfDue()
	}
	t.length = b.getSliceLength()
	t.startSlice()
}

func (t *Task) startSlice() {
	t.callCount, t.nextCheckCount = 0, 0
	if t.startedAt = t.budget.options.Now(); t.budget.options.ReadThreadTime != nil {
		t.threadID, t.usedTime = t.budget.options.ReadThreadTime()
	}
}

// EndSlice charges the current slice and returns its CPU time. Call it at the end of the task.
func (t *Task) EndSlice() (used time.Duration) {
	if t.budget == nil {
		return 0
	}
	used = min(t.budget.options.Now().Sub(t.startedAt), maxSlice)
	if read := t.budget.options.ReadThreadTime; read != nil { // Reads from the disk and other processes take no budget.
		if threadID, usedTime := read(); threadID == t.threadID {
			used = min(used, usedTime-t.usedTime)
		} else {
			used = min(used, minSlice)
		}
	}
	t.budget.Charge(used)
	return used
}
