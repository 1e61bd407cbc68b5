package storage

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/flow/background"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

const (
	// A pass over the log pays if it finds minReadAheadRows. After one that did not, none follows.
	minReadAheadRows = 8
	// A pass ends once it has cost more than it has saved. The unit is the decoding of one operation.
	lookupCost = 32
	frameCost  = 10
	// An entry shares the position of its accepted value, and follows it by all the writes that were then in flight. So a
	// pass starts with initialCreditPerRow for each missing row.
	initialCreditPerRow = lookupCost / 4
)

// readAhead finds the rows of keys that are in feed order. Their operations follow each other in the log, where one costs
// a tenth of a lookup in the index.
type readAhead struct {
	task      *background.Task
	log       *seglog.Log
	feed      *pebble.Iterator
	keyspace  uint64
	missing   map[string]*operation // The rows to set, by key.
	hasFailed bool
}

// newReadAhead returns a readAhead that sets rows[i] to the row of keys[i] in the snapshot of feed.
func newReadAhead(task *background.Task, log *seglog.Log, feed *pebble.Iterator, keyspace uint64, keys []string, rows []operation) *readAhead {
	r := &readAhead{task: task, log: log, feed: feed, keyspace: keyspace}
	// A damaged row keeps its sequence, so the feed cannot tell it from the operation that first wrote it.
	damagePrefix := append([]byte{tableDamage}, buildTableKey(tableKeyspace, keyspace)...)
	feed.SetBounds(damagePrefix, computePrefixEnd(damagePrefix))
	if len(keys) <= minReadAheadRows || feed.First() || feed.Error() != nil {
		return r
	}
	feed.SetBounds(buildFeedKey(keyspace, 0), buildFeedKey(keyspace, math.MaxUint64))
	r.missing = make(map[string]*operation, len(keys))
	for index, key := range keys {
		if !object.IsInstanceKey(key) {
			r.missing[key] = &rows[index]
		}
	}
	return r
}

// readAfter sets the missing rows that are near row in the log. It leaves errors to the lookups in the index.
func (r *readAhead) readAfter(row *operation) {
	delete(r.missing, row.Entry.Key)
	missingCount := len(r.missing)
	if missingCount < minReadAheadRows || r.hasFailed || !row.exists() {
		return
	}
	if start, isFound := r.log.FindFrameStart(row.Position, maxGroupBytes); isFound {
		r.readFrames(start)
	}
	r.hasFailed = missingCount-len(r.missing) < minReadAheadRows
}

func (r *readAhead) readFrames(start seglog.Position) {
	credit := initialCreditPerRow * len(r.missing)
	for frame, err := range r.log.IterateFrames(start) {
		credit -= frameCost
		for metadata := frame.Metadata; err == nil && len(metadata) > 0 && len(r.missing) > 0; credit-- {
			r.task.YieldIfDue()
			var logged operation
			if metadata, err = logged.UnmarshalMsg(metadata); err == nil && r.isMissingRow(&logged) {
				*r.missing[logged.Entry.Key] = logged
				delete(r.missing, logged.Entry.Key)
				credit = min(credit+lookupCost, initialCreditPerRow*len(r.missing)+lookupCost)
			}
		}
		if err != nil || len(r.missing) == 0 || credit < 0 {
			return
		}
	}
}

// isMissingRow reports whether o is requested and current: only the current version of a key has a feed row. Compaction
// may have relocated it since, and then its old body is either intact or deleted.
func (r *readAhead) isMissingRow(o *operation) bool {
	return o.Kind == kindEntry && o.Keyspace == r.keyspace && !o.isRemoval() && !o.IsDamaged && r.missing[o.Entry.Key] != nil &&
		r.hasFeedRow(o.Sequence)
}

// hasFeedRow steps to the next row first. That is usually the one, and costs a fraction of a seek.
func (r *readAhead) hasFeedRow(sequence uint64) bool {
	if r.feed.Valid() && r.feed.Next() && parseFeedKey(r.feed.Key()) == sequence {
		return true
	}
	return r.feed.SeekGE(buildFeedKey(r.keyspace, sequence)) && parseFeedKey(r.feed.Key()) == sequence
}
