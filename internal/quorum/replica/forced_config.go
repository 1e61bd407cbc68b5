package replica

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// InstallForced is Install on the survivor of forced, which was derived from base. It decides between concurrent forced
// recoveries: it returns CodeAlreadyExists instead of replacing the result of another one that base does not reflect.
func (r *Registry) InstallForced(base, forced *routing.Config) error {
	if err := forced.Validate(); err != nil {
		return wire.WrapInvalid(err)
	}
	return r.store.Update(func(transaction *storage.Transaction) error {
		if installed := r.getOrCreateReplica(forced.PartitionID).pending; installed != nil &&
			installed.Config.Version < forced.Version && installed.Config.WasForcedSince(base) {
			return wire.NewError(wire.CodeAlreadyExists, "node %s has installed %s, of another forced recovery", r.nodeID, installed.Config)
		}
		return r.installIfNewer(transaction, forced)
	})
}
