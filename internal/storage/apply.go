package storage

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
	if previous.exists() {
		t.addLiveBytes(previous, -1)
		if o.isRemoval() || previous.Entry.IsTombstone != o.Entry.IsTombstone {
			t.setRow(buildRowKey(previous), nil)
		}
	}
	t.addLiveBytes(o, 1)
	if o.isRemoval() {
		t.setRow(buildRemovalKey(o), encoded)
	} else {
		t.setOperationRow(o, encoded)
	}
	isRelocation := !o.isRemoval() && previous.Sequence == o.Sequence && previous.IsDamaged == o.IsDamaged
	switch {
	case o.Kind == kindSource:
		if t.getSourceState(o.Source).keyspace == o.Keyspace {
			t.dropKeyspace(o.Keyspace)
			t.setRow(buildTableKey(tableSource, o.Source), nil)
		}
	case o.Kind != kindRecord && !isRelocation:
		t.updateSource(o, encoded, previous)
	}
}

func (t *Transaction) addLiveBytes(o *operation, sign int64) {
	t.group.usageChanges = append(t.group.usageChanges, o.getUsageChange(sign))
}

// dropKeyspace queues the rows of keyspace for the sweeper.
func (t *Transaction) dropKeyspace(keyspace uint64) {
	t.setRow(buildTableKey(tableDropped, keyspace), buildKeyspaceKey(keyspace, subtableChunk, ""))
}

// updateSource maintains the feed, the totals, the damage list and the blobs for an entry or chunk.
func (t *Transaction) updateSource(o *operation, encoded []byte, previous *operation) {
	state := t.getSourceState(o.Source)
	if state.keyspace != o.Keyspace {
		if state.keyspace != 0 {
			// Only in a rebuild: compaction has moved the removal of the old keyspace past this operation.
			t.dropKeyspace(state.keyspace)
		}
		state = sourceState{keyspace: o.Keyspace}
	}
	state.Head = max(state.Head, o.Sequence)
	if previous.exists() {
		state.addRow(previous, -1)
		t.setRow(buildFeedKey(o.Keyspace, previous.Sequence), nil)
		if previous.IsDamaged {
			t.setRow(buildDamageKey(previous), nil)
		}
	}
	if !o.isRemoval() {
		state.addRow(o, 1)
		t.setRow(buildFeedKey(o.Keyspace, o.Sequence), appendFeedRow(make([]byte, 0, 128), o))
		if o.IsDamaged {
			t.setRow(buildDamageKey(o), encoded)
		}
	}
	t.updateBlobs(o, previous, &state)
	t.setRow(buildTableKey(tableSource, o.Source), state.appendEncoding(make([]byte, 0, 72)))
}
