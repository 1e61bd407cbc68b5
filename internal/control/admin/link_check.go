package admin

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	operationPingPeers = "peer.ping-peers"
	linkCheckTimeout   = 3 * time.Second
	linkRetryDelay     = 100 * time.Millisecond
)

type pingPeersRequest struct{ Addresses map[routing.NodeID]string }

type pingPeersReply struct{ UnreachedIDs []routing.NodeID }

// addBrokenLinks returns the view of snapshot with the peers that each node of links cannot reach now.
func (s *Service) addBrokenLinks(ctx context.Context, snapshot *monitor.Snapshot, links map[routing.NodeID][]routing.NodeID) monitor.View {
	addresses := map[routing.NodeID]string{}
	for _, record := range snapshot.Nodes {
		addresses[record.NodeID] = record.Address
	}
	view := maps.Clone(snapshot.View)
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(fanOutConcurrency)
	for nodeID, peerIDs := range links {
		group.Go(func() error {
			request, reply := pingPeersRequest{map[routing.NodeID]string{}}, new(pingPeersReply)
			for _, peerID := range peerIDs {
				request.Addresses[peerID] = addresses[peerID]
			}
			err := s.callPeer(ctx, addresses[nodeID], 2*linkCheckTimeout, adminapi.Envelope{Operation: operationPingPeers}, request, reply)
			node := *snapshot.GetNode(nodeID)
			if err != nil {
				node.DownSince = time.Now()
			}
			for _, peerID := range reply.UnreachedIDs {
				node.Report.UnreachedPeers = append(slices.Clip(node.Report.UnreachedPeers), monitor.UnreachedPeer{NodeID: peerID, Duration: linkCheckTimeout})
			}
			mutex.Lock()
			defer mutex.Unlock()
			view[nodeID] = &node
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	return view
}

// servePingPeers uses the connections that carry this node's votes.
func (s *Service) servePingPeers(ctx context.Context, _ caller, request *pingPeersRequest) (*pingPeersReply, error) {
	ctx, cancel := context.WithTimeout(ctx, linkCheckTimeout)
	defer cancel()
	reply := new(pingPeersReply)
	var mutex sync.Mutex
	var pings sync.WaitGroup
	for nodeID, address := range request.Addresses {
		pings.Go(func() {
			if !s.waitForPing(ctx, nodeID, address) {
				mutex.Lock()
				defer mutex.Unlock()
				reply.UnreachedIDs = append(reply.UnreachedIDs, nodeID)
			}
		})
	}
	pings.Wait()
	return reply, nil
}

// waitForPing reports whether the node nodeID at address answers a ping before ctx ends.
func (s *Service) waitForPing(ctx context.Context, nodeID routing.NodeID, address string) bool {
	request := rpc.Request{Method: wire.MethodPing, Timeout: linkCheckTimeout}
	request.Recipient.NodeHash = wire.HashNodeID(nodeID)
	for {
		response, err := wire.Call(ctx, s.options.Transport, address, request)
		if err == nil {
			_, err = wire.DecodeResponse(response, nil)
		}
		if err == nil || clock.Sleep(ctx, linkRetryDelay) != nil {
			return err == nil
		}
	}
}
