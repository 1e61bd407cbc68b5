package replica

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// retainLineage runs in Open. It keeps the disk from forgetting an incarnation from which a source has yet to recover, which would
// make that source lost, or a later one that marks a restore or a copy (R11).
func (r *Registry) retainLineage() {
	var referenced []routing.Incarnation
	for _, replica := range r.ListReplicas() {
		current := replica.durable.Load()
		if source := current.Config.FindSource(r.nodeID); source != nil && current.Config.Status != routing.StatusDeleted && replica.HasData() {
			referenced = append(referenced, source.Incarnation, current.SettledIncarnation)
		}
	}
	slices.Sort(referenced)
	referenced = slices.Compact(referenced)
	for _, count := range []int64{r.restoredCount.Load(), r.copiedCount.Load()} {
		if count > 0 && slices.ContainsFunc(referenced, func(incarnation routing.Incarnation) bool {
			index := r.findInLineage(incarnation)
			return index >= 0 && int64(index) < count
		}) {
			referenced = append(referenced, r.identity.Lineage[count-1].Incarnation)
		}
	}
	if err := r.store.RetainIncarnations(referenced); err != nil { // The previous record retains at least as much.
		r.logger.Warn("the incarnations that the configs name were not recorded", "error", err)
	}
}
