package clockskew

import "sync"

const maxTableSize = 16384

// table is a map of up to maxTableSize items, which evicts an arbitrary one when it is full. It is safe for concurrent
// use, and its zero value is ready.
type table[Key comparable, Value any] struct {
	mutex sync.Mutex
	items map[Key]Value
}

func (t *table[Key, Value]) getItem(key Key) (value Value, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	value, isFound = t.items[key]
	return value, isFound
}

// updateItem stores what update leaves in its argument, which is zero for a new key.
func (t *table[Key, Value]) updateItem(key Key, update func(*Value)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.items == nil {
		t.items = make(map[Key]Value)
	}
	value, isFound := t.items[key]
	if !isFound && len(t.items) == maxTableSize {
		for evicted := range t.items {
			delete(t.items, evicted)
			break
		}
	}
	update(&value)
	t.items[key] = value
}
