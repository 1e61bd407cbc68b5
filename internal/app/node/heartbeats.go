package node

import (
	"context"
	"errors"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
)

// sendHeartbeats runs the node's continuity.Monitor until ctx ends.
func (n *Node) sendHeartbeats(ctx context.Context) {
	isPeerConnected := n.options.IsPeerConnected
	if isPeerConnected == nil {
		isPeerConnected = n.options.Transport.IsConnected
	}
	n.options.Continuity.Run(ctx, continuity.Options{Transport: n.options.HeartbeatTransport, ResolveAddress: n.addresses.Resolve,
		NodeID: n.options.ID, ListNodes: n.listDestinations, PeerTransport: n.options.Transport, IsPeerConnected: isPeerConnected, ListPeers: n.countSharedPartitions,
		OnFailure: func(err error) {
			if errors.Is(err, continuity.ErrRolledBack) {
				n.Replicas.DeclareRestored(err)
			} else {
				n.reportFailure(err)
			}
		}})
}

// countSharedPartitions returns the other nodes that share partitions with this one.
func (n *Node) countSharedPartitions() map[routing.NodeID]continuity.Peer {
	peers := map[routing.NodeID]continuity.Peer{}
	for _, local := range n.Replicas.ListReplicas() {
		if config := local.GetConfig(); config.FindIndex(n.options.ID) >= 0 {
			for _, source := range config.Sources {
				peers[source.NodeID] = continuity.Peer{Address: source.Address, PartitionCount: peers[source.NodeID].PartitionCount + 1}
			}
		}
	}
	delete(peers, n.options.ID)
	return peers
}
