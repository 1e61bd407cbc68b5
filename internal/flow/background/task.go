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
	if t.budget == nil || t.budget.options.Now().Sub(t.startedAt) < t.length {
		return
	}
	b := t.budget
	if t.EndSlice(); t.mayWait != nil && t.mayWait() {
		_ = b.Wait(context.Background()) // The context never ends.
	} else {
		b.YieldIfDue()
	}
	t.length = b.getSliceLength()
	t.startSlice()
}

func (t *Task) startSlice() {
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
