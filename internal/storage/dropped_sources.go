package storage

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/flow/background"
)

// sweepDroppedKeyspaces subtracts the rows of dropped sources from the segment usage, and then deletes them. It changes
// only the index: a replay of the drop starts it again.
func (s *Store) sweepDroppedKeyspaces(ctx context.Context) error {
	sweep := keyspaceSweep{store: s, task: s.budget.StartTask(s.mayReclamationWait)}
	err := s.scanPrefix([]byte{tableDropped}, func(key, value []byte) (err error) {
		for cursor := slices.Clone(value); cursor != nil && err == nil; {
			if err = ctx.Err(); err == nil {
				cursor, err = sweep.addRows(parseTableKey(key), cursor)
			}
			if err == nil && sweep.isFull() {
				err = sweep.commitBatch()
			}
		}
		return err
	})
	if err != nil {
		return err
	}
	return sweep.commitBatch()
}

// keyspaceSweep collects the rows of many dropped keyspaces into one update. After each update with a range deletion,
// Pebble's next read fragments all those in the memtable again, so an update per keyspace would take quadratic time.
type keyspaceSweep struct {
	store      *Store
	task       background.Task
	changes    []usageChange
	damageKeys [][]byte
	cursors    []sweepCursor
}

type sweepCursor struct {
	keyspace uint64
	next     []byte // nil at the end of keyspace.
}

func (w *keyspaceSweep) isFull() bool { return len(w.changes)+len(w.cursors) >= sweepBatchSize }

// addRows adds the rows of keyspace from cursor on, until the batch is full. It returns the next cursor, or nil at the end.
func (w *keyspaceSweep) addRows(keyspace uint64, cursor []byte) (next []byte, err error) {
	var row operation
	err = w.store.scanRange(cursor, computePrefixEnd(buildTableKey(tableKeyspace, keyspace)), func(key, value []byte) error {
		if w.task.YieldIfDue(); w.isFull() {
			next = slices.Clone(key)
			return errStopScan
		}
		_, err := row.UnmarshalMsg(value)
		if w.changes = append(w.changes, row.getUsageChange(-1)); row.IsDamaged {
			w.damageKeys = append(w.damageKeys, buildDamageKey(&row))
		}
		return err
	})
	w.cursors = append(w.cursors, sweepCursor{keyspace, next})
	return next, err
}

func (w *keyspaceSweep) commitBatch() error {
	if len(w.cursors) == 0 {
		return nil
	}
	defer func() { w.changes, w.damageKeys, w.cursors = nil, nil, nil }()
	return w.store.Update(func(t *Transaction) error {
		t.group.usageChanges = append(t.group.usageChanges, w.changes...)
		w.store.accepted.removeEmptySets()
		for _, key := range w.damageKeys {
			t.setRow(key, nil)
		}
		for _, cursor := range w.cursors {
			if t.setRow(buildTableKey(tableDropped, cursor.keyspace), cursor.next); cursor.next == nil {
				t.group.deletedPrefixes = append(t.group.deletedPrefixes, buildTableKey(tableKeyspace, cursor.keyspace))
			}
		}
		return nil
	})
}
