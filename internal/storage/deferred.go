package storage

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"
)

// deferredRows holds published changes of feed rows and source states that are not yet under their own keys in the index.
// An insert into the memtable costs about 2 µs in cache misses, unless it follows its neighbor, so these rows are inserted
// in large sorted batches. Until then, each index batch carries its deferred changes as the value of one bundle row, and
// the checkpoint counts the valid bundles. The index is therefore complete after every batch.
//
// Only the publisher modifies it, under Store.publishMutex.
type deferredRows struct {
	rows        rowSet
	keyspaces   []uint64 // For each of rows.changes: the keyspace of a feed row, or 0.
	bundleCount uint32
}

func isFeedRow(key []byte) bool {
	return key[0] == tableKeyspace && key[subtableOffset] == subtableFeed
}

// deferChange appends a change of rows to bundle if it concerns d. Unless isDeferred, the caller writes it to the index.
// The deletion of a feed row is never deferred, so a feed row in the index always belongs to a current entry.
func (d *deferredRows) deferChange(bundle []byte, rows *rowSet, change *rowChange) (extended []byte, isDeferred bool) {
	key, value := rows.getKey(change), rows.getValue(change)
	isDeferred = key[0] == tableSource || isFeedRow(key) && value != nil
	if isDeferred || isFeedRow(key) && d.rows.findChange(key, change.hash) != nil {
		bundle = appendBundleChange(bundle, key, value)
	}
	return bundle, isDeferred
}

// addBundle copies the changes of the next bundle. It applies those of accepted values to unsaved, unless that is nil.
func (d *deferredRows) addBundle(bundle []byte, unsaved map[uint64][]byte) error {
	for len(bundle) > 0 {
		key, rest, keyErr := msgp.ReadBytesZC(bundle)
		value, rest, valueErr := msgp.ReadBytesZC(rest)
		if keyErr != nil || valueErr != nil {
			return fmt.Errorf("%w: bundle %d is malformed", errIndexUnusable, d.bundleCount)
		}
		switch bundle = rest; {
		case key[0] != tableAccepted:
			keyspace := uint64(0)
			if isFeedRow(key) {
				keyspace = parseTableKey(key)
			}
			d.rows.addChange(key, value, nil, false)
			d.keyspaces = append(d.keyspaces, keyspace)
		case len(value) == 0:
			delete(unsaved, parseTableKey(key))
		case unsaved != nil:
			unsaved[parseTableKey(key)] = value
		}
	}
	d.bundleCount++
	return nil
}

// writeRows adds every deferred change to batch, in key order.
func (d *deferredRows) writeRows(batch *pebble.Batch) error {
	for _, change := range d.rows.listNewest(make([]*rowChange, 0, len(d.rows.changes))) {
		if key, value := d.rows.getKey(change), d.rows.getValue(change); isFeedRow(key) && value == nil {
			continue
		} else if err := writeRow(batch, key, value); err != nil {
			return err
		}
	}
	return nil
}

// clearRows leaves the bundles in the index, where later ones overwrite them.
func (d *deferredRows) clearRows() {
	d.rows.truncate(0)
	d.keyspaces, d.bundleCount = d.keyspaces[:0], 0
}

// listFeedRows returns the feed rows of keyspace above afterSequence, in any order.
func (d *deferredRows) listFeedRows(keyspace, afterSequence uint64) (rows []FeedRow) {
	for index, candidate := range d.keyspaces {
		if candidate != keyspace {
			continue
		}
		change := &d.rows.changes[index]
		key, value := d.rows.getKey(change), d.rows.getValue(change)
		if value != nil && parseFeedKey(key) > afterSequence && d.rows.findChange(key, change.hash) == change {
			rows = append(rows, decodeFeedRow(key, value))
		}
	}
	return rows
}

// loadDeferredRows reads the first bundleCount bundles from the index, and publishes the source states and accepted values.
func (r *recovery) loadDeferredRows(bundleCount uint32) error {
	s, d, unsaved := r.Store, &r.deferred, map[uint64][]byte{}
	for d.clearRows(); d.bundleCount < bundleCount; {
		bundle, err := readValue(s.index, buildTableKey(tableBundle, d.bundleCount))
		if err != nil {
			return err
		} else if bundle == nil {
			return fmt.Errorf("%w: bundle %d of %d is missing", errIndexUnusable, d.bundleCount, bundleCount)
		}
		if err := d.addBundle(bundle, unsaved); err != nil {
			return err
		}
	}
	s.publishSources(&d.rows, d.rows.listNewest(nil))
	return r.loadAccepted(unsaved)
}
