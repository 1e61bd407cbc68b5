package storage

import "github.com/reelhouse/reelstore/internal/model/routing"

// This file derives index rows from operations. Updates, compaction and replay all go through applyOperation, so a
// rebuild produces the same index.

// applyOperation replaces previous, the current row of the key of o, by o. encoded is the encoding of o.
func (t *Transaction) applyOperation(o *operation, encoded []byte, previous *operation) {
	if o.isBlobDeadline() {
		t.applyBlobExpiry(o)
		return
	}
	if o.isRemoval() && previous.Position.GetSegment() > o.RemovalSegment {
		previous = absentRow // The removal was carried forward past a new row of its key.
	}
	isAccepted := o.isAccepted()
	if previous.exists() {
		t.addLiveBytes(previous, -1)
		if !isAccepted && (o.isRemoval() || previous.Entry.IsTombstone != o.Entry.IsTombstone) {
			t.setRow(buildRowKey(previous), nil)
		}
	}
	t.addLiveBytes(o, 1)
	if o.isRemoval() {
		t.setRow(buildRemovalKey(o), encoded)
	} else if !isAccepted {
		t.setOperationRow(o, encoded)
	}
	isRelocation := !o.isRemoval() && previous.Sequence == o.Sequence && previous.IsDamaged == o.IsDamaged
	switch {
	case o.Kind == kindSource:
		if t.getSourceState(o.Source).keyspace == o.Keyspace {
			t.dropKeyspace(o.Source, o.Keyspace)
			t.setSourceState(o.Source, &sourceState{})
		}
	case o.Kind != kindRecord && !isRelocation:
		t.updateSource(o, encoded, previous)
	}
	if isAccepted && (previous.exists() || !o.isRemoval()) {
		t.setAccepted(o, encoded)
	}
}

func (t *Transaction) addLiveBytes(o *operation, sign int64) {
	t.group.usageChanges = append(t.group.usageChanges, o.getUsageChange(sign))
}

// dropKeyspace queues the rows of keyspace for the sweeper.
func (t *Transaction) dropKeyspace(source routing.SourceID, keyspace uint64) {
	t.dropAccepted(source)
	t.setRow(buildTableKey(tableDropped, keyspace), buildKeyspaceKey(keyspace, subtableChunk, ""))
}

// updateSource maintains the feed, the totals, the damage list and the blobs for an entry or chunk.
func (t *Transaction) updateSource(o *operation, encoded []byte, previous *operation) {
	state := t.getSourceState(o.Source)
	if state.keyspace != o.Keyspace {
		if state.keyspace != 0 {
			// Only in a rebuild: compaction has moved the removal of the old keyspace past this operation.
			t.dropKeyspace(o.Source, state.keyspace)
		}
		state = sourceState{keyspace: o.Keyspace}
	}
	state.Head = max(state.Head, o.Sequence)
	if t.replaceSourceRow(o, encoded, previous, &state); o.RemovesAccepted {
		t.removeCommitted(o, &state)
	}
	t.setSourceState(o.Source, &state)
}

// replaceSourceRow is updateSource without the write of state. The feed rows of accepted values are derived from their table.
func (t *Transaction) replaceSourceRow(o *operation, encoded []byte, previous *operation, state *sourceState) {
	hasFeedRow := !o.isAccepted()
	if previous.exists() {
		if state.addRow(previous, -1); hasFeedRow {
			t.setRow(buildFeedKey(o.Keyspace, previous.Sequence), nil)
		}
		if previous.IsDamaged {
			t.setRow(buildDamageKey(previous), nil)
		}
	}
	if !o.isRemoval() {
		if state.addRow(o, 1); hasFeedRow {
			t.setRow(buildFeedKey(o.Keyspace, o.Sequence), appendFeedRow(make([]byte, 0, 128), o))
		}
		if o.IsDamaged {
			t.setRow(buildDamageKey(o), encoded)
		}
	}
	t.updateBlobs(o, previous, state)
}
