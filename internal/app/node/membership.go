package node

import (
	"context"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	registrationTimeout  = 5 * time.Second
	registrationInterval = 100 * time.Millisecond
	keyLookupTimeout     = time.Second
)

// registerSelf retries until the directory has this node's current incarnation, address and zone.
func (n *Node) registerSelf(ctx context.Context) {
	for attempt := 0; ; {
		if n.Directory.GetSystemConfig() != nil {
			err := n.updateOwnRecord(ctx)
			if err == nil {
				return
			}
			attempt++
			n.options.Logger.Debug("registration will retry", "error", err)
		}
		if clock.Sleep(ctx, registrationInterval+clock.ComputeBackoff(attempt, registrationInterval/4, 2*time.Second)) != nil {
			return
		}
	}
}

func (n *Node) updateOwnRecord(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	if err := n.Admin.AdoptClusterVersion(ctx); err != nil {
		return err
	}
	return n.Directory.Nodes.Update(ctx, string(n.options.ID), func(record *directory.NodeRecord) (*directory.NodeRecord, error) {
		if record == nil {
			record = new(directory.NodeRecord)
		} else if err := n.addresses.ReplaceAddress(record.Address, record.AddressGeneration); err != nil {
			return nil, err
		}
		record.Destination, record.S3Endpoint = n.getDestination(), n.options.S3Endpoint
		record.AddressGeneration = max(record.AddressGeneration, n.addresses.GetOwnClaim().Generation)
		return record, nil
	})
}

func (n *Node) getDestination() routing.Destination {
	return routing.Destination{NodeID: n.options.ID, Incarnation: n.Replicas.GetIncarnation(), Address: n.options.Address, Zone: n.options.Zone}
}

// listDestinations returns every node that has not been removed. It includes the system bucket's sources, because the
// node's copy of the directory may still be empty.
func (n *Node) listDestinations() (nodes []routing.Destination) {
	for _, record := range n.Directory.Nodes.List() {
		if !record.IsRemoved {
			nodes = append(nodes, record.Destination)
		}
	}
	if config := n.Directory.GetSystemConfig(); config != nil {
		for _, source := range config.Sources {
			if record, isFound := n.Directory.Nodes.Get(string(source.NodeID)); !isFound || record.IsRemoved {
				nodes = append(nodes, routing.Destination{NodeID: source.NodeID, Address: source.Address, Zone: source.Zone})
			}
		}
	}
	return nodes
}

// listNodes returns the recorded address of each node of listDestinations.
func (n *Node) listNodes() map[routing.NodeID]string {
	addresses := map[routing.NodeID]string{}
	for _, node := range n.listDestinations() {
		addresses[node.NodeID] = node.Address
	}
	return addresses
}

// listPeers returns the listed address of every node that shares a bucket with this one.
func (n *Node) listPeers() map[routing.NodeID]string {
	addresses := map[routing.NodeID]string{}
	for _, local := range n.Replicas.ListReplicas() {
		if config := local.GetConfig(); config.FindIndex(n.options.ID) >= 0 {
			for _, source := range config.Sources {
				addresses[source.NodeID] = source.Address
			}
		}
	}
	return addresses
}

// IsRegistered reports whether the node is a member of a cluster under its current incarnation.
func (n *Node) IsRegistered() bool {
	record, isFound := n.Directory.Nodes.Get(string(n.options.ID))
	return isFound && record.Incarnation == n.Replicas.GetIncarnation()
}

// LookupAccessSecret implements that option of an rpc.Server. It may block for a read of the directory.
func (n *Node) LookupAccessSecret(accessKey string) (secret string, isFound bool, err error) {
	ctx, cancel := context.WithTimeout(n.ctx, keyLookupTimeout)
	defer cancel()
	key, err := n.Directory.LookupHandshakeKey(ctx, accessKey)
	if key == nil {
		return "", false, err
	}
	return key.Secret, true, nil
}

// LookupAccessKey is Directory.LookupOperatorKey with a timeout.
func (n *Node) LookupAccessKey(accessKey string) (*directory.AccessKey, error) {
	ctx, cancel := context.WithTimeout(n.ctx, keyLookupTimeout)
	defer cancel()
	return n.Directory.LookupOperatorKey(ctx, accessKey)
}

// serveInspect reports this node's own copy of a bucket to a principal that may read it. If the prefix is the key of an entry of the
// config history, the reply's body is that config.
func (n *Node) serveInspect(ctx context.Context, call *rpc.Call, request *wire.InspectRequest) (wire.Reply, error) {
	local, err := n.Replicas.FindReplica(request.PartitionID)
	if err != nil {
		return wire.Reply{}, err
	}
	if !call.Principal.IsPeer {
		right := directory.RightRead
		if request.PartitionID == routing.SystemBucketID || object.IsHiddenKey(request.Prefix) {
			right = directory.RightAdmin
		}
		if key, err := n.Directory.LookupOperatorKey(ctx, call.Principal.AccessKey); err != nil {
			return wire.Reply{}, err
		} else if key == nil || !key.HasRight(local.GetConfig(), right) {
			return wire.Reply{}, wire.NewError(wire.CodeDenied, "access key %s may not inspect bucket ID %s", call.Principal.AccessKey, request.PartitionID)
		}
	}
	reply, err := local.Inspect(request)
	if err == nil && strings.HasPrefix(request.Prefix, object.HistoryPrefix) && len(reply.Rows) == 1 && reply.Rows[0].Key == request.Prefix {
		_, encodedConfig, err := n.Store.ReadEntry(local.GetSourceID(), request.Prefix, object.Range{})
		return wire.Reply{Message: reply, Body: encodedConfig}, err
	}
	return wire.Reply{Message: reply}, err
}
