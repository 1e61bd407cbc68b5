package httpconn

import (
	"container/list"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/membudget"
)

// minReclaimedStall is the time without any progress from which a client counts as stalled rather than slow.
const minReclaimedStall = 2 * time.Second

// memoryBudget bounds the memory that connections hold while they wait for their clients. Above the limit it closes the
// connections that have gone longest without progress, so stalled clients cannot keep the memory from others.
type memoryBudget struct {
	limit  int64
	shared *membudget.Budget

	mutex   sync.Mutex
	total   int64
	holders list.List // Of *socket, in the order of their last progress.
}

// memoryCharge is the part of a socket that memoryBudget.mutex guards.
type memoryCharge struct {
	byteCount int64
	element   *list.Element // nil if byteCount is 0.
}

// setCharge replaces the charge of holder, and counts as its progress.
func (b *memoryBudget) setCharge(holder *socket, byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeCharge(holder)
	if byteCount == 0 {
		return
	}
	for b.total+byteCount > b.shared.ComputeLimit(b.total, b.limit) && b.holders.Len() > 0 {
		evicted := b.holders.Front().Value.(*socket)
		b.removeCharge(evicted)
		go evicted.resetConnection() // Close waits for the socket's current call, which may need the mutex.
	}
	b.total += byteCount
	b.shared.AddBytes(byteCount)
	holder.charge = memoryCharge{byteCount, b.holders.PushBack(holder)}
}

// HasResponseMemory reports whether a response of byteCount can wait for its client without the closing of another connection. It keeps
// a quarter of the limit free, for requests' bodies and for the responses that are about to be written.
func (c *Connection) HasResponseMemory(byteCount int64) bool {
	b := c.socket.budget
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.total == 0 || b.total+byteCount <= b.shared.ComputeLimit(b.total, b.limit)/4*3
}

// CanReclaimMemory reports whether the connection that would be closed first for its memory, if any, has stalled.
func (c *Connection) CanReclaimMemory() bool {
	b, stallDuration := c.socket.budget, minReclaimedStall
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if oldest := b.holders.Front(); oldest != nil {
		_ = oldest.Value.(*socket).raw.Control(func(descriptor uintptr) { stallDuration = measureStall(descriptor) }) // It fails only on a closed socket.
	}
	return stallDuration >= minReclaimedStall
}

func (b *memoryBudget) removeCharge(holder *socket) {
	if holder.charge.element != nil {
		b.holders.Remove(holder.charge.element)
		b.total -= holder.charge.byteCount
		b.shared.AddBytes(-holder.charge.byteCount)
		holder.charge = memoryCharge{}
	}
}
