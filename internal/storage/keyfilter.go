package storage

import (
	"context"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// keysPerFilterWord is the load at which a keyFilter is replaced. About 3% of absent keys pass it then.
const keysPerFilterWord = 8

// cacheBytesPerFilterWord limits the growth of the filter to a sixteenth of Options.CacheBytes.
const cacheBytesPerFilterWord = 8 * 16

// keyFilter is a Bloom filter of every entry and record key published since it was created. For a keyspace that is newer
// than the filter, such as that of a backfill, it proves a key absent without a lookup in the index. Once it also has the
// older keys, minKeyspace is 0, which covers the records too.
type keyFilter struct {
	words               []atomic.Uint64
	minKeyspace         uint64
	replacementKeyCount int64 // 0 unless minKeyspace is.
	keyCount            atomic.Int64
	successor           *keyFilter // Receives the same keys while it is being completed. Guarded by Store.publishMutex.
}

// recordKeyspace stands for the records in isAbsent.
const recordKeyspace = 0

func (s *Store) resetKeyFilter(lastSequence uint64) {
	s.keyFilter.Store(&keyFilter{words: make([]atomic.Uint64, s.tuning.keyFilterWordCount), minKeyspace: lastSequence + 1})
}

// locateBits returns the word of a hash and four bits in it.
func (f *keyFilter) locateBits(hash uint64) (word *atomic.Uint64, mask uint64) {
	mask = 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
	return &f.words[(hash>>32)%uint64(len(f.words))], mask
}

// addKey must be called before the row of cacheKey becomes visible.
func (f *keyFilter) addKey(cacheKey []byte) {
	word, mask := f.locateBits(xxh3.Hash(cacheKey))
	if word.Or(mask)&mask != mask {
		f.keyCount.Add(1)
	}
	if f.successor != nil {
		f.successor.addKey(cacheKey)
	}
}

func (f *keyFilter) getCapacity() int64 { return keysPerFilterWord * int64(len(f.words)) }

func (f *keyFilter) isFull() bool { return f.keyCount.Load() >= f.getCapacity() }

func (f *keyFilter) isAbsent(keyspace uint64, cacheKey []byte) bool {
	if keyspace < f.minKeyspace {
		return false
	}
	word, mask := f.locateBits(xxh3.Hash(cacheKey))
	return word.Load()&mask != mask
}

// maintainKeyFilter replaces a filter that is incomplete or three quarters full by one that has the keys in the index, if
// they fit. The first write of a key then needs no lookup after a restart, or after millions of writes, either.
func (s *Store) maintainKeyFilter(ctx context.Context) {
	current, keyCount := s.keyFilter.Load(), int64(0)
	if current.keyCount.Load() < current.replacementKeyCount {
		return
	}
	for _, state := range s.sources.All {
		keyCount += state.ObjectCount + state.tombstoneCount
	}
	wordCount := max(min(3*keyCount/keysPerFilterWord, s.options.CacheBytes/cacheBytesPerFilterWord), int64(s.tuning.keyFilterWordCount))
	if keyCount > wordCount*keysPerFilterWord*5/8 {
		return
	}
	successor := &keyFilter{words: make([]atomic.Uint64, wordCount)}
	s.publishMutex.Lock()
	current.successor = successor
	s.publishMutex.Unlock()
	var cacheKey []byte
	task := s.budget.StartTask(func() bool { return current.minKeyspace == 0 }) // Without a complete filter, each write needs a lookup.
	defer task.EndSlice()
	addRow := func(key, _ []byte) error {
		if task.YieldIfDue(); key[0] == tableRecord || isEntryRow(key) {
			cacheKey = appendCacheKeyOfRow(cacheKey[:0], key)
			successor.addKey(cacheKey)
		}
		return ctx.Err()
	}
	if s.scanPrefix([]byte{tableRecord}, addRow) == nil && s.scanPrefix([]byte{tableKeyspace}, addRow) == nil {
		successor.replacementKeyCount = max(successor.getCapacity()*3/4, successor.keyCount.Load()+successor.getCapacity()/8)
		s.keyFilter.CompareAndSwap(current, successor) // After a reset, successor has missed keys.
	}
}
