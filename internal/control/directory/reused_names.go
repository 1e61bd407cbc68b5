package directory

import "github.com/reelhouse/reelstore/internal/model/routing"

// Disk format 1 may have given two buckets one name after a forced recovery of the system bucket. They have no first
// versions, and so no stable order, until the later one chooses a first version (R13).

// detectReusedName records two roots of one name if both may be live buckets of disk format 1. It requires the mutex.
func (d *Directory) detectReusedName(first, second *routing.Config) {
	if !isLive(first) || !isLive(second) || first.PartitionID == second.PartitionID || max(first.FirstVersion, second.FirstVersion) > 0 {
		return
	}
	if routing.CompareCreationTimes(first, second) > 0 {
		first, second = second, first
	}
	d.earlierRootIDs[second.PartitionID] = first.PartitionID
	d.OnStateChange(second.PartitionID)
}

// FindUnorderedRoot returns an older bucket with the name of root if neither has a first version, or nil. This node's copy
// may lack the deletion of that bucket.
func (d *Directory) FindUnorderedRoot(root *routing.Config) *routing.Config {
	if root.FirstVersion > 0 || root.Status != routing.StatusOpen {
		return nil
	}
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if earlier := d.loadConfig(d.earlierRootIDs[root.PartitionID]).config; isLive(earlier) && earlier.FirstVersion == 0 {
		return earlier
	}
	return nil
}
