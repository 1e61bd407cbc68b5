package storage

import (
	"errors"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// migrateIndex converts an index of format 3 or earlier to layoutAcceptedTable. The batch that publishes these changes
// has the first checkpoint of that layout.
func (r *recovery) migrateIndex() error {
	return r.appender.transaction.runUpdate(func(t *Transaction) (err error) {
		for source, state := range r.sources.All {
			err = errors.Join(err, t.moveAcceptedRows(state.keyspace), t.countPrecedingUploads(source, *state))
		}
		return err
	})
}

// moveAcceptedRows moves the accepted values among the entries of keyspace into the acceptedTable.
func (t *Transaction) moveAcceptedRows(keyspace uint64) (err error) {
	for _, subtable := range [...]byte{subtableLive, subtableTombstone} {
		err = errors.Join(err, t.store.scanOperations(buildKeyspaceKey(keyspace, subtable, object.InstancePrefix), func(row *operation) error {
			if row.isAccepted() {
				t.setRow(buildRowKey(row), nil)
				t.setRow(buildFeedKey(keyspace, row.Sequence), nil)
				t.setAccepted(row, row.encode())
			}
			return nil
		}))
	}
	return err
}

func (t *Transaction) countPrecedingUploads(source routing.SourceID, state sourceState) error {
	state.precedingUploadCount = 0
	err := t.store.scanOperations(buildKeyspaceKey(state.keyspace, subtableLive, object.UploadPrefix), func(row *operation) error {
		if object.MayPrecedeWrite(&row.Entry) {
			state.precedingUploadCount++
		}
		return nil
	})
	if state.precedingUploadCount > 0 {
		t.setSourceState(source, &state)
	}
	return err
}
