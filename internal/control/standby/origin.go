package standby

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// originCommandTimeout bounds one step of a handover. It is below the timeout of the operator's command that may contain the step.
const originCommandTimeout = 5 * time.Second

// originClient is a connection to the cluster of one standby's origin.
type originClient struct {
	name           string
	bucketID       routing.PartitionID
	standbyID      routing.PartitionID
	dispatcher     *dispatch.Dispatcher
	admin          *adminapi.Client
	window         *chunkWindow
	closeTransport func()
}

// connectToOrigin sends nothing. The caller calls closeTransport.
func (s *Service) connectToOrigin(known *record) (*originClient, error) {
	transport, closeTransport, err := s.options.Connect(&known.Origin)
	if err != nil {
		return nil, wire.NewError(wire.CodeInvalid, "the cluster file of the origin: %v", err)
	}
	addresses := known.Origin.ListAddresses()
	// The wrapper hides rpc.BulkObserver. A chunkWindow replaces the pacing for slow links, which a long round trip misleads.
	transport = struct{ rpc.Transport }{transport}
	// The long timeout makes the origin's nodes queue these requests apart from those of its interactive clients.
	origin := &originClient{name: known.OriginName, bucketID: known.OriginID, standbyID: known.BucketID, closeTransport: closeTransport, window: newChunkWindow(),
		dispatcher: dispatch.New(dispatch.Options{Transport: transport, Seeds: addresses, Clock: s.options.Clock, Timeout: wire.LongTimeout}),
		admin:      adminapi.NewClient(transport, addresses)}
	origin.admin.ListKnownAddresses, origin.admin.Timeout = origin.dispatcher.ListKnownAddresses, originCommandTimeout
	return origin, nil
}

// handOver completes request with the names of both buckets, and sends it.
func (o *originClient) handOver(ctx context.Context, request adminapi.HandoverRequest) (*adminapi.HandoverReply, error) {
	request.Name, request.BucketID, request.StandbyID = o.name, o.bucketID, o.standbyID
	reply, err := o.admin.HandOver(ctx, request)
	return reply, wrapError(err, "the origin")
}

// hasHandedOver reports whether reply shows that the origin has handed over to this standby.
func (o *originClient) hasHandedOver(reply *adminapi.HandoverReply) bool {
	return reply.Settings.Site.Role == routing.RoleHandedOver && reply.Settings.Site.PeerID == o.standbyID
}

// wrapError returns a *wire.Status with the code of err, whose message starts with subject. It returns nil if err is nil.
func wrapError(err error, subject string) error {
	if err == nil {
		return nil
	}
	status := wire.GetStatus(err)
	return wire.NewError(status.Code, "%s: %s", subject, cmp.Or(status.Message, status.Code.String()))
}
