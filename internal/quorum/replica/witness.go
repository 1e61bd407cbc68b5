package replica

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Feed sequences are per node, so the highest one that a peer has shown in any bucket can prove its restore in all of
// them (R11). Cursors do not suffice: they are saved late, and replaced by those of the peer's next incarnation.

const (
	// witnessPrefix + node ID is a cursorRecord with the highest Head of that node's last incarnations, newest first.
	witnessPrefix = "witness/"
	// A record grows beyond this count only while a source of the peer has not recovered under any incarnation within it.
	recentIncarnationCount = 8
)

// RecordWitness stores that the feed of nodeID has reached head under incarnation. It does not wait for the fsync
// unless the store is busy. It stores nothing on a nearly full disk, whose space is for deletes.
func (r *Registry) RecordWitness(nodeID routing.NodeID, incarnation routing.Incarnation, head uint64) {
	if r.store.IsNearlyFull() {
		return
	}
	update := func(transaction *storage.Transaction) error {
		var record cursorRecord
		key := witnessPrefix + string(nodeID)
		value, err := transaction.GetRecord(key)
		if err == nil && len(value) > 0 {
			_, err = record.UnmarshalMsg(value)
		}
		isCovered := func(known wire.Cursor) bool { return known.Incarnation == incarnation && known.Head >= head }
		if err != nil || slices.ContainsFunc(record.Cursors, isCovered) {
			return err
		}
		others := slices.DeleteFunc(record.Cursors, func(known wire.Cursor) bool { return known.Incarnation == incarnation })
		isNew := len(others) == len(record.Cursors)
		record.Cursors = slices.Insert(others, 0, wire.Cursor{Incarnation: incarnation, Head: head})
		if isNew && len(record.Cursors) > recentIncarnationCount && r.hasPeerRecovered(nodeID, record.Cursors[:recentIncarnationCount]) {
			record.Cursors = record.Cursors[:recentIncarnationCount]
		}
		transaction.PutRecord(key, wire.Encode(&record))
		return nil
	}
	logFailure := func(err error) {
		if err != nil {
			r.logger.Debug("a peer's feed position was not saved", "peer", nodeID, "error", err)
		}
	}
	if !r.store.TryUpdateAsync(update, logFailure) {
		logFailure(r.store.Update(update))
	}
}

// hasPeerRecovered reports whether, in every bucket that it shares with this node, nodeID has recovered under the
// incarnation of one of recent.
func (r *Registry) hasPeerRecovered(nodeID routing.NodeID, recent []wire.Cursor) bool {
	return !slices.ContainsFunc(r.ListReplicas(), func(replica *Replica) bool {
		config := replica.GetConfig()
		source := config.FindSource(nodeID)
		if source == nil || !replica.HasData() || config.FindIndex(r.nodeID) < 0 {
			return false
		}
		return source.IsRecovering || !slices.ContainsFunc(recent, func(cursor wire.Cursor) bool { return cursor.Incarnation == source.Incarnation })
	})
}

// ListWitnessedCursors returns every position that this node is known to have seen in the feeds of config's other sources.
func (r *Replica) ListWitnessedCursors(config *routing.Config) ([]wire.Cursor, error) {
	r.mutex.Lock()
	witnessed := slices.Clone(r.cursors.Cursors)
	r.mutex.Unlock()
	for _, source := range config.Sources {
		key := witnessPrefix + string(source.NodeID)
		err := r.registry.store.ScanRecords(key, func(foundKey string, value []byte) (err error) {
			var record cursorRecord
			if foundKey == key {
				_, err = record.UnmarshalMsg(value)
			}
			for _, cursor := range record.Cursors {
				cursor.SourceID = source.ID
				witnessed = append(witnessed, cursor)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return witnessed, nil
}
