package continuity

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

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
func pingPeers(ctx context.Context, options Options) verdict {
	addresses := options.ListPeers()
	delete(addresses, options.NodeID)
	errs := make(chan error, len(addresses))
	for nodeID, address := range addresses {
		request := rpc.Request{Method: wire.MethodPing, Timeout: heartbeatTimeout}
		request.Recipient.NodeHash = wire.HashNodeID(nodeID)
		options.PeerTransport.Send(options.ResolveAddress(nodeID, address), request, func(response rpc.Response, err error) {
			if err == nil {
				_, err = wire.DecodeResponse(response, nil)
			}
			errs <- err
		})
	}
	for range addresses {
		select {
		case <-ctx.Done():
			return verdictNone
		case err := <-errs:
			if err == nil {
				return verdictContinuous
			}
		}
	}
	return verdictNone
}
