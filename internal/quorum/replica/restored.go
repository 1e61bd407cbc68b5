package replica

import (
	"slices"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A disk that is restored while its machine reboots is only unproven. But a peer that has read its feed since the backup
// holds a cursor beyond the end of that incarnation, which proves the restore (R11).

// restoredKey is the record of the last incarnation whose end a restore is known to have erased.
const restoredKey = "restored-incarnation"

// findInLineage returns the index of incarnation in the lineage, or -1.
func (r *Registry) findInLineage(incarnation routing.Incarnation) int {
	return slices.IndexFunc(r.identity.Lineage, func(end storage.IncarnationEnd) bool { return end.Incarnation == incarnation })
}

// loadLineageCount sets count to the length of the lineage up to the incarnation in value.
func (r *Registry) loadLineageCount(count *atomic.Int64, value []byte) error {
	var incarnation routing.Incarnation
	_, err := incarnation.UnmarshalMsg(value)
	count.Store(int64(r.findInLineage(incarnation) + 1))
	return err
}

// CheckCursors durably records a restore of this node's disk if one of cursors proves it.
func (r *Replica) CheckCursors(cursors []wire.Cursor) error {
	registry := r.registry
	for _, cursor := range cursors {
		if cursor.SourceID != r.GetSourceID() || !registry.provesRestore(cursor.Incarnation, cursor.Head) {
			continue
		}
		err := registry.store.Update(func(transaction *storage.Transaction) error {
			registry.recordRestoreIfProven(transaction, cursor.Incarnation, cursor.Head)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// provesRestore reports whether sequence, which a peer has seen in this node's feed under incarnation, proves an unrecorded restore.
func (r *Registry) provesRestore(incarnation routing.Incarnation, sequence uint64) bool {
	if incarnation == r.identity.Incarnation {
		return false
	}
	index := r.findInLineage(incarnation)
	return int64(index) >= r.restoredCount.Load() && sequence > r.identity.Lineage[index].Sequence
}

func (r *Registry) recordRestoreIfProven(transaction *storage.Transaction, incarnation routing.Incarnation, sequence uint64) {
	if !r.provesRestore(incarnation, sequence) {
		return
	}
	index := r.findInLineage(incarnation)
	r.logger.Warn("this disk was restored from an earlier copy, and may lack acknowledged writes",
		"restored_sequence", r.identity.Lineage[index].Sequence, "witnessed_sequence", sequence)
	r.restoredCount.Store(int64(index + 1)) // It holds even if the record is refused.
	transaction.PutRecord(restoredKey, wire.Encode(incarnation))
}

// IsRestored reports whether this node's source under config has not recovered since a known restore of its disk.
func (r *Replica) IsRestored(config *routing.Config) bool {
	registry := r.registry
	count, source := registry.countRestored(), config.FindSource(registry.nodeID)
	if source == nil {
		return false
	}
	if source.IsRecovering && (count > 0 || !source.IsLost) {
		// A lineage that no longer reaches back to the start of the recovery cannot be checked against any cursor.
		if settled := r.durable.Load().SettledIncarnation; settled != 0 && registry.WasRestoredSince(settled) {
			return true
		}
	}
	if count == 0 {
		return false
	}
	index := registry.findIncarnation(source.Incarnation)
	return index < count || index == count && source.IsRecovering
}

// WasRestoredSince reports whether a known restore has erased the end of incarnation, or that of a later one.
func (r *Registry) WasRestoredSince(incarnation routing.Incarnation) bool {
	return r.findIncarnation(incarnation) < r.countRestored()
}

// findIncarnation is findInLineage with the current incarnation as the last element.
func (r *Registry) findIncarnation(incarnation routing.Incarnation) int {
	if incarnation == r.identity.Incarnation {
		return len(r.identity.Lineage)
	}
	return r.findInLineage(incarnation)
}
