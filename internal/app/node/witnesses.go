package node

import (
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// extraWitnessCount is the number of nodes that hold a node's checkpoints even if they share no bucket with it.
const extraWitnessCount = 2

// listWitnesses returns the addresses of the nodes with which this one exchanges checkpoints: those that share a bucket
// with it, and the next ones in the order of IDs. These can prove a restore while the other holder of a write is down.
func (n *Node) listWitnesses() map[routing.NodeID]string {
	witnesses, others := n.listPeers(), n.listNodes()
	witnesses[n.options.ID] = n.options.Address
	for nodeID := range witnesses {
		delete(others, nodeID)
	}
	delete(witnesses, n.options.ID)
	// The nodes of this host are restored together with it.
	isLocal := func(_ routing.NodeID, address string) bool {
		return placement.GetLocation("", address) == placement.GetLocation("", n.options.Address)
	}
	remote := maps.Clone(others)
	if maps.DeleteFunc(remote, isLocal); len(remote) >= extraWitnessCount {
		others = remote
	}
	otherIDs := slices.Sorted(maps.Keys(others))
	start, _ := slices.BinarySearch(otherIDs, n.options.ID)
	for offset := range min(extraWitnessCount, len(otherIDs)) {
		nodeID := otherIDs[(start+offset)%len(otherIDs)]
		witnesses[nodeID] = others[nodeID]
	}
	return witnesses
}
