package workload

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	progressDisplayInterval = 100 * time.Millisecond
	progressLogInterval     = 10 * time.Second
)

// progress counts the work of the current step.
type progress struct {
	doneCount, failureCount atomic.Int64
	lastFailure             atomic.Pointer[error]
}

func (p *progress) countFailure(err error) {
	p.lastFailure.Store(&err)
	p.failureCount.Add(1)
}

// showProgress logs r.progress until the returned function is called, and displays it if total is not 0.
func (r *run) showProgress(description string, total int64) (stop func()) {
	r.progress.doneCount.Store(0)
	r.progress.failureCount.Store(0)
	update, finish := func(int64) {}, func() {}
	if r.StartProgress != nil && total > 0 {
		update, finish = r.StartProgress(description, total)
	}
	stopped := make(chan struct{})
	var display sync.WaitGroup
	display.Go(func() {
		defer finish()
		displayTicks, logTicks := time.Tick(progressDisplayInterval), time.Tick(progressLogInterval)
		for loggedCount := int64(0); ; {
			select {
			case <-stopped:
				return
			case <-displayTicks:
				update(r.progress.doneCount.Load())
			case <-logTicks:
				loggedCount = r.logProgress(description, loggedCount, total)
			}
		}
	})
	return func() {
		close(stopped)
		display.Wait()
	}
}

func (r *run) logProgress(description string, previousCount, total int64) (doneCount int64) {
	doneCount = r.progress.doneCount.Load()
	line := fmt.Sprintf("%s: %d", description, doneCount)
	if total > 0 {
		line += fmt.Sprintf(" of %d", total)
	}
	line += fmt.Sprintf(" done, %.0f/s", float64(doneCount-previousCount)/progressLogInterval.Seconds())
	if failureCount := r.progress.failureCount.Swap(0); failureCount > 0 {
		line += fmt.Sprintf("; %d failures, the last: %.200v", failureCount, *r.progress.lastFailure.Load())
	}
	r.logf("%s", line)
	return doneCount
}
