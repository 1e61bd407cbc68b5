package storage

import (
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/routing"
)

// This file gives a transaction its view: the rows of the unpublished groups, laid over the index.

// undoRow is the state of a key in the open group before the transaction changed it.
type undoRow struct {
	key        string
	value      []byte
	wasPresent bool
}

// run calls fn, which writes directly to the open group, and rolls the group back if fn fails.
func (t *Transaction) run(fn func(*Transaction) error) error {
	g := t.store.appender.getOpenGroup()
	t.group, t.err = g, nil
	header, bodyCount, metadataLength := g.header, len(g.bodies), len(g.metadata)
	usageCount, callbackCount := len(g.usageChanges), len(g.callbacks)
	err := fn(t)
	if err == nil {
		err = t.err
	}
	if err != nil {
		for _, row := range slices.Backward(t.undo) {
			if g.rows[row.key] = row.value; !row.wasPresent {
				delete(g.rows, row.key)
			}
		}
		g.header, g.bodies, g.metadata = header, g.bodies[:bodyCount], g.metadata[:metadataLength]
		g.usageChanges, g.callbacks = g.usageChanges[:usageCount], g.callbacks[:callbackCount]
	}
	clear(t.undo)
	t.group, t.undo = nil, t.undo[:0]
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
func (t *Transaction) setRow(key, value []byte) {
	row := undoRow{key: string(key)}
	row.value, row.wasPresent = t.group.rows[row.key]
	t.undo = append(t.undo, row)
	t.group.rows[row.key] = value
}

func (t *Transaction) getUnpublishedValue(key []byte) (value []byte, isFound bool) {
	for _, g := range slices.Backward(t.store.appender.groups) {
		if value, isFound = g.rows[string(key)]; isFound {
			break
		}
	}
	return value, isFound
}

func (t *Transaction) getValue(key []byte) ([]byte, error) {
	if value, isFound := t.getUnpublishedValue(key); isFound {
		return value, nil
	}
	return readValue(t.store.index, key)
}

func (t *Transaction) getOperation(key []byte) (*operation, error) {
	if value, isFound := t.getUnpublishedValue(key); isFound {
		return decodeOperation(value)
	}
	return readOperation(t.store.index, key)
}

func (t *Transaction) getSourceState(source routing.SourceID) sourceState {
	if value, isFound := t.getUnpublishedValue(buildTableKey(tableSource, source)); isFound {
		return decodeSourceState(value)
	}
	return *t.store.getSourceState(source)
}

// getEntryRow returns the live entry or the tombstone of key.
func (t *Transaction) getEntryRow(keyspace uint64, key string) (*operation, error) {
	var buffer [128]byte
	rowKey := appendKeyspaceKey(buffer[:0], keyspace, subtableLive, key)
	for _, g := range slices.Backward(t.store.appender.groups) {
		rowKey[subtableOffset] = subtableLive
		live, isLiveChanged := g.rows[string(rowKey)]
		if live != nil {
			return decodeOperation(live)
		}
		rowKey[subtableOffset] = subtableTombstone
		if tombstone, isChanged := g.rows[string(rowKey)]; isChanged || isLiveChanged {
			return decodeOperation(tombstone)
		}
	}
	return t.store.lookupEntry(keyspace, key, false)
}

// getCurrentRow returns the row that now has the key of o, in the keyspace of o.
func (t *Transaction) getCurrentRow(o *operation) (*operation, error) {
	switch {
	case o.Kind == kindSource || o.Kind != kindRecord && t.getSourceState(o.Source).keyspace != o.Keyspace:
		return absentRow, nil
	case o.Kind == kindEntry:
		return t.getEntryRow(o.Keyspace, o.Entry.Key)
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
	o.Position = g.header.GetBodyEnd()
	if len(body) > 0 {
		g.bodies = append(g.bodies, body)
		g.header.BodyLength += uint32(len(body))
	}
	start := len(g.metadata)
	g.metadata, _ = o.MarshalMsg(g.metadata) // Encoding into memory cannot fail.
	t.applyOperation(o, g.metadata[start:], previous)
}
