package replica

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// A forced recovery of a parent races with the announcement of its split's commit. The survivor decides, by installing only
// one of the two, and the child's sources are fenced until they know its decision (R14).

// GetSurvivor returns the node for whose decision this child source is fenced, or "".
func (r *Replica) GetSurvivor() routing.NodeID { return r.durable.Load().Survivor }

// ReplaceSurvivor durably fences this child source for next, or lifts the fence if next is "". It does nothing if
// GetSurvivor is no longer previous, or if a config of the child is installed.
func (r *Replica) ReplaceSurvivor(previous, next routing.NodeID) error {
	return r.registry.store.Update(func(transaction *storage.Transaction) error {
		if changed := *r.pending; changed.Config.IsView() && changed.Survivor == previous {
			changed.Survivor = next
			r.saveState(transaction, &changed)
			transaction.OnCommit(func() { r.registry.OnInstall(r) })
		}
		return nil
	})
}
