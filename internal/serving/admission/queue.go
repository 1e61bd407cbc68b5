package admission

import (
	"time"

	"github.com/reelhouse/reelstore/internal/flow/membudget"
	"github.com/reelhouse/reelstore/internal/flow/overload"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// task is a request that waits for, or holds, its share of the node.
type task struct {
	call        *rpc.Call
	decision    chan bool // Set instead of call for an external request.
	mayTryServe bool
	enqueuedAt  time.Time
	size        int
	slotCount   int
	queue       *fairQueue
	flow        *flow
	next        *task
}

// flow holds the tasks of one bucket or method in arrival order. It exists while it has a queued or running task.
type flow struct {
	key           uint64
	head, tail    *task
	length, bytes int
	usedSlots     int
	next          *flow     // In the queue's rotation.
	dequeuedAt    time.Time // When a task last left the queue.
	stallEndedAt  time.Time
}

// recordDequeue reports whether t, which has just left the queue, was queued during a stall of its flow: an interval of
// overload.MaxDelay in which tasks were running and none started, as when they wait for a quorum.
func (f *flow) recordDequeue(t *task, now time.Time) (wasStalled bool) {
	if f.usedSlots > t.slotCount && now.Sub(f.dequeuedAt) >= overload.MaxDelay {
		f.stallEndedAt = now
	}
	f.dequeuedAt = now
	return t.enqueuedAt.Before(f.stallEndedAt)
}

// capacity bounds the memory of one class of requests.
type capacity struct {
	slotCount int // For running tasks.
	length    int // Of the queue.
	bytes     int // In the queue.
}

// fairQueue serves its flows in rotation. Of each resource, a flow may hold only as much as remains free, so one flow
// takes at most half, and a bucket whose requests hang leaves room for the others.
type fairQueue struct {
	capacity      capacity
	memory        *membudget.Budget // Counts the bytes of the queued and the running tasks.
	policy        *overload.Policy  // Nil for a class that is refused only at its capacity.
	flows         map[uint64]*flow
	head, tail    *flow // The flows with queued tasks.
	activeCount   int   // How many of those there are.
	length, bytes int
	usedSlots     int
}

func newFairQueue(limits capacity, hasPolicy bool) *fairQueue {
	q := &fairQueue{capacity: limits, flows: map[uint64]*flow{}}
	if hasPolicy {
		q.policy = overload.NewPolicy(q)
	}
	return q
}

// isFull reports whether the flow with key has reached its share of the queue's memory.
func (q *fairQueue) isFull(key uint64) bool {
	length, bytes := q.length, q.bytes
	if f := q.flows[key]; f != nil {
		length, bytes = length+f.length, bytes+f.bytes
	}
	return length >= q.capacity.length || int64(bytes) >= q.memory.ComputeLimit(int64(q.bytes), int64(q.capacity.bytes))
}

// GetLength implements overload.Queue.
func (q *fairQueue) GetLength() int { return q.length }

// GetFlowCount implements overload.Queue.
func (q *fairQueue) GetFlowCount() int { return q.activeCount }

// GetFlowLength implements overload.Queue.
func (q *fairQueue) GetFlowLength(key uint64) int {
	if f := q.flows[key]; f != nil {
		return f.length
	}
	return 0
}

func (q *fairQueue) pushRequest(key uint64, t *task) {
	f := q.flows[key]
	if f == nil {
		f = &flow{key: key}
		q.flows[key] = f
	}
	t.queue, t.flow = q, f
	if f.length == 0 {
		f.head = t
		q.appendFlow(f)
	} else {
		f.tail.next = t
	}
	f.tail = t
	f.length, f.bytes = f.length+1, f.bytes+t.size
	q.length, q.bytes = q.length+1, q.bytes+t.size
	q.memory.AddBytes(int64(t.size))
}

// computeSlotLimit shrinks the slots for peers' requests with the free memory. A client's request meets the budget on its connection.
func (q *fairQueue) computeSlotLimit() int {
	if q.policy != nil {
		return q.capacity.slotCount
	}
	return int(q.memory.ComputeLimit(int64(q.usedSlots)*slotBytes, int64(q.capacity.slotCount)*slotBytes) / slotBytes)
}

// popRequest removes the next task that may start and charges its slots, or returns nil.
func (q *fairQueue) popRequest() *task {
	freeSlots := q.computeSlotLimit() - q.usedSlots
	if freeSlots <= 0 {
		return nil
	}
	for range q.activeCount {
		f := q.removeFirstFlow()
		if f.usedSlots >= freeSlots {
			q.appendFlow(f)
			continue
		}
		t := f.head
		f.head, t.next = t.next, nil
		f.length, f.bytes, f.usedSlots = f.length-1, f.bytes-t.size, f.usedSlots+t.slotCount
		q.length, q.bytes, q.usedSlots = q.length-1, q.bytes-t.size, q.usedSlots+t.slotCount
		if f.length > 0 {
			q.appendFlow(f)
		} else {
			f.tail = nil
		}
		return t
	}
	return nil
}

// releaseSlots frees the slots of a task that pop returned.
func (q *fairQueue) releaseSlots(t *task) {
	q.usedSlots -= t.slotCount
	q.memory.AddBytes(-int64(t.size))
	if t.flow.usedSlots -= t.slotCount; t.flow.usedSlots == 0 && t.flow.length == 0 {
		delete(q.flows, t.flow.key)
	}
}

// recordEnd counts a request that has ended, or that holds no slot.
func (q *fairQueue) recordEnd() {
	if q.policy != nil {
		q.policy.RecordEnd()
	}
}

// removeAll returns the queued tasks. Running ones may still be released afterwards.
func (q *fairQueue) removeAll() (tasks []*task) {
	for q.activeCount > 0 {
		f := q.removeFirstFlow()
		for t := f.head; t != nil; t = t.next {
			tasks = append(tasks, t)
		}
		f.head, f.tail, f.length, f.bytes = nil, nil, 0, 0
	}
	q.memory.AddBytes(-int64(q.bytes))
	q.length, q.bytes = 0, 0
	return tasks
}

func (q *fairQueue) appendFlow(f *flow) {
	if q.activeCount++; q.activeCount == 1 {
		q.head = f
	} else {
		q.tail.next = f
	}
	q.tail = f
}

func (q *fairQueue) removeFirstFlow() *flow {
	f := q.head
	q.head, f.next = f.next, nil
	q.activeCount--
	return f
}
