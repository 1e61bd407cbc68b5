package continuity

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Peer is a node that shares partitions with this one.
type Peer struct {
	Address        string // As a config lists it.
	PartitionCount int
}

// askPartnersAndPeers runs sendHeartbeats and pingPeers concurrently, and returns at the first proof.
func (m *Monitor) askPartnersAndPeers(ctx context.Context, options Options, sessions map[routing.NodeID]Session) verdict {
	results := make(chan verdict, 2)
	go func() { results <- m.sendHeartbeats(ctx, options, sessions) }()
	go func() { results <- pingPeers(ctx, options) }()
	first := <-results
	if first >= verdictContinuous {
		return first
	}
	return max(first, <-results)
}

// pingPeers is the proof of a node whose partners are all silent, as when a quorum is cut off from the other nodes. A new
// connection of options.PeerTransport carries no call before a proof. So an answer has come over an older one, which a rollback would have broken.
// It returns verdictDeferred if such a connection is still open after the timeout, as under overload.
func pingPeers(ctx context.Context, options Options) (strongest verdict) {
	peers := options.ListPeers()
	results, pingCount := make(chan verdict, len(peers)), 0
	for nodeID, peer := range peers {
		address := options.ResolveAddress(nodeID, peer.Address)
		if !options.IsPeerConnected(address) {
			continue
		}
		pingCount++
		request := rpc.Request{Method: wire.MethodPing, Timeout: heartbeatTimeout}
		request.Recipient.NodeHash = wire.HashNodeID(nodeID)
		options.PeerTransport.Send(address, request, func(response rpc.Response, err error) {
			result := verdictNone
			if err == nil {
				if _, err = wire.DecodeResponse(response, nil); err == nil {
					result = verdictContinuous
				}
			} else if options.IsPeerConnected(address) {
				result = verdictDeferred
			}
			results <- result
		})
	}
	return waitForVerdicts(ctx, results, pingCount)
}
