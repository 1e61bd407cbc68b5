package storage

import (
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"
)

// Pebble may flush after any batch, and a replay starts at that batch's checkpoint. So the bundle of each batch (see
// deferredRows) carries its changes of the acceptedTable. Only a value that outlasts the bundles gets a row, in tableAccepted.

// writeChanges records changes in batch. If mayDefer, it appends those that need no row to bundle.
func (t *acceptedTable) writeChanges(changes []acceptedChange, batch *pebble.Batch, bundle []byte, mayDefer bool) (extended []byte, err error) {
	var buffer [tableKeyLength]byte
	for index := range changes {
		change := &changes[index]
		if change.removed != nil {
			sequence := change.removed.row.Sequence
			if key := appendTableKey(buffer[:0], tableAccepted, sequence); t.unsaved[sequence] == nil {
				err = errors.Join(err, batch.Delete(key, nil))
			} else if delete(t.unsaved, sequence); mayDefer {
				bundle = appendBundleChange(bundle, key, nil)
			}
		}
		if change.added != nil {
			if t.unsaved[change.added.row.Sequence] = change.added; mayDefer {
				bundle = appendBundleChange(bundle, appendTableKey(buffer[:0], tableAccepted, change.added.row.Sequence), change.encoded)
			}
		}
	}
	if !mayDefer {
		for sequence, value := range t.unsaved {
			err = errors.Join(err, batch.Set(buildTableKey(tableAccepted, sequence), value.row.encode(), nil))
		}
		clear(t.unsaved)
	}
	return bundle, err
}

func appendBundleChange(bundle, key, value []byte) []byte {
	return msgp.AppendBytes(msgp.AppendBytes(bundle, key), value)
}

// loadAccepted fills the table from tableAccepted and from unsaved, the encoded values in the bundles by sequence.
func (r *recovery) loadAccepted(unsaved map[uint64][]byte) error {
	table := &r.accepted
	for source := range table.sources.All {
		table.sources.Store(source, nil)
	}
	table.byteCount.Store(0)
	table.unsaved = map[uint64]*Accepted{}
	loader := Transaction{store: r.Store, group: new(group)}
	loadValue := func(_, encoded []byte) error {
		row, err := decodeOperation(encoded)
		if err == nil {
			loader.setAccepted(row, nil)
		}
		return err
	}
	err := r.scanPrefix([]byte{tableAccepted}, loadValue)
	for encoded := range maps.Values(unsaved) {
		err = errors.Join(err, loadValue(nil, encoded))
	}
	for change := range slices.Values(loader.group.acceptedChanges) {
		if table.endChange(&change, true); unsaved[change.added.row.Sequence] != nil {
			table.unsaved[change.added.row.Sequence] = change.added
		}
	}
	return err
}

// scanSourceRows visits the durable entries and chunks of all sources, accepted values included.
func (s *Store) scanSourceRows(visit func(*operation) error) error {
	for _, value := range s.ListAllAccepted() {
		if err := visit(new(value.row)); err != nil {
			return err
		}
	}
	return s.scanOperations([]byte{tableKeyspace}, visit)
}
