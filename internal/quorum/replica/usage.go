package replica

import "github.com/reelhouse/reelstore/internal/model/routing"

// MeasureUsage returns what this copy's stored entries count toward a quota. upperBound adds each accepted value as a new object.
func (r *Replica) MeasureUsage() (stored, upperBound routing.Usage, hasAccepted bool) {
	store, sourceID := r.registry.store, r.GetSourceID()
	accepted, summary := store.ListAccepted(sourceID), r.GetSummary() // In this order, a value that is committed meanwhile is not missed.
	stored = routing.Usage{ByteCount: summary.ByteCount + store.GetPartBytes(sourceID), ObjectCount: summary.ObjectCount}
	upperBound = stored
	for _, value := range accepted {
		upperBound.ByteCount, upperBound.ObjectCount = upperBound.ByteCount+value.GetHiddenEntry().Size, upperBound.ObjectCount+1
	}
	return stored, upperBound, len(accepted) > 0
}
