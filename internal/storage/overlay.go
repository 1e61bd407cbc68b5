package storage

import (
	"fmt"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// This file gives a transaction its view: the rows of the unpublished groups, laid over the index.

// runUpdate calls fn, which writes directly to the open group, and rolls the group back if fn fails.
func (t *Transaction) runUpdate(fn func(*Transaction) error) error {
	g := t.store.appender.getOpenGroup()
	t.group = g
	t.startBytes = g.getChargedBytes()
	savepoint, changeCount := g.groupContent, len(g.rows.changes)
	err := fn(t)
	if err == nil {
		err = t.err
	}
	if err != nil {
		g.rows.truncate(changeCount)
		for _, change := range slices.Backward(g.acceptedChanges[len(savepoint.acceptedChanges):]) {
			t.store.accepted.endChange(&change, false)
		}
		g.groupContent = savepoint
		for _, undo := range slices.Backward(t.undoCallbacks) {
			undo()
		}
	}
	clear(t.undoCallbacks)
	*t = Transaction{store: t.store, undoCallbacks: t.undoCallbacks[:0]}
	return err
}

// recordError makes a non-nil err abort the transaction. It reports whether the transaction is still healthy.
func (t *Transaction) recordError(err error) bool {
	if t.err == nil {
		t.err = err
	}
	return t.err == nil
}

// setRow changes an index row. A nil value deletes it.
func (t *Transaction) setRow(key, value []byte) { t.group.rows.addChange(key, value, nil, false) }

// setOperationRow makes o, whose encoding is encoded, the row of its key.
func (t *Transaction) setOperationRow(o *operation, encoded []byte) {
	var cacheValue []byte
	if o.Kind == kindEntry {
		cacheValue = appendCacheValue(make([]byte, 0, 512), *o)
	}
	t.group.rows.addChange(appendRowKey(make([]byte, 0, 128), o), encoded, cacheValue, t.isBulk)
}

func (t *Transaction) getUnpublishedValue(key []byte) (value []byte, isFound bool) {
	hash := hashRowKey(key)
	for _, g := range slices.Backward(t.store.appender.groups) {
		if change := g.rows.findChange(key, hash); change != nil {
			return g.rows.getValue(change), true
		}
	}
	return nil, false
}

func (t *Transaction) getValue(key []byte) ([]byte, error) {
	if value, isFound := t.getUnpublishedValue(key); isFound {
		return value, nil
	}
	return readValue(t.store.index, key)
}

func (t *Transaction) getOperation(key []byte) (row *operation, err error) {
	if value, isFound := t.getUnpublishedValue(key); isFound {
		return decodeOperation(value)
	}
	if key[0] == tableRecord { // Paxos writes each record several times in a row.
		if _, isHit := t.store.entryCache.Get(key, func(value []byte) { row, err = decodeOperation(value) }); isHit {
			return row, err
		} else if t.store.keyFilter.Load().isAbsent(recordKeyspace, key) {
			return absentRow, nil
		}
	}
	return readOperation(t.store.index, key)
}

func (t *Transaction) getSourceState(source routing.SourceID) sourceState {
	if t.recentSource != source || source == 0 {
		t.recentSource = source
		if value, isFound := t.getUnpublishedValue(buildTableKey(tableSource, source)); isFound {
			t.recentState = decodeSourceState(value)
		} else {
			t.recentState = *t.store.getSourceState(source)
		}
	}
	return t.recentState
}

// setSourceState deletes the row of source if state is zero.
func (t *Transaction) setSourceState(source routing.SourceID, state *sourceState) {
	var encoded []byte
	if t.recentSource, t.recentState = source, *state; state.keyspace != 0 {
		encoded = state.appendEncoding(make([]byte, 0, 96))
	}
	t.setRow(buildTableKey(tableSource, source), encoded)
}

// getEntryRow returns the live entry or the tombstone of name. It is inlined, so that the row can be on the caller's stack.
func (t *Transaction) getEntryRow(name entryName) (*operation, error) {
	row := new(operation)
	return row, t.lookupEntry(name, row)
}

// lookupEntry relies on every change of an entry leaving at most one of its two rows, and deleting the other if it exists.
func (t *Transaction) lookupEntry(name entryName, row *operation) error {
	if object.IsInstanceKey(name.key) {
		t.store.accepted.lookupRow(name, row, true)
		return nil
	}
	rowKey, isRemoved := name.appendCacheKey(make([]byte, 0, 128)), false
	for _, subtable := range [...]byte{subtableLive, subtableTombstone} {
		rowKey[subtableOffset] = subtable
		value, isFound := t.getUnpublishedValue(rowKey)
		if isRemoved = isRemoved || isFound; value != nil {
			_, err := row.UnmarshalMsg(value)
			return err
		}
	}
	if isRemoved {
		return nil
	}
	return t.store.lookupEntry(name, row, false)
}

// getCurrentRow returns the row that now has the key of o, in the keyspace of o.
func (t *Transaction) getCurrentRow(o *operation) (*operation, error) {
	switch {
	case o.Kind == kindSource || o.Kind != kindRecord && t.getSourceState(o.Source).keyspace != o.Keyspace:
		return absentRow, nil
	case o.Kind == kindEntry:
		return t.getEntryRow(entryName{o.Source, o.Keyspace, o.Entry.Key})
	}
	return t.getOperation(buildRowKey(o))
}

// appendOperation adds o and its body to the open frame and applies it over previous.
func (t *Transaction) appendOperation(o *operation, body []byte, previous *operation) {
	g := t.group
	if size := g.getSize() + int64(len(body)+len(o.Data)); size > maxTransactionBytes {
		t.recordError(fmt.Errorf("transaction has %d bytes; the limit is %d", size, maxTransactionBytes))
		return
	}
	if !t.recordError(t.checkOperationSpace(o, previous)) {
		return
	}
	o.Position, o.RemovesAccepted = g.header.GetBodyEnd(), false
	if len(body) > 0 {
		g.bodies = append(g.bodies, body)
		g.header.BodyLength += uint32(len(body))
		if o.Kind == kindEntry && !t.isBulk && !g.hasSmallWrite {
			g.hasSmallWrite = true
			t.store.appender.lastSmallWrite.Store(new(time.Now()))
		}
	}
	t.logOperation(o, previous)
}

// logOperation is appendOperation for an operation that has its position.
func (t *Transaction) logOperation(o, previous *operation) {
	g := t.group
	t.setHolders(o, previous)
	start := len(g.metadata)
	g.metadata, _ = o.MarshalMsg(g.metadata) // Encoding into memory cannot fail.
	t.applyOperation(o, g.metadata[start:], previous)
}
