package storage

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// segmentUsage steers compaction. No safety property depends on its byte counts.
type segmentUsage struct {
	id         seglog.SegmentID
	totalBytes int64
	liveBytes  int64
	// isDamaged means that the segment's metadata is incomplete, so it must be rewritten from the index.
	isDamaged bool
	// stamp is that of the file when the segment was sealed or last verified, or 0 if it is unknown.
	stamp uint64
	// deadSince is the Unix time in nanoseconds from which the segment has held a body that no row refers to, or 0.
	deadSince   int64
	isUntracked bool // The row predates deadSince.
}

func (u *segmentUsage) encode() []byte {
	if u.isDamaged {
		return encodeWords(uint64(u.totalBytes), uint64(u.liveBytes), 1, u.stamp, uint64(u.deadSince))
	}
	return encodeWords(uint64(u.totalBytes), uint64(u.liveBytes), 0, u.stamp, uint64(u.deadSince))
}

func (u *segmentUsage) decode(value []byte) {
	u.totalBytes, u.liveBytes, u.isDamaged = int64(decodeWord(value, 0)), int64(decodeWord(value, 1)), decodeWord(value, 2) == 1
	u.stamp, u.deadSince, u.isUntracked = decodeWord(value, 3), int64(decodeWord(value, 4)), len(value) < len(u.encode())
}

// usageChange is added to a segmentUsage.
type usageChange struct {
	segment               seglog.SegmentID
	totalBytes, liveBytes int64
	isDamaged, isDeleted  bool
	hasDeadBody           bool
	stamp                 uint64 // Replaces the stamp, unless it is 0.
}

// getUsageChange makes the bytes of o live if sign is 1, and garbage if sign is -1.
func (o *operation) getUsageChange(sign int64) usageChange {
	return usageChange{segment: o.Position.GetSegment(), liveBytes: sign * o.getLogSize(), hasDeadBody: sign < 0 && o.getBodySize() > 0}
}

// usageTable has an element for every segment file.
type usageTable struct {
	mutex    sync.Mutex
	segments map[seglog.SegmentID]*segmentUsage
	end      seglog.Position // Of the published log. Segments before its segment are sealed.
	// hasNewDeadSince means that the batch which is being published sets a deadSince.
	hasNewDeadSince bool
	// unflushedSince is the earliest deadSince that has been published after the last call of takeDueFlush, or the zero time.
	unflushedSince time.Time
}

// applyChanges updates the table and writes the changed rows to batch. It returns the growth of the log in bytes.
// changedAt is the deadSince of the segments that get their first dead body.
func (t *usageTable) applyChanges(changes []usageChange, changedAt time.Time, batch *pebble.Batch) (logBytes int64, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	changed := map[seglog.SegmentID]*segmentUsage{}
	for _, change := range changes {
		usage := t.segments[change.segment]
		if usage == nil && change.segment < t.end.GetSegment() {
			continue // Compaction has deleted the segment before a dropped source was swept.
		} else if usage == nil {
			usage = &segmentUsage{id: change.segment}
			t.segments[change.segment] = usage
		}
		if change.isDeleted {
			delete(t.segments, change.segment)
		}
		usage.totalBytes += change.totalBytes
		usage.liveBytes += change.liveBytes
		usage.isDamaged = usage.isDamaged || change.isDamaged
		usage.stamp = cmp.Or(change.stamp, usage.stamp)
		if (change.hasDeadBody || usage.isUntracked) && usage.deadSince == 0 {
			usage.deadSince, usage.isUntracked, t.hasNewDeadSince = changedAt.UnixNano(), false, true
		}
		changed[change.segment] = usage
		logBytes += change.totalBytes
	}
	for id, usage := range changed {
		if key := buildTableKey(tableUsage, id); t.segments[id] == nil {
			err = errors.Join(err, batch.Delete(key, nil))
		} else {
			err = errors.Join(err, batch.Set(key, usage.encode(), nil))
		}
	}
	return logBytes, err
}

// endBatch follows the commit of the batch of applyChanges, which covers the log up to end.
func (t *usageTable) endBatch(end seglog.Position, changedAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasNewDeadSince && t.unflushedSince.IsZero() {
		t.unflushedSince = changedAt
	}
	t.end, t.hasNewDeadSince = end, false
}

// takeDueFlush reports whether a deadSince has been unflushed for maxAge. The caller must then flush the index.
func (t *usageTable) takeDueFlush(maxAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unflushedSince.IsZero() || time.Since(t.unflushedSince).Abs() < maxAge {
		return false
	}
	t.unflushedSince = time.Time{}
	return true
}

func (t *usageTable) getEnd() seglog.Position {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.end
}

// listSegments returns a copy of the elements that satisfy isSelected, oldest first.
func (t *usageTable) listSegments(isSelected func(*segmentUsage) bool) (selected []segmentUsage) {
	t.visitSegments(func(usage *segmentUsage) {
		if isSelected(usage) {
			selected = append(selected, *usage)
		}
	})
	slices.SortFunc(selected, func(a, b segmentUsage) int { return cmp.Compare(a.id, b.id) })
	return selected
}

// findSegment returns the first segment from first to last that exists or is yet to be published, or last+1.
func (t *usageTable) findSegment(first, last seglog.SegmentID) seglog.SegmentID {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	found := min(last+1, max(first, t.end.GetSegment()))
	if int(found-first) > len(t.segments) {
		for id := range t.segments {
			if id >= first {
				found = min(found, id)
			}
		}
		return found
	}
	for first < found && t.segments[first] == nil {
		first++
	}
	return first
}

func (t *usageTable) visitSegments(visit func(*segmentUsage)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, usage := range t.segments {
		visit(usage)
	}
}
