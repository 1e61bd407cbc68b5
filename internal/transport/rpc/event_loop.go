package rpc

import (
	"cmp"
	"errors"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxClientReadsPerPass bounds the time for which clients delay the messages of peers.
	maxClientReadsPerPass = 128
	// helpDelay is how long tasks are due before each further helper joins the leader. Waking a thread costs as much as
	// serving a request, so short passes stay on one (journal/measurements/hot-path.md).
	helpDelay = 300 * time.Microsecond
	// While writes to clients take minSpinOutputTime of each usageInterval, the leader and one helper poll for work for up
	// to spinDuration before they sleep. That needs minSpinProcessorCount processors, so that other goroutines keep one.
	usageInterval         = 10 * time.Millisecond
	minSpinOutputTime     = 2 * time.Millisecond
	spinDuration          = time.Millisecond
	minSpinProcessorCount = 3
	// helperPollDelay is how long after the last poll a spinning helper polls in place of the busy leader.
	helperPollDelay = 15 * time.Microsecond
	// A helper whose yield takes longer than maxYieldDuration shares its CPU, often with the leader. It ends, and the
	// kernel places its successor anew.
	maxYieldDuration = 50 * time.Microsecond
	// yieldInterval is how long a helper, or the leader on the only processor, runs before other goroutines get a turn.
	yieldInterval = time.Millisecond
)

// phase orders the tasks of a pass.
type phase int

const (
	phasePeerInput phase = iota
	phasePeerResponses
	phaseClientInput
	phaseDeferred
	phasePeerRequests
	phaseClientOutput
	phaseCount
)

// socketEvent reports that a socket has input, or room for output.
type socketEvent struct {
	descriptor               int
	hasInput, isDisconnected bool
}

// taskQueue is a FIFO queue.
type taskQueue struct {
	tasks    []func()
	head     int
	dueCount int // How many of the tasks belong to the current pass.
}

func (q *taskQueue) getLength() int { return len(q.tasks) - q.head }

func (q *taskQueue) popTask() (task func()) {
	task, q.tasks[q.head] = q.tasks[q.head], nil
	q.dueCount--
	if q.head++; 2*q.head >= len(q.tasks) {
		length := copy(q.tasks, q.tasks[q.head:])
		clear(q.tasks[q.head:])
		q.tasks, q.head = q.tasks[:length], 0
	}
	return task
}

// EventLoop serves the established connections of a Server and a Pool, except bulk ones, in passes. A pass reads every
// connection that has input, runs the deferred tasks, and then writes once to each connection that has output. Batches
// therefore grow with the load, and an idle connection has no goroutine.
//
// One goroutine at a time, the leader, polls and runs tasks. Helpers join it under load.
//
// A nil *EventLoop is valid: each connection then has a goroutine.
type EventLoop struct {
	poller          *poller
	processorCount  int
	goroutines      sync.WaitGroup
	pacer           pacer
	rearmer         acknowledgementRearmer
	handoff         chan func()                // To parked workers. It has room for all.
	coalescing      atomic.Pointer[Coalescing] // Nil while it is off.
	hasLeader       atomic.Bool                // It changes under the mutex.
	pushCount       atomic.Uint32              // Lets a spinning helper notice tasks without the mutex.
	polledAt        atomicTimestamp
	spinTime        atomic.Int64 // In nanoseconds.
	isLeaderPending atomic.Bool  // The leader waits for a processor, and another goroutine may take its place.
	bulkPolledAt    atomicTimestamp

	mutex         sync.Mutex
	receivers     map[int]*receiver // By descriptor.
	disconnects   disconnectPacer
	queues        [phaseCount]taskQueue
	events        []socketEvent // Owned by the goroutine that has set isPolling.
	isPolling     bool
	helperCount   int
	parkedCount   int // Workers that wait at handoff, and for which it holds no work.
	helpAt        timestamp
	intervalStart timestamp
	outputTime    time.Duration // Since intervalStart.
	maySpin       bool
	isClosed      bool
}

