package replica

import (
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A data directory whose files were copied may be a backup, so it counts as restored (R11). Unlike a restore that a peer has
// proved, an operator can rule that out, as after a move to another disk.

// copiedKey is the record of the last incarnation before the files were copied.
const copiedKey = "copied-incarnation"

// detectCopy runs in Open. It records a copy before it renews the stamp that shows it.
func (r *Registry) detectCopy() error {
	isCopy, err := r.store.IsCopy()
	if err != nil {
		return err
	}
	if lineage := r.identity.Lineage; isCopy && len(lineage) > 0 {
		r.logger.Warn("the files of the data directory were copied or restored; unless `node confirm-disk` rules out a backup, the disk counts as lost")
		r.copiedCount.Store(int64(len(lineage)))
		err := r.store.Update(func(transaction *storage.Transaction) error {
			transaction.PutRecord(copiedKey, wire.Encode(lineage[len(lineage)-1].Incarnation))
			return nil
		})
		if err != nil { // The next start detects the copy again.
			r.isCopyUnrecorded = true
			r.logger.Warn("the copy of the data directory was not recorded", "error", err)
		}
	}
	r.RenewStamp()
	return nil
}

// RenewStamp makes the restore of any earlier backup of the node's files detectable.
func (r *Registry) RenewStamp() {
	if r.isCopyUnrecorded {
		return
	}
	if err := r.store.RenewStamp(); err != nil {
		r.logger.Warn("the stamp of the data directory was not renewed", "error", err)
	}
}

// countRestored returns the length of the part of the lineage that precedes the last restore or copy of the disk.
func (r *Registry) countRestored() int { return int(max(r.restoredCount.Load(), r.copiedCount.Load())) }

// IsConfirmable reports whether this source is lost only because the data directory is a copy.
func (r *Replica) IsConfirmable() bool {
	registry, source := r.registry, r.GetConfig().FindSource(r.registry.nodeID)
	return source != nil && !source.IsLost && registry.copiedCount.Load() > 0 && int64(registry.findIncarnation(source.Incarnation)) >= registry.restoredCount.Load()
}
