package directory

import (
	"cmp"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// minRelayCount lets every node of a small cluster follow the system bucket directly.
const minRelayCount = 16

// countRelays returns how many nodes follow the system bucket directly, apart from its sources. Each has about as many followers.
func countRelays(nodeCount int) int {
	return max(minRelayCount, int(math.Ceil(math.Sqrt(float64(nodeCount)))))
}

// chooseRelay returns the relay that self follows, or nil if self follows the system bucket. Both choices
// are by hash, so that a node that joins or leaves changes the relay of few others.
func chooseRelay(self routing.NodeID, nodes []*NodeRecord, systemConfig *routing.Config) *NodeRecord {
	compareHashes := func(seed uint64) func(first, second *NodeRecord) int {
		return func(first, second *NodeRecord) int {
			return cmp.Compare(xxh3.HashStringSeed(string(first.NodeID), seed), xxh3.HashStringSeed(string(second.NodeID), seed))
		}
	}
	relays := slices.DeleteFunc(slices.Clone(nodes), func(node *NodeRecord) bool { return node.IsRemoved || systemConfig.FindIndex(node.NodeID) >= 0 })
	slices.SortFunc(relays, compareHashes(0))
	relayCount := countRelays(len(relays))
	if slices.IndexFunc(relays, func(node *NodeRecord) bool { return node.NodeID == self }) < relayCount {
		return nil // Also for a source, and for a node that has not registered yet.
	}
	return slices.MinFunc(relays[:relayCount], compareHashes(xxh3.HashString(string(self))))
}