// NewEventLoop returns a loop, or nil on a platform without epoll. The caller must Close it after its users.
func NewEventLoop() (*EventLoop, error) {
	poller, err := openPoller()
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	l := &EventLoop{poller: poller, processorCount: runtime.GOMAXPROCS(0), receivers: map[int]*receiver{}}
	l.handoff = make(chan func(), l.processorCount)
	l.goroutines.Go(func() { poller.watch(l.handleReadiness) })
	return l, nil
}

// Close waits for the queued tasks and releases the loop's descriptors.
func (l *EventLoop) Close() {
	if l == nil {
		return
	}
	l.mutex.Lock()
	if !l.isClosed {
		l.isClosed = true
		close(l.handoff)
	}
	l.mutex.Unlock()
	l.poller.stopWatching()
	l.goroutines.Wait()
	l.poller.close()
}

// Defer runs task after the input of the current pass and before its output, or at once if no pass is in progress.
// task must not block.
func (l *EventLoop) Defer(task func()) {
	if l.isRunning() {
		l.scheduleTask(phaseDeferred, task)
	} else {
		task()
	}
}

// GetSpinTime returns how long the loop's threads have waited for work without sleeping.
func (l *EventLoop) GetSpinTime() time.Duration {
	if l == nil {
		return 0
	}
	return time.Duration(l.spinTime.Load())
}

func (l *EventLoop) isRunning() bool { return l != nil && l.hasLeader.Load() }

func (l *EventLoop) scheduleTask(taskPhase phase, task func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pushTask(taskPhase, task)
}

// pushTask requires the mutex. Input waits for the next pass, so that no connection can prolong this one.
func (l *EventLoop) pushTask(taskPhase phase, task func()) {
	if l.isClosed {
		go task()
		return
	}
	queue := &l.queues[taskPhase]
	if queue.tasks = append(queue.tasks, task); taskPhase != phasePeerInput && taskPhase != phaseClientInput {
		queue.dueCount++
		l.pushCount.Add(1)
	}
	if !l.hasLeader.Load() {
		l.hasLeader.Store(true)
		l.isLeaderPending.Store(true)
		l.startWorker(func() {
			if l.processorCount == 1 {
				runtime.Gosched() // The other runnable goroutines add their output to this pass.
			}
			l.runPendingLeader()
		})
	}
}

func (l *EventLoop) runPendingLeader() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isLeaderPending.Swap(false) {
		l.runLeader()
	}
}

func (l *EventLoop) handleReadiness() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.hasLeader.Swap(true) {
		l.runLeader()
	}
}

// runLeader runs passes until there is nothing to do. The caller holds the mutex, which is released meanwhile.
func (l *EventLoop) runLeader() {
	startedAt := getTimestamp()
	for passAt, busyAt := startedAt, startedAt; ; {
		l.beginPass(passAt)
		if l.runPass() {
			passAt = getTimestamp()
			if busyAt = passAt; l.processorCount == 1 && passAt-startedAt > yieldInterval {
				break
			}
			continue
		}
		// A helper's poll could consume the event that arm depends on.
		if !l.isPolling && (!l.maySpin || passAt-busyAt > spinDuration) {
			break
		}
		l.mutex.Unlock()
		yieldThread()
		passAt = l.recordSpin(passAt)
		l.mutex.Lock()
	}
	if l.hasLeader.Store(false); !l.isClosed {
		l.poller.arm(l.queues[phasePeerInput].getLength()+l.queues[phaseClientInput].getLength() > 0)
	}
}

// recordSpin adds the time since start to spinTime, and returns the current time.
func (l *EventLoop) recordSpin(start timestamp) timestamp {
	now := getTimestamp()
	l.spinTime.Add(int64(now - start))
	return now
}

// runPass reports whether it ran a task. While the helpers keep up with the output for clients, it writes to a client only
// if the poll has found nothing else to do.
func (l *EventLoop) runPass() (hasRun bool) {
	for ; ; hasRun = true {
		queue := l.findDueQueue()
		if queue == nil || queue == &l.queues[phaseClientOutput] && hasRun && l.helperCount > 0 && !l.isBehind() {
			return hasRun
		}
		l.runTask(queue)
	}
}

// isBehind reports whether tasks have been due for longer than helpDelay.
func (l *EventLoop) isBehind() bool { return l.findDueQueue() != nil && getTimestamp() > l.helpAt }

