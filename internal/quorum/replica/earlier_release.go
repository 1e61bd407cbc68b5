package replica

import "github.com/reelhouse/reelstore/internal/model/routing"

// IsBackupOfEarlierRelease reports whether the source is lost, and its data predates the upgrade of a bucket of disk format 1 or 2.
// It may alone hold an interrupted write that a conditional write has not seen (R7). So it feeds only the survivor of a forced
// recovery, and refills from empty.
func (r *Replica) IsBackupOfEarlierRelease() bool {
	installed := r.durable.Load()
	if installed.Config.Epoch != 0 || installed.IsUpgraded || r.partitionID == routing.SystemBucketID {
		return false
	}
	source := installed.Config.FindSource(r.registry.nodeID)
	return source != nil && r.isListedAsLost(source)
}
