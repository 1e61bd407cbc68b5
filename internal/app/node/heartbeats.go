package node

import (
	"context"
	"errors"

	"github.com/reelhouse/reelstore/internal/quorum/continuity"
)

// sendHeartbeats runs the node's continuity.Monitor until ctx ends.
func (n *Node) sendHeartbeats(ctx context.Context) {
	n.options.Continuity.Run(ctx, continuity.Options{Transport: n.options.HeartbeatTransport, ResolveAddress: n.addresses.Resolve,
		NodeID: n.options.ID, ListNodes: n.listDestinations, PeerTransport: n.options.Transport, ListPeers: n.listPeers,
		OnFailure: func(err error) {
			if errors.Is(err, continuity.ErrRolledBack) {
				n.Replicas.DeclareRestored(err)
			} else {
				n.reportFailure(err)
			}
		}})
}
