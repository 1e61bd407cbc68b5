// Package workqueue runs keyed background tasks with bounded concurrency. An idle queue has no goroutines.
package workqueue

import (
	"context"
	"sync"
	"time"
)

// Task processes key. It returns the delay after which it must run again, or 0 if it is finished.
type Task[Key comparable] func(ctx context.Context, key Key) time.Duration

// Queue runs a Task for each added key, in order of addition and never twice at once for one key.
type Queue[Key comparable] struct {
	ctx         context.Context
	cancel      context.CancelFunc
	task        Task[Key]
	workerLimit int
	workers     sync.WaitGroup

	mutex       sync.Mutex
	workerCount int
	ready       []Key
	items       map[Key]*item
}

type item struct {
	isQueued  bool // The task must start (again); the key is in ready unless it is running.
	isRunning bool
	timer     *time.Timer
}

// New returns a queue that runs at most workerLimit tasks at once.
func New[Key comparable](workerLimit int, task Task[Key]) *Queue[Key] {
	ctx, cancel := context.WithCancel(context.Background())
	return &Queue[Key]{ctx: ctx, cancel: cancel, task: task, workerLimit: workerLimit, items: map[Key]*item{}}
}

// Add makes the task start for key after this call. It does not block.
func (q *Queue[Key]) Add(key Key) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.ctx.Err() != nil {
		return
	}
	entry := q.getItem(key)
	if entry.timer != nil {
		entry.timer.Stop()
		entry.timer = nil
	}
	if !entry.isQueued {
		if entry.isQueued = true; !entry.isRunning {
			q.enqueueKey(key)
		}
	}
}

// AddAfter adds key after delay, unless the task is already due to start for it.
func (q *Queue[Key]) AddAfter(key Key, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.startTimer(key, delay)
}

// SetWorkerLimit changes how many tasks run at once. Those that are running go on.
func (q *Queue[Key]) SetWorkerLimit(workerLimit int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.workerLimit = workerLimit
	for range min(len(q.ready), workerLimit-q.workerCount) {
		q.startWorker()
	}
}

// CountWorkers returns the number of tasks that are running.
func (q *Queue[Key]) CountWorkers() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.workerCount
}

// Close cancels the running tasks and waits for them.
func (q *Queue[Key]) Close() {
	q.mutex.Lock()
	q.cancel()
	for _, entry := range q.items {
		if entry.timer != nil {
			entry.timer.Stop()
		}
	}
	q.mutex.Unlock()
	q.workers.Wait()
}

func (q *Queue[Key]) getItem(key Key) *item {
	entry := q.items[key]
	if entry == nil {
		entry = new(item)
		q.items[key] = entry
	}
	return entry
}

func (q *Queue[Key]) startTimer(key Key, delay time.Duration) {
	if entry := q.getItem(key); !entry.isQueued && entry.timer == nil && q.ctx.Err() == nil {
		entry.timer = time.AfterFunc(delay, func() { q.Add(key) })
	}
}

func (q *Queue[Key]) enqueueKey(key Key) {
	q.ready = append(q.ready, key)
	q.startWorker()
}

func (q *Queue[Key]) startWorker() {
	if q.workerCount < q.workerLimit && q.ctx.Err() == nil {
		q.workerCount++
		q.workers.Go(q.runWorker)
	}
}

func (q *Queue[Key]) runWorker() {
	q.mutex.Lock()
	for len(q.ready) > 0 && q.workerCount <= q.workerLimit && q.ctx.Err() == nil {
		key := q.ready[0]
		q.ready = q.ready[1:]
		entry := q.items[key]
		entry.isQueued, entry.isRunning = false, true
		q.mutex.Unlock()
		delay := q.task(q.ctx, key)
		q.mutex.Lock()
		switch entry.isRunning = false; {
		case entry.isQueued:
			q.ready = append(q.ready, key)
		case delay > 0:
			q.startTimer(key, delay)
		case entry.timer == nil:
			delete(q.items, key)
		}
	}
	q.workerCount--
	q.mutex.Unlock()
}
