package directory

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/addressbook"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The survivor of a forced recovery may lack the records of nodes that hold lost entries. So each node announces itself to
// the system bucket's sources while it finds no quorum among them, and a collection includes the announced nodes (R13).

const (
	announcementInterval = 500 * time.Millisecond
	// In a large cluster the interval is announcementSpacing for each node, but stays below announcementDelay.
	announcementSpacing     = 10 * time.Millisecond
	maxAnnouncementInterval = 1500 * time.Millisecond
	announcementTimeout     = time.Second
	// announcementDelay is how long a source must have run to have an announcement of each node that reaches it.
	announcementDelay    = 2 * time.Second
	announcementLifetime = time.Minute
)

type announcements struct {
	startedAt time.Time
	isDue     atomic.Bool // The system bucket may lack a quorum.
	received  sync.Map    // Of receivedAnnouncement, by routing.NodeID.
}

type receivedAnnouncement struct {
	node       routing.Destination
	receivedAt time.Time
}

// runAnnouncements announces this node whenever a poll has cast doubt on the system bucket, until a quorum has answered
// and the node has no entries to write back. It returns when ctx ends.
func (d *Directory) runAnnouncements(ctx context.Context) {
	for clock.Sleep(ctx, min(max(announcementInterval, time.Duration(d.countNodes())*announcementSpacing), maxAnnouncementInterval)) == nil {
		system := d.GetSystemConfig()
		if system == nil || d.IsStartingQuietly() || !d.announcements.isDue.Swap(false) && (!system.WasForced() || d.hasRestoredEntries(system.Epoch)) {
			continue
		}
		if !system.HasQuorum(d.announceNode(ctx, system)) {
			d.announcements.isDue.Store(true)
		}
	}
}

// announceNode calls each source of system, and returns those that have answered as voters.
func (d *Directory) announceNode(ctx context.Context, system *routing.Config) routing.Set {
	caller := d.options.Caller
	request := rpc.Request{Method: wire.MethodAnnounceNode, Header: wire.Encode(new(caller.Addresses.GetOwnClaim())), Timeout: announcementTimeout}
	var voters atomic.Uint32
	var group sync.WaitGroup
	for index, source := range system.Sources {
		group.Go(func() {
			request := request
			request.Recipient.NodeHash = wire.HashNodeID(source.NodeID)
			// It bypasses peer.Caller.Health, so that its short timeout does not make a distant source unreachable.
			response, err := wire.Call(ctx, caller.Transport, caller.Addresses.Resolve(source.NodeID, source.Address), request)
			if err == nil {
				_, err = wire.DecodeResponse(response, nil)
			}
			if err == nil {
				voters.Or(uint32(routing.NewSet(index)))
			}
		})
	}
	group.Wait()
	return routing.Set(voters.Load())
}

// serveAnnouncement records sender, and returns an error unless this node votes in the system bucket.
func (d *Directory) serveAnnouncement(_ context.Context, _ *rpc.Call, sender *addressbook.Claim) (wire.Reply, error) {
	d.announcements.received.Store(sender.NodeID, receivedAnnouncement{routing.Destination{NodeID: sender.NodeID, Address: sender.Address}, time.Now()})
	if local := d.options.Replicas.GetReplica(routing.SystemBucketID); local == nil || !local.IsVoter() {
		return wire.Reply{}, wire.NewError(wire.CodeUnavailable, "node %s is not a voter", d.options.Caller.NodeID)
	}
	return wire.Reply{}, nil
}

// encodeUnregisteredNodes returns, as JSON, the announced nodes and the seeds that this node's copy lacks or lists at
// another address. It returns nil on a node that is no source of system.
func (d *Directory) encodeUnregisteredNodes(ctx context.Context, system *routing.Config) ([]byte, error) {
	if system.FindSource(d.options.Caller.NodeID) == nil {
		return nil, nil
	}
	if delay := announcementDelay - time.Since(d.announcements.startedAt); delay > 0 && !d.isCollected(system) && clock.Sleep(ctx, delay) != nil {
		return nil, wire.NewError(wire.CodeUnavailable, "node %s has just started, and waits for the other nodes to announce themselves", d.options.Caller.NodeID)
	}
	nodes := slices.DeleteFunc(d.listNodes(), func(node routing.Destination) bool { return node.NodeID != "" })
	for _, node := range d.ListAnnouncedNodes() {
		if record, isRegistered := d.Nodes.Get(string(node.NodeID)); !isRegistered || record.Address != node.Address {
			nodes = append(nodes, node)
		}
	}
	return json.Marshal(nodes)
}

// ListAnnouncedNodes returns the nodes that have recently told this one that they find no quorum of the system bucket.
func (d *Directory) ListAnnouncedNodes() (nodes []routing.Destination) {
	for _, value := range d.announcements.received.Range {
		if received := value.(receivedAnnouncement); time.Since(received.receivedAt) < announcementLifetime {
			nodes = append(nodes, received.node)
		}
	}
	return nodes
}
