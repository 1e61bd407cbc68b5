package replica

import "github.com/reelhouse/reelstore/internal/routing"

// The survivor of a forced recovery keeps its source ID, so an earlier backup of it may hold rows that the recovery has lost (R11).

// detectEarlierEpoch precedes the install of config, which keeps source, under the append lock. The nodes restore the
// lost rows of the system bucket in any case (R13).
func (r *Replica) detectEarlierEpoch(config *routing.Config, source *routing.Source) {
	if config.Epoch > r.pending.Config.Epoch && !r.registry.IsInLineage(source.Incarnation) && r.partitionID != routing.SystemBucketID {
		r.earlierEpochSourceID.Store(uint64(source.ID))
	}
}

// HasRowsOfEarlierEpoch reports whether this process has found its source to be a backup from before a forced recovery.
func (r *Replica) HasRowsOfEarlierEpoch() bool {
	return routing.SourceID(r.earlierEpochSourceID.Load()) == r.GetSourceID()
}
