package admin

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	operationPushRevocation = "key.push-revocation"

	pushTimeout     = 2 * time.Second
	pushConcurrency = 256
	// pushRelayCount nodes try the nodes that the first one cannot reach.
	pushRelayCount = 8
)

// pushRevocationRequest makes a node store a revocation, and pass it on to RelayTo.
type pushRevocationRequest struct {
	Revocation []byte                `json:"revocation"`
	RelayTo    []routing.Destination `json:"relay_to,omitempty"`
}

// revokeKey deletes the key, and then stores the deletion on every node, since each authorizes requests from its own
// copy of the directory. Revoking a revoked key repeats the second step.
func (s *Service) revokeKey(ctx context.Context, _ caller, request *adminapi.RevokeKeyRequest) (*adminapi.RevokeKeyReply, error) {
	if err := s.deleteKey(ctx, request.AccessKey); err != nil {
		return nil, err
	}
	revocation, err := s.options.Directory.ReadRevocation(ctx, request.AccessKey)
	if err == nil {
		err = s.options.Directory.Refresh(ctx) // A node that has joined meanwhile may have copied the key.
	} else if wire.GetCode(err) == wire.CodeNotFound {
		err = cmp.Or(s.options.Directory.CheckRestored(ctx, "this access key"), err)
	}
	if err != nil {
		return nil, err
	}
	// A removed node may still run. It need not confirm, because it is usually destroyed.
	confirmedIDs := s.pushRevocation(ctx, s.resolveDestinations(s.options.Directory.Nodes.List()), &pushRevocationRequest{Revocation: revocation})
	confirmed, unconfirmed := splitNodes(s.resolveDestinations(s.listNodeRecords()), confirmedIDs)
	if len(unconfirmed) > 0 {
		rand.Shuffle(len(confirmed), func(first, second int) { confirmed[first], confirmed[second] = confirmed[second], confirmed[first] })
		relays := confirmed[:min(len(confirmed), pushRelayCount)]
		_, unconfirmed = splitNodes(unconfirmed, s.pushRevocation(ctx, relays, &pushRevocationRequest{Revocation: revocation, RelayTo: unconfirmed}))
	}
	reply := new(adminapi.RevokeKeyReply)
	for _, node := range unconfirmed {
		reply.Unconfirmed, reply.Addresses = append(reply.Unconfirmed, node.NodeID), append(reply.Addresses, node.Address)
	}
	if len(unconfirmed) > 0 {
		reply.Revocation = &adminapi.SignedRevocation{Tombstone: revocation, MAC: s.options.Directory.SignRevocation(revocation)}
	}
	return reply, nil
}

// serveDeliveredRevocation checks the MAC, because a client could otherwise revoke the last admin key on this node.
func (s *Service) serveDeliveredRevocation(_ context.Context, _ caller, request *adminapi.SignedRevocation) (routing.NodeID, error) {
	if !s.options.Directory.IsRevocationSigned(request.Tombstone, request.MAC) {
		return "", wire.NewError(wire.CodeInvalid, "the revocation was not issued by this cluster")
	}
	return s.options.Self.NodeID, s.options.Directory.ApplyRevocation(request.Tombstone)
}

// deleteKey does nothing if the key does not exist.
func (s *Service) deleteKey(ctx context.Context, accessKey string) error {
	keys := s.options.Directory.AccessKeys
	if err := s.options.Directory.Refresh(ctx); err != nil {
		return err
	}
	if _, isFound := keys.Get(accessKey); !isFound {
		return nil
	}
	s.options.Logger.Info("revoking an access key", "access_key", accessKey)
	return keys.Update(ctx, accessKey, func(revoked *directory.AccessKey) (*directory.AccessKey, error) {
		if revoked == nil || !revoked.IsClusterAdmin() {
			return nil, nil
		}
		return nil, keys.CheckSerially(ctx, accessKey, func() error {
			if !slices.ContainsFunc(keys.List(), func(key *directory.AccessKey) bool { return key.ID != accessKey && key.IsClusterAdmin() }) {
				return wire.NewError(wire.CodePreconditionFailed, "access key %s is the last one that administers the cluster; create another first", accessKey)
			}
			return nil
		})
	})
}

// pushRevocation sends request to nodes, and returns the IDs of the nodes that have stored the revocation.
func (s *Service) pushRevocation(ctx context.Context, nodes []routing.Destination, request *pushRevocationRequest) (confirmedIDs []routing.NodeID) {
	timeout := pushTimeout
	if len(request.RelayTo) > 0 {
		timeout *= 2
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(pushConcurrency)
	for _, node := range nodes {
		group.Go(func() error {
			var nodeIDs []routing.NodeID
			if err := s.callPeer(ctx, node.Address, timeout, adminapi.Envelope{Operation: operationPushRevocation}, request, &nodeIDs); err != nil {
				s.options.Logger.Debug("revocation is not confirmed", "node_id", node.NodeID, "error", err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			confirmedIDs = append(confirmedIDs, nodeIDs...)
			return nil
		})
	}
	_ = group.Wait() // No call returns an error.
	return confirmedIDs
}

func (s *Service) servePushRevocation(ctx context.Context, _ caller, request *pushRevocationRequest) ([]routing.NodeID, error) {
	if err := s.options.Directory.ApplyRevocation(request.Revocation); err != nil {
		return nil, err
	}
	return append(s.pushRevocation(ctx, request.RelayTo, &pushRevocationRequest{Revocation: request.Revocation}), s.options.Self.NodeID), nil
}

func splitNodes(nodes []routing.Destination, confirmedIDs []routing.NodeID) (confirmed, unconfirmed []routing.Destination) {
	for _, node := range nodes {
		if slices.Contains(confirmedIDs, node.NodeID) {
			confirmed = append(confirmed, node)
		} else {
			unconfirmed = append(unconfirmed, node)
		}
	}
	return confirmed, unconfirmed
}
