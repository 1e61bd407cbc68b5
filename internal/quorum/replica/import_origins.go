package replica

import (
	"cmp"
	"slices"
	"sync"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// An import of fewer than minOriginRows costs a peer too few lookups to be worth remembering.
	minOriginRows = 8
	// maxOriginCount bounds a node's table to 5 MiB, or 33 million rows in full batches.
	maxOriginCount = 128 << 10
)

// importOrigin says that this node's feed rows from first to last were all in the feed of another source, at or before
// position.Sequence.
type importOrigin struct {
	first, last uint64
	position    wire.Cursor
}

// originTable remembers where a node's imported rows came from, so that its feeds omit what the puller has from there.
// The peers of a copy that was backfilled or refilled would otherwise look up every row of the bucket. A row that the
// table has forgotten is sent.
type originTable struct {
	mutex   sync.Mutex
	origins []importOrigin // In ascending order. Sequences are node-wide.
}

// addOrigin must be called in log order.
func (t *originTable) addOrigin(origin importOrigin) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.origins) == maxOriginCount {
		t.origins = slices.Delete(t.origins, 0, maxOriginCount/8)
	}
	t.origins = append(t.origins, origin)
}

// isCovered reports whether a source that has synced through the cursors in synced holds the row at sequence, or a
// higher version.
func (t *originTable) isCovered(sequence uint64, synced []wire.Cursor) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(t.origins, sequence, func(origin importOrigin, sequence uint64) int { return cmp.Compare(origin.last, sequence) })
	if index == len(t.origins) || t.origins[index].first > sequence {
		return false
	}
	position := t.origins[index].position
	cursor := wire.FindCursor(synced, position.SourceID)
	return cursor.SourceID == position.SourceID && cursor.Incarnation == position.Incarnation && cursor.Sequence >= position.Sequence
}
