package wire

import "github.com/reelhouse/reelstore/internal/model/routing"

// HasSameContent reports whether two copies of the partition partitionID list the same version of one entry.
func (r *Row) HasSameContent(partitionID routing.PartitionID, other *Row) bool {
	if routing.IsConfigKey(partitionID, r.Key) {
		return r.Key == other.Key && r.Version == other.Version
	}
	return r.ListItem == other.ListItem && r.Checksum == other.Checksum
}