func (l *EventLoop) runTask(queue *taskQueue) {
	task, startedAt := queue.popTask(), getTimestamp()
	if l.helperCount+1 < l.processorCount && l.findDueQueue() != nil && (l.maySpin && l.helperCount == 0 || startedAt > l.helpAt+time.Duration(l.helperCount)*helpDelay) {
		l.helperCount++
		l.startWorker(l.runHelper)
	}
	l.mutex.Unlock()
	task()
	duration := getTimestamp() - startedAt
	l.mutex.Lock()
	if queue == &l.queues[phaseClientOutput] {
		l.outputTime += duration
	}
}

// runHelper prefers writing to clients, which is half of the work and touches no shared state. It takes other tasks while
// it would otherwise spin, or the loop is behind. It ends when no processor is idle, because Go polls its own sockets only
// on an idle one.
func (l *EventLoop) runHelper() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer func() { l.helperCount-- }()
	for idleSince, yieldAt := timestamp(0), getTimestamp()+yieldInterval; ; {
		now, maySpin := getTimestamp(), l.maySpin && l.helperCount == 1 && l.hasLeader.Load()
		if now > yieldAt {
			if yieldAt = now + yieldInterval; countRunningGoroutines() >= l.processorCount {
				return
			}
		}
		queue := &l.queues[phaseClientOutput]
		if queue.dueCount == 0 {
			if queue = l.findDueQueue(); !maySpin && !l.isBehind() {
				return
			}
		}
		if queue != nil {
			l.runTask(queue)
			idleSince = 0
		} else if idleSince = cmp.Or(idleSince, now); now-idleSince > spinDuration || !l.spinForTask(now) {
			return
		}
	}
}

func countRunningGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// spinForTask waits briefly for a due task, and reports whether the helper has its CPU to itself. Its poll lets the
// messages of peers overtake the rest of the leader's pass. The caller holds the mutex, which is released meanwhile.
func (l *EventLoop) spinForTask(start timestamp) (hasOwnCPU bool) {
	defer l.recordSpin(start)
	if start-l.polledAt.load() > helperPollDelay {
		if l.pollSockets(start); l.findDueQueue() != nil {
			return true
		}
	}
	seenCount := l.pushCount.Load()
	l.mutex.Unlock()
	defer l.mutex.Lock()
	for pollAt := l.polledAt.load() + helperPollDelay; l.pushCount.Load() == seenCount; {
		if now := getTimestamp(); now > pollAt {
			yieldThread()
			return getTimestamp()-now < maxYieldDuration
		}
	}
	return true
}

func (l *EventLoop) findDueQueue() *taskQueue {
	for index := range l.queues {
		if l.queues[index].dueCount > 0 {
			return &l.queues[index]
		}
	}
	return nil
}

// pollSockets queues the input of the ready sockets, and makes that of peers due. The caller holds the mutex, which is
// released meanwhile.
func (l *EventLoop) pollSockets(now timestamp) {
	if l.polledAt.store(now); !l.isPolling {
		l.isPolling = true
		l.mutex.Unlock()
		l.events = l.poller.appendEvents(l.events[:0])
		l.mutex.Lock()
		l.isPolling = false
		for _, event := range l.events {
			if target := l.receivers[event.descriptor]; target != nil {
				target.handleEvent(event)
			}
		}
	}
	l.queues[phasePeerInput].dueCount = l.queues[phasePeerInput].getLength()
}

// beginPass polls the sockets. The caller holds the mutex, which is released meanwhile.
func (l *EventLoop) beginPass(now timestamp) {
	l.pollSockets(now)
	if elapsed := now - l.intervalStart; elapsed >= usageInterval {
		l.maySpin = l.processorCount >= minSpinProcessorCount && l.outputTime >= minSpinOutputTime && elapsed < 2*usageInterval
		l.intervalStart, l.outputTime = now, 0
	}
	if l.queues[phaseClientOutput].dueCount == 0 {
		l.helpAt = now + helpDelay
	}
	clients := &l.queues[phaseClientInput]
	if clients.dueCount = min(clients.getLength(), maxClientReadsPerPass); clients.dueCount+l.queues[phasePeerInput].dueCount > 1 {
		l.pushCount.Add(1)
	}
}
