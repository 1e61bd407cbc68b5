package storage

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Until Pebble has compacted a deleted key into its last level, an iterator steps over it, at about 1 µs each. This file
// finds long runs of deleted live rows in the background, and lets scans seek past them.

const (
	// One in probeInterval deletions has its neighbors examined, as does the first of a batch that would extend a range.
	probeInterval = 64
	// A range is recorded if crossing it takes minEmptyRangeSteps, which cost about as much as four seeks.
	minEmptyRangeSteps = 256
	maxEmptyRanges     = 4096
	probeQueueLength   = 1024
)

// emptyRangeTable holds ranges of the live subtables in which the index has no key.
type emptyRangeTable struct {
	probes chan []byte // Keys whose surroundings should be examined.

	mutex  sync.RWMutex
	ranges keyRanges
	// isShared means that an iterator may hold ranges, so that the next change must copy them.
	isShared atomic.Bool
	// While a probe examines the subtable probedPrefix, the keys written to it collect in writtenKeys.
	probedPrefix []byte
	writtenKeys  [][]byte
}

func (t *emptyRangeTable) requestProbe(key []byte) {
	select {
	case t.probes <- slices.Clone(key):
	default:
	}
}

// getWritableRanges, removeKey and setRanges require the write lock.
func (t *emptyRangeTable) getWritableRanges() keyRanges {
	if t.isShared.Swap(false) {
		t.ranges = slices.Clone(t.ranges)
	}
	return t.ranges
}

func (t *emptyRangeTable) removeKey(key []byte) {
	if t.ranges.hasKey(key) {
		t.setRanges(t.getWritableRanges().removeKey(key))
	}
}

func (t *emptyRangeTable) setRanges(ranges keyRanges) {
	for len(ranges) > maxEmptyRanges {
		evicted := rand.N(len(ranges))
		ranges = slices.Delete(ranges, evicted, evicted+1)
	}
	t.ranges = ranges
}

// commitBatch commits batch, whose rows are changes, after it has removed the written keys from the ranges.
func (t *emptyRangeTable) commitBatch(batch *pebble.Batch, rows *rowSet, changes []*rowChange) error {
	var sampledKeys [][]byte
	t.mutex.Lock()
	for _, change := range changes {
		switch key := rows.getKey(change); {
		case key[0] != tableKeyspace || key[subtableOffset] != subtableLive:
		case rows.getValue(change) != nil:
			if t.removeKey(key); t.probedPrefix != nil && bytes.HasPrefix(key, t.probedPrefix) {
				t.writtenKeys = append(t.writtenKeys, slices.Clone(key))
			}
		case rand.N(probeInterval) == 0 || len(sampledKeys) == 0 && t.ranges.isAdjacent(key):
			sampledKeys = append(sampledKeys, key)
		}
	}
	t.mutex.Unlock()
	err := batch.Commit(pebble.NoSync)
	for _, key := range sampledKeys {
		t.requestProbe(key)
	}
	return err
}

// openIterator returns an iterator, and ranges that are empty in its snapshot.
func (t *emptyRangeTable) openIterator(index *pebble.DB) (skippingIterator, error) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	t.isShared.Store(true)
	iterator, err := index.NewIter(nil)
	return skippingIterator{Iterator: iterator, emptyRanges: t.ranges}, err
}

// beginProbe returns an iterator whose snapshot lies between two calls of commitBatch.
func (s *Store) beginProbe(prefix []byte) (skippingIterator, error) {
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	t := &s.emptyRanges
	t.mutex.Lock()
	t.probedPrefix = prefix
	t.mutex.Unlock()
	return t.openIterator(s.index)
}

// endProbe records found, unless it is the zero range, without the keys that were written since beginProbe.
func (t *emptyRangeTable) endProbe(found keyRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found.start < found.end {
		t.setRanges(t.getWritableRanges().addRange(found))
		for _, key := range t.writtenKeys {
			t.removeKey(key)
		}
	}
	t.probedPrefix, t.writtenKeys = nil, nil
}

