package replica

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// A forced recovery of a parent races with the announcement of its split's commit. The survivor decides, by installing only
// one of the two, and the child's sources are fenced until they know its decision (R14).

// GetSurvivor returns the last node for whose decision this child source is fenced, or "".
func (r *Replica) GetSurvivor() routing.NodeID { return r.durable.Load().Survivor }

// SetFence durably adds or removes the fence of this child source for survivorID. Those of other forced recoveries remain.
// It does nothing if a config of the child is installed.
func (r *Replica) SetFence(survivorID routing.NodeID, isFenced bool) error {
	return r.registry.store.Update(func(transaction *storage.Transaction) error {
		changed := *r.pending
		if !changed.Config.IsView() {
			return nil
		}
		others := slices.DeleteFunc(append(slices.Clone(changed.EarlierSurvivors), changed.Survivor), func(nodeID routing.NodeID) bool {
			return nodeID == "" || nodeID == survivorID
		})
		switch last := len(others) - 1; {
		case isFenced:
			changed.Survivor, changed.EarlierSurvivors = survivorID, others
		case last >= 0:
			changed.Survivor, changed.EarlierSurvivors = others[last], others[:last]
		default:
			changed.Survivor, changed.EarlierSurvivors = "", nil
		}
		r.saveState(transaction, &changed)
		transaction.OnCommit(func() { r.registry.OnInstall(r) })
		return nil
	})
}
