// Package cache provides a sharded, size-bounded CLOCK cache whose fills cannot race with writes to the backing store.
// It starts no goroutines, and a hit allocates nothing.
package cache

import (
	"hash/maphash"
	"sync"
)

// itemOverhead is the memory of an item and its map slot, in bytes.
const itemOverhead = 128

// Cache maps byte strings to values of type V. It is safe for concurrent use.
type Cache[V any] struct {
	seed          maphash.Seed
	shards        []shard[V]
	shardCapacity int64
}

type shard[V any] struct {
	mutex       sync.Mutex
	items       map[string]*item[V]
	hand        *item[V] // Next eviction candidate in the circular list.
	usedBytes   int64
	writerCount int
	generation  Token
	hitCount    uint64
	missCount   uint64
}

type item[V any] struct {
	key            string
	value          V
	size           int64
	isReferenced   bool
	previous, next *item[V]
}

// Token identifies the state of a shard at the time of a miss.
type Token uint64

// New returns a cache of at most capacity bytes. A value larger than capacity/shardCount is never stored.
func New[V any](capacity int64, shardCount int) *Cache[V] {
	c := &Cache[V]{seed: maphash.MakeSeed(), shards: make([]shard[V], shardCount), shardCapacity: capacity / int64(shardCount)}
	for index := range c.shards {
		c.shards[index].items = map[string]*item[V]{}
	}
	return c
}

func (c *Cache[V]) lockShard(hash uint64) *shard[V] {
	s := &c.shards[hash%uint64(len(c.shards))]
	s.mutex.Lock()
	return s
}

// Get returns the value of key. After a miss, the caller reads the backing store and passes token to Fill.
func (c *Cache[V]) Get(key []byte) (value V, token Token, isHit bool) {
	s := c.lockShard(maphash.Bytes(c.seed, key))
	defer s.mutex.Unlock()
	found := s.items[string(key)]
	if found == nil {
		s.missCount++
		return value, s.generation, false
	}
	s.hitCount++
	found.isReferenced = true
	return found.value, s.generation, true
}

// Fill stores a value of size bytes, unless a write to its shard has overlapped the time since Get returned token.
func (c *Cache[V]) Fill(key []byte, token Token, value V, size int) {
	added := &item[V]{key: string(key), value: value, size: int64(size + len(key) + itemOverhead)}
	s := c.lockShard(maphash.Bytes(c.seed, key))
	defer s.mutex.Unlock()
	if s.writerCount > 0 || s.generation != token || added.size > c.shardCapacity || s.items[added.key] != nil {
		return
	}
	for s.usedBytes+added.size > c.shardCapacity {
		if s.hand.isReferenced {
			s.hand.isReferenced = false
			s.hand = s.hand.next
		} else {
			s.remove(s.hand)
		}
	}
	if s.hand == nil {
		added.previous, added.next, s.hand = added, added, added
	} else {
		added.previous, added.next = s.hand.previous, s.hand
		added.previous.next, added.next.previous = added, added
	}
	s.items[added.key] = added
	s.usedBytes += added.size
}

func (s *shard[V]) remove(removed *item[V]) {
	removed.previous.next, removed.next.previous = removed.next, removed.previous
	if removed.next == removed {
		s.hand = nil
	} else if s.hand == removed {
		s.hand = removed.next
	}
	delete(s.items, removed.key)
	s.usedBytes -= removed.size
}

// BeginWrite evicts key and disables fills of its shard. Call it before key changes in the backing store.
func (c *Cache[V]) BeginWrite(key string) {
	s := c.lockShard(maphash.String(c.seed, key))
	defer s.mutex.Unlock()
	s.writerCount++
	if found := s.items[key]; found != nil {
		s.remove(found)
	}
}

// EndWrite ends the write that BeginWrite started, and invalidates the shard's outstanding tokens.
func (c *Cache[V]) EndWrite(key string) {
	s := c.lockShard(maphash.String(c.seed, key))
	defer s.mutex.Unlock()
	s.writerCount--
	s.generation++
}

// Statistics are the totals over all shards.
type Statistics struct {
	HitCount, MissCount uint64
	UsedBytes           int64
}

// GetStatistics returns the current totals.
func (c *Cache[V]) GetStatistics() (total Statistics) {
	for index := range c.shards {
		s := c.lockShard(uint64(index))
		total.HitCount += s.hitCount
		total.MissCount += s.missCount
		total.UsedBytes += s.usedBytes
		s.mutex.Unlock()
	}
	return total
}
