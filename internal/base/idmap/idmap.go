// Package idmap provides a concurrent map for 64-bit IDs. A lookup takes no lock and usually reads one cache line, where
// sync.Map follows a pointer for every factor of 16 in its size.
package idmap

import (
	"math/bits"
	"sync"
	"sync/atomic"
)

// Map maps IDs to non-nil pointers. The zero value is empty.
type Map[ID ~uint64, Value any] struct {
	table     atomic.Pointer[table[Value]]
	zeroValue atomic.Pointer[Value] // Of the ID 0, which marks a free slot.

	mutex     sync.Mutex // Serializes writers.
	usedCount int
}

// table uses linear probing and is at most half full. A slot keeps its ID for the life of the table.
type table[Value any] []slot[Value]

type slot[Value any] struct {
	id    atomic.Uint64
	value atomic.Pointer[Value]
}

// findSlot returns the slot of id, or else the free slot in which it belongs.
func (t table[Value]) findSlot(id uint64) (found *slot[Value], isUsed bool) {
	const goldenRatio = 0x9e3779b97f4a7c15
	index, _ := bits.Mul64(id*goldenRatio, uint64(len(t)))
	for ; ; index = (index + 1) % uint64(len(t)) {
		if stored := t[index].id.Load(); stored == id || stored == 0 {
			return &t[index], stored == id
		}
	}
}

func (m *Map[ID, Value]) findValue(id ID) *atomic.Pointer[Value] {
	if id == 0 {
		return &m.zeroValue
	}
	if current := m.table.Load(); current != nil {
		if found, isUsed := current.findSlot(uint64(id)); isUsed {
			return &found.value
		}
	}
	return nil
}

// Load returns the value of id, or nil.
func (m *Map[ID, Value]) Load(id ID) *Value {
	if value := m.findValue(id); value != nil {
		return value.Load()
	}
	return nil
}

// Store sets the value of id. A nil value deletes it.
func (m *Map[ID, Value]) Store(id ID, value *Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if existing := m.findValue(id); existing != nil {
		existing.Store(value)
		return
	}
	if current := m.table.Load(); current == nil || 2*m.usedCount >= len(*current) {
		m.rebuildTable()
	}
	m.insertValue(*m.table.Load(), id, value)
}

func (m *Map[ID, Value]) insertValue(t table[Value], id ID, value *Value) {
	free, _ := t.findSlot(uint64(id))
	free.value.Store(value)
	free.id.Store(uint64(id))
	m.usedCount++
}

// rebuildTable drops the slots of deleted IDs, and leaves the table at most a quarter full.
func (m *Map[ID, Value]) rebuildTable() {
	count := 0
	for range m.All {
		count++
	}
	rebuilt := make(table[Value], 4*count+16)
	m.usedCount = 0
	for id, value := range m.All {
		if id != 0 {
			m.insertValue(rebuilt, id, value)
		}
	}
	m.table.Store(&rebuilt)
}

// All yields every ID that is present throughout the iteration, with a value that it had during that time.
func (m *Map[ID, Value]) All(yield func(ID, *Value) bool) {
	current := m.table.Load()
	if value := m.zeroValue.Load(); value != nil && !yield(0, value) || current == nil {
		return
	}
	for index := range *current {
		used := &(*current)[index]
		if id, value := used.id.Load(), used.value.Load(); id != 0 && value != nil && !yield(ID(id), value) {
			return
		}
	}
}
