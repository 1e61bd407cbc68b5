package replica

import (
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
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
