package directory

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// minorityTimeout is how long a creation waits for the other destinations once a majority has answered.
const minorityTimeout = 50 * time.Millisecond

// DestinationError names the nodes that cannot take a new source. It wraps a *wire.Status.
type DestinationError struct {
	NodeIDs []routing.NodeID
	status  error
}

func (e *DestinationError) Error() string { return e.status.Error() }
func (e *DestinationError) Unwrap() error { return e.status }

// CheckNotDraining reads the records of nodeIDs (R4), and returns a *DestinationError if one is draining or removed. If
// the system bucket does not answer, the records in this node's copy can still cause that error.
func (d *Directory) CheckNotDraining(ctx context.Context, nodeIDs []routing.NodeID) error {
	var group errgroup.Group
	for _, nodeID := range nodeIDs {
		group.Go(func() error {
			_, err := d.readItem(ctx, nodeTable+string(nodeID))
			return err
		})
	}
	err := group.Wait()
	drainingIDs := slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID routing.NodeID) bool {
		record, isFound := d.Nodes.Get(string(nodeID))
		return !isFound || !record.IsDraining && !record.IsRemoved
	})
	if len(drainingIDs) > 0 {
		return &DestinationError{drainingIDs, wire.NewError(wire.CodePreconditionFailed, "nodes %v are draining or removed, and take no sources", drainingIDs)}
	}
	return err
}

// confirmDestinations returns destinations with the incarnations that the nodes report, which their records lack until
// they have registered. A majority must answer, so that the first config has a quorum.
func (d *Directory) confirmDestinations(ctx context.Context, destinations []routing.Destination, avoidsDestroyed bool) ([]routing.Destination, error) {
	var unconfirmedIDs []routing.NodeID
	for _, destination := range destinations {
		unconfirmedIDs = append(unconfirmedIDs, destination.NodeID)
	}
	if err := d.CheckNotDraining(ctx, unconfirmedIDs); err != nil {
		return nil, err
	}
	queryContext, cancel := context.WithCancel(ctx)
	defer cancel()
	confirmed, answeredIDs := slices.Clone(destinations), make(chan routing.NodeID, len(destinations))
	for index, destination := range destinations {
		go func() {
			var answeredID routing.NodeID
			if reply, err := QueryIdentity(queryContext, d.options.Caller.GetTransport(destination.NodeID), destination.Address); err == nil {
				confirmed[index].Incarnation, answeredID = reply.Incarnation, destination.NodeID
			}
			answeredIDs <- answeredID
		}()
	}
	hasMajority := func() bool { return 2*len(unconfirmedIDs) < len(destinations) }
	for range destinations {
		answeredID := <-answeredIDs
		if unconfirmedIDs = slices.DeleteFunc(unconfirmedIDs, func(nodeID routing.NodeID) bool { return nodeID == answeredID }); hasMajority() {
			time.AfterFunc(minorityTimeout, cancel)
		}
	}
	if !hasMajority() {
		return nil, &DestinationError{unconfirmedIDs, wire.NewError(wire.CodeUnavailable, "a new bucket needs a majority of its nodes, and %v do not answer", unconfirmedIDs)}
	}
	if avoidsDestroyed {
		return confirmed, d.checkNotDestroyed(ctx, destinations, unconfirmedIDs)
	}
	return confirmed, nil
}

// QueryIdentity returns a reply with the node ID and the incarnation of the process at address.
func QueryIdentity(ctx context.Context, transport rpc.Transport, address string) (*wire.VersionsReply, error) {
	reply := new(wire.VersionsReply) // It names the process even if the request has no query.
	response, err := wire.Call(ctx, transport, address,
		rpc.Request{Method: wire.MethodVersions, Header: wire.Encode(new(wire.VersionsRequest)), Timeout: peer.DefaultTimeout})
	if err == nil {
		_, err = wire.DecodeResponse(response, reply)
	}
	return reply, err
}
