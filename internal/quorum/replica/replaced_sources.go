package replica

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// ListReplacedSources returns the removed sources whose data this node keeps although it has a new source of the partition (R10).
func (r *Replica) ListReplacedSources() []routing.SourceID { return r.durable.Load().ReplacedIDs }

// DiscardReplacedSource deletes the data of one of ListReplacedSources. The caller must have established R10.
func (r *Replica) DiscardReplacedSource(sourceID routing.SourceID) error {
	return r.registry.store.Update(func(transaction *storage.Transaction) error {
		next := *r.pending
		if index := slices.Index(next.ReplacedIDs, sourceID); index >= 0 {
			transaction.AllowClass(storage.ClassReclaim)
			transaction.DropSource(sourceID)
			next.ReplacedIDs = slices.Concat(next.ReplacedIDs[:index], next.ReplacedIDs[index+1:])
			r.saveState(transaction, &next)
		}
		return nil
	})
}
