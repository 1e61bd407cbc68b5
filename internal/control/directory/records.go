package directory

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// NodeRecord is the directory's record of one server. The node maintains its Destination; operators set the rest.
type NodeRecord struct {
	routing.Destination
	AddressGeneration uint64 `json:",omitempty"` // Of the node's addressbook.Claim.
	S3Endpoint        string
	IsDraining        bool
	DrainAt           int64 // Unix nanoseconds at which the windows of a drain switch; 0 means at once.
	IsRemoved         bool  // The node was removed, and its ID is not used again.
}

// Right is what an access key may do with a bucket. Each right includes the lower ones.
type Right uint8

// Rights.
const (
	RightNone Right = iota
	RightRead
	RightWrite
	RightAdmin
)

// AllBuckets is the key in AccessKey.Rights that applies to every bucket. RightAdmin on it administers the cluster.
const AllBuckets = "*"

// AccessKey is the directory's record of one credential.
type AccessKey struct {
	ID          string
	Secret      string
	Description string
	CreatedAt   int64
	Rights      map[string]Right // By bucket name.
	// Generations holds, by name, the routing.Settings.Generation of the bucket to which a right applies, unless that is 0.
	Generations map[string]uint64 `json:",omitempty"`
}

// IsClusterAdmin reports whether the key holds RightAdmin on AllBuckets.
func (k *AccessKey) IsClusterAdmin() bool { return k.Rights[AllBuckets] >= RightAdmin }

// HasRight reports whether the key holds right on the bucket of config.
func (k *AccessKey) HasRight(config *routing.Config, right Right) bool {
	return k.Rights[AllBuckets] >= right ||
		k.Rights[config.Name] >= right && (k.Generations[config.Name] == config.Settings.Generation || k.ID == config.Settings.CreatorKeyID)
}

// HasRightOnName reports whether the key holds right on some bucket called bucketName, which may be AllBuckets.
// Only a creation needs no more than that.
func (k *AccessKey) HasRightOnName(bucketName string, right Right) bool {
	return max(k.Rights[AllBuckets], k.Rights[bucketName]) >= right
}

// minZoneSizeToDedicate is the number of nodes from which a zone can spare its sources of the system bucket.
const minZoneSizeToDedicate = 32

// SelectDataNodes returns those of nodes that may receive sources or act as cache nodes. In a large cluster that excludes
// the system bucket's sources, whose work grows with the cluster. systemConfig may be nil.
func SelectDataNodes(nodes []*NodeRecord, systemConfig *routing.Config) []*NodeRecord {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *NodeRecord) bool { return node.IsDraining || node.IsRemoved })
	isSystemSource := func(node *NodeRecord) bool { return systemConfig != nil && systemConfig.FindIndex(node.NodeID) >= 0 }
	zoneSizes, otherHostCounts, hasOtherNode := map[string]int{}, map[string]int{}, map[placement.Location]bool{}
	for _, node := range nodes {
		zoneSizes[node.Zone]++
		if location := placement.GetLocation(node.Zone, node.Address); !isSystemSource(node) && !hasOtherNode[location] {
			hasOtherNode[location] = true
			otherHostCounts[node.Zone]++
		}
	}
	return slices.DeleteFunc(nodes, func(node *NodeRecord) bool {
		// A zone gives up a whole host only if it keeps one for each copy, and one to replace any of them.
		return isSystemSource(node) && zoneSizes[node.Zone] >= minZoneSizeToDedicate &&
			(hasOtherNode[placement.GetLocation(node.Zone, node.Address)] || otherHostCounts[node.Zone] > routing.CopyCount)
	})
}
