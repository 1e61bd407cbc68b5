package replica

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// ListDamagePage is storage.Store.ListDamagePage.
func (r *Registry) ListDamagePage(sourceID routing.SourceID, cursor []byte, limit int) (damage []storage.Damage, next []byte, err error) {
	return r.store.ListDamagePage(sourceID, cursor, limit)
}

// RereadBody is storage.Store.RereadBody. It needs no fence, because it changes no version.
func (r *Registry) RereadBody(sourceID routing.SourceID, key string, chunk object.ChunkID) (isRepaired bool, err error) {
	return r.store.RereadBody(sourceID, key, chunk)
}

// ApplyDamaged stores entry without its body, under the fence of version. It keeps the open instances of the key, from
// which a conditional write can be rebuilt (R7).
func (r *Replica) ApplyDamaged(version uint64, entry *object.Entry) error {
	return r.updateFenced(version, 0, func(transaction *storage.Transaction, sourceID routing.SourceID) error {
		if err := checkKey(r.pending.Config, entry.Key); err != nil {
			return err
		}
		if key, base, isInstance := object.ParseInstanceKey(entry.Key); isInstance {
			if isOpen, err := isInstanceOpen(transaction, sourceID, key, base); err != nil || !isOpen {
				return err
			}
		}
		transaction.OnCommit(r.markChanged)
		return transaction.PutDamagedEntry(sourceID, entry)
	})
}