func (s *Store) runProbes(ctx context.Context) {
	for {
		select {
		case key := <-s.emptyRanges.probes:
			found, err := s.findEmptyRange(key)
			if err != nil {
				found = keyRange{}
				s.options.Logger.Warn("the search for deleted keys failed", "error", err)
			}
			s.emptyRanges.endProbe(found)
		case <-ctx.Done():
			return
		}
	}
}

// findEmptyRange returns the range between the live row before key and the next one, or the zero range if that is short.
// Close waits for it, so the index is open.
func (s *Store) findEmptyRange(key []byte) (found keyRange, err error) {
	prefix := key[:keyspacePrefixLength]
	iterator, err := s.beginProbe(prefix)
	if err != nil {
		return found, err
	}
	iterator.upper = computePrefixEnd(prefix)
	found = keyRange{string(prefix), string(iterator.upper)}
	if iterator.seekBackward(prefix, key) {
		found.start = string(iterator.Key()) + "\x00"
	}
	err = iterator.Error()
	if iterator.seekForward(key) {
		found.end = string(iterator.Key())
	}
	if iterator.countSteps() < minEmptyRangeSteps && iterator.skipCount == 0 {
		found = keyRange{}
	}
	return found, errors.Join(err, iterator.Close())
}

// skippingIterator seeks past emptyRanges, by changing the bounds of Iterator. It stops at an error, which Close returns.
type skippingIterator struct {
	*pebble.Iterator
	emptyRanges keyRanges
	upper       []byte // Bounds seekForward and stepForward.
	limit       []byte // The current upper bound of Iterator.
	skipCount   int
}

// countSteps returns the number of keys that the iterator has read, deleted ones included.
func (i *skippingIterator) countSteps() int { return int(i.Stats().InternalStats.PointCount) }

// seekForward moves to the first row at or above key.
func (i *skippingIterator) seekForward(key []byte) (isValid bool) {
	for _, empty := range i.emptyRanges.dropBefore(key) {
		if empty.start >= string(i.upper) {
			break
		}
		if string(key) < empty.start && (i.seekWithin(key, []byte(empty.start)) || i.Error() != nil) {
			return i.Valid()
		}
		key = []byte(empty.end)
		i.skipCount++
	}
	if bytes.Compare(key, i.upper) > 0 {
		key = i.upper
	}
	return i.seekWithin(key, i.upper)
}

func (i *skippingIterator) seekWithin(lower, limit []byte) (isValid bool) {
	i.limit = limit
	i.SetBounds(lower, limit)
	return i.First()
}

// stepForward moves to the next row.
func (i *skippingIterator) stepForward() {
	if !i.Next() && i.Error() == nil && !bytes.Equal(i.limit, i.upper) {
		i.seekForward(i.limit)
	}
}

// skipTo is seekForward for a key above the current row.
func (i *skippingIterator) skipTo(key []byte) {
	if bytes.Compare(key, i.limit) >= 0 {
		i.seekForward(key)
	} else if !i.SeekGE(key) && i.Error() == nil {
		i.seekForward(i.limit)
	}
}

// seekBackward moves to the last row that is below key and not below lower.
func (i *skippingIterator) seekBackward(lower, key []byte) (isValid bool) {
	count := min(len(i.emptyRanges)-len(i.emptyRanges.dropBefore(key))+1, len(i.emptyRanges))
	for _, empty := range slices.Backward(i.emptyRanges[:count]) {
		if empty.start < string(lower) {
			break
		} else if empty.start >= string(key) {
			continue
		}
		if empty.end < string(key) {
			if i.SetBounds([]byte(empty.end), key); i.Last() || i.Error() != nil {
				return i.Valid()
			}
		}
		key = []byte(empty.start)
		i.skipCount++
	}
	i.SetBounds(lower, key)
	return i.Last()
}
