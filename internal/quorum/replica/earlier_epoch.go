package replica

import "github.com/reelhouse/reelstore/internal/model/routing"

// The survivor of a forced recovery keeps its source ID, so an earlier backup of it may hold rows that the recovery has lost (R11).

// detectEarlierEpoch returns state.HasRowsOfEarlierEpoch for the install of config, which keeps source. Another forced recovery
// from this source adopts those rows, and the nodes restore those of the system bucket in any case (R13).
func (r *Replica) detectEarlierEpoch(config *routing.Config, source *routing.Source) bool {
	return r.isListedAsLost(source) && r.partitionID != routing.SystemBucketID && (r.pending.HasRowsOfEarlierEpoch || config.WasForcedSince(r.pending.Config))
}

func (r *Replica) isListedAsLost(source *routing.Source) bool {
	return source.IsLost || !r.registry.IsInLineage(source.Incarnation)
}

// HasRowsOfEarlierEpoch reports whether the source is a backup from before a forced recovery. It then neither feeds nor recovers.
func (r *Replica) HasRowsOfEarlierEpoch() bool { return r.durable.Load().HasRowsOfEarlierEpoch }
