package replica

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A priority is advisory and in memory only: it delays conditional writes of a key, and R7 does not rely on it.
const (
	maxPriorityDuration = 5 * time.Second
	maxPriorityCount    = 1024
)

type priorityKey struct {
	partitionID routing.PartitionID
	key         string
}

// writePriority lasts until expiresAt, or until a blind write has replaced version.
type writePriority struct {
	version   object.Version
	expiresAt time.Time
}

// priorityTable holds the keys whose blind writes are losing to conditional ones.
type priorityTable struct {
	mutex sync.Mutex
	byKey map[priorityKey]writePriority
}

// updatePriority applies query to the key whose entry is stored, and reports whether its blind writes have priority.
func (t *priorityTable) updatePriority(query *wire.VersionQuery, stored *object.Entry) (hasPriority bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if query.PriorityMillis == 0 && len(t.byKey) == 0 {
		return false
	}
	key, now := priorityKey{query.PartitionID, query.Key}, time.Now()
	if query.PriorityMillis > 0 {
		if t.byKey == nil {
			t.byKey = map[priorityKey]writePriority{}
		}
		maps.DeleteFunc(t.byKey, func(_ priorityKey, priority writePriority) bool { return now.After(priority.expiresAt) })
		if len(t.byKey) < maxPriorityCount {
			t.byKey[key] = writePriority{stored.Version, now.Add(min(time.Duration(query.PriorityMillis)*time.Millisecond, maxPriorityDuration))}
		}
	}
	priority, isFound := t.byKey[key]
	if isFound && (now.After(priority.expiresAt) || stored.Version != priority.version && object.IsBlindWriter(stored.WriterID)) {
		delete(t.byKey, key)
		return false
	}
	return isFound
}

// findPrecedingWrites returns the writes that the token of query, whose key has the entry stored, should follow.
func (r *Registry) findPrecedingWrites(sourceID routing.SourceID, query *wire.VersionQuery, stored *object.Entry) (found wire.PrecedingWrites, err error) {
	if r.priorities.updatePriority(query, stored) {
		found |= wire.PrecedingBlindWrite
	}
	if !r.store.HasPrecedingUploads(sourceID) {
		return found, nil
	}
	for _, prefix := range object.ListRecordPrefixes(query.Key) {
		rows, _, err := r.store.Scan(sourceID, storage.ScanOptions{Prefix: prefix})
		if err != nil {
			return found, err
		}
		if slices.ContainsFunc(rows, func(row wire.Row) bool {
			return object.IsDecidedUpload(query.Key, row.Key, row.PartCount) || object.NeedsUploadFence(query.Key, row.Key, row.PartCount, row.MD5)
		}) {
			found |= wire.PrecedingUpload
		}
	}
	return found, nil
}
