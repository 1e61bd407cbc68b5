package admin

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Any node may hold entries that the system bucket has lost, or a later config of it. So its forced recovery needs an
// answer from every node that any other knows. It draws a new cluster ID, to which only those nodes are invited (R19).

const (
	operationInvite       = "node.invite"
	invitationTimeout     = 3 * time.Second
	invitationConcurrency = 256
)

type invitationRequest struct {
	NodeID routing.NodeID `json:"node_id"`
	// Invitation.ToID is 0 if the command only states what may be lost.
	Invitation wire.Invitation `json:"invitation"`
}

type invitationReply struct {
	Nodes   []routing.Destination `json:"nodes"` // All that the node knows.
	Removed []routing.NodeID      `json:"removed"`
}

func (s *Service) serveInvitation(ctx context.Context, _ caller, request *invitationRequest) (*invitationReply, error) {
	if request.NodeID != s.options.Self.NodeID {
		return nil, wire.NewError(wire.CodeUnavailable, "the address of node %s belongs to node %s", request.NodeID, s.options.Self.NodeID)
	}
	reply := &invitationReply{Nodes: s.options.Directory.ListAnnouncedNodes()}
	for _, record := range s.options.Directory.Nodes.List() {
		if reply.Nodes = append(reply.Nodes, record.Destination); record.IsRemoved {
			reply.Removed = append(reply.Removed, record.NodeID)
		}
	}
	if system := s.options.Directory.GetSystemConfig(); system != nil {
		for _, source := range system.Sources {
			reply.Nodes = append(reply.Nodes, routing.Destination{NodeID: source.NodeID, Address: source.Address})
		}
	}
	unregistered, _ := s.listAnnouncedNodes(ctx, caller{}, nil) // It never fails.
	for _, node := range unregistered {
		reply.Nodes = append(reply.Nodes, node.Destination)
	}
	if request.Invitation.ToID == 0 {
		return reply, nil
	}
	return reply, s.options.AcceptInvitation(request.Invitation)
}

// inviteNodes sends invitation to this node, and to each node that one which has answered knows. It returns those that
// have neither answered nor been removed, in order. It treats those in skipped as silent.
func (s *Service) inviteNodes(ctx context.Context, invitation wire.Invitation, skipped []routing.NodeID) (silent []routing.NodeID) {
	isAsked, isExcused := map[routing.Destination]bool{}, map[routing.NodeID]bool{}
	for nodes := []routing.Destination{s.options.Self}; len(nodes) > 0; {
		var group errgroup.Group
		var mutex sync.Mutex
		known := map[routing.Destination]bool{}
		group.SetLimit(invitationConcurrency)
		for _, node := range nodes {
			group.Go(func() error {
				var reply invitationReply
				err := s.callPeer(ctx, s.options.Addresses.Resolve(node.NodeID, node.Address), invitationTimeout,
					adminapi.Envelope{Operation: operationInvite}, &invitationRequest{node.NodeID, invitation}, &reply)
				mutex.Lock()
				defer mutex.Unlock()
				if err == nil {
					isExcused[node.NodeID] = true
				}
				for _, nodeID := range reply.Removed {
					isExcused[nodeID] = true
				}
				for _, other := range reply.Nodes {
					known[routing.Destination{NodeID: other.NodeID, Address: other.Address}] = true
				}
				return nil
			})
		}
		_ = group.Wait() // No task returns an error.
		nodes = slices.DeleteFunc(slices.Collect(maps.Keys(known)), func(node routing.Destination) bool {
			return isAsked[node] || isExcused[node.NodeID] || slices.Contains(skipped, node.NodeID)
		})
		maps.Copy(isAsked, known)
	}
	for node := range isAsked {
		if !isExcused[node.NodeID] {
			silent = append(silent, node.NodeID)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(silent)))
}

// planSystemRecovery returns the destroyed nodes and the cluster ID of a forced recovery of system. Only a confirmed request invites nodes.
// It first finds the silent ones, because a delayed invitation would let such a node rejoin.
func (s *Service) planSystemRecovery(ctx context.Context, system *routing.Config, request *adminapi.ForceRecoverRequest) (reconfig.Forcing, error) {
	invitation := wire.Invitation{FromID: system.GetClusterID()}
	silent := s.inviteNodes(ctx, invitation, nil)
	if err := checkSilentNodes(request, silent); err != nil || !request.IsConfirmed {
		return reconfig.Forcing{Destroyed: silent}, err
	}
	invitation.ToID = max(rand.Uint32(), 1)
	for _, nodeID := range s.inviteNodes(ctx, invitation, silent) {
		if !slices.Contains(silent, nodeID) {
			return reconfig.Forcing{}, wire.NewError(wire.CodeConflict, "node %s has stopped answering during the forced recovery; repeat the command", nodeID)
		}
	}
	return reconfig.Forcing{Destroyed: silent, ClusterID: invitation.ToID}, nil
}
