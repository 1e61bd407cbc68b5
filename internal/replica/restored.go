package replica

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/wire"
)

// A disk that is restored while its machine reboots is only unproven. But a peer that has read its feed since the backup
// holds a cursor beyond the end of that incarnation, which proves the restore (R11).

// restoredKey is the record of the last incarnation whose end a restore is known to have erased.
const restoredKey = "restored-incarnation"

// findInLineage returns the index of incarnation in the lineage, or -1.
func (r *Registry) findInLineage(incarnation routing.Incarnation) int {
	return slices.IndexFunc(r.identity.Lineage, func(end storage.IncarnationEnd) bool { return end.Incarnation == incarnation })
}

func (r *Registry) loadRestore(value []byte) error {
	var incarnation routing.Incarnation
	_, err := incarnation.UnmarshalMsg(value)
	r.restoredCount.Store(int64(r.findInLineage(incarnation) + 1))
	return err
}

// CheckCursors durably records a restore of this node's disk if one of cursors proves it.
func (r *Replica) CheckCursors(cursors []wire.Cursor) error {
	registry := r.registry
	for _, cursor := range cursors {
		if cursor.SourceID != r.GetSourceID() || cursor.Incarnation == registry.identity.Incarnation {
			continue
		}
		index := registry.findInLineage(cursor.Incarnation)
		if int64(index) < registry.restoredCount.Load() || cursor.Head <= registry.identity.Lineage[index].Sequence {
			continue
		}
		registry.logger.Warn("this disk was restored from an earlier copy, and may lack acknowledged writes", "bucket", r.GetConfig().Name,
			"restored_sequence", registry.identity.Lineage[index].Sequence, "witnessed_sequence", cursor.Head)
		err := registry.store.Update(func(transaction *storage.Transaction) error {
			if int64(index) >= registry.restoredCount.Load() {
				registry.restoredCount.Store(int64(index + 1)) // It holds even if the record is refused.
				transaction.PutRecord(restoredKey, wire.Encode(cursor.Incarnation))
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// IsRestored reports whether this node's source under config has not recovered since a known restore of its disk.
func (r *Replica) IsRestored(config *routing.Config) bool {
	registry := r.registry
	count, source := int(registry.restoredCount.Load()), config.FindSource(registry.nodeID)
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
	return int64(r.findIncarnation(incarnation)) < r.restoredCount.Load()
}

// findIncarnation is findInLineage with the current incarnation as the last element.
func (r *Registry) findIncarnation(incarnation routing.Incarnation) int {
	if incarnation == r.identity.Incarnation {
		return len(r.identity.Lineage)
	}
	return r.findInLineage(incarnation)
}
