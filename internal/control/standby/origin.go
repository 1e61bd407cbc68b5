package standby

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/assignment"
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
	detachCount    uint32 // See record.OriginDetachCount.
	dispatcher     *dispatch.Dispatcher
	admin          *adminapi.Client
	window         *chunkWindow
	owner          assignment.Owner // Of what the copies from this origin take of the node's budgets.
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
		detachCount: known.OriginDetachCount,
		owner:       assignment.Owner{Remote: strings.Join(slices.Sorted(slices.Values(addresses)), ","), JobID: known.JobID},
		dispatcher:  dispatch.New(dispatch.Options{Transport: transport, Seeds: addresses, Clock: s.options.Clock, Timeout: wire.LongTimeout}),
		admin:       adminapi.NewClient(transport, addresses)}
	origin.admin.ListKnownAddresses, origin.admin.Timeout = origin.dispatcher.ListKnownAddresses, originCommandTimeout
	return origin, nil
}

// handOver completes request with the names of both buckets, and sends it.
func (o *originClient) handOver(ctx context.Context, request adminapi.HandoverRequest) (*adminapi.HandoverReply, error) {
	request.Name, request.BucketID, request.StandbyID, request.DetachCount = o.name, o.bucketID, o.standbyID, &o.detachCount
	reply, err := o.admin.HandOver(ctx, request)
	return reply, wrapError(err, "the origin")
}

// hasHandedOver reports whether reply shows that the origin has handed over to standbyID.
func hasHandedOver(reply *adminapi.HandoverReply, standbyID routing.PartitionID) bool {
	return reply.Settings.Site.Role == routing.RoleHandedOver && reply.Settings.Site.PeerID == standbyID
}

// checkOtherPrimary returns CodeConflict if reply shows that the origin has handed over to another bucket than standbyID.
func checkOtherPrimary(reply *adminapi.HandoverReply, standbyID routing.PartitionID) error {
	if site := reply.Settings.Site; site.Role == routing.RoleHandedOver && site.PeerID != standbyID {
		return wire.NewError(wire.CodeConflict, "the origin has been handed over to %s; replicate that bucket instead, or detach this one if that is lost", site.Location)
	}
	return nil
}

// checkDetachCount returns CodeConflict if the origin with site has been detached since it had expectedCount.
func checkDetachCount(site routing.Site, expectedCount uint32) error {
	if site.DetachCount != expectedCount {
		return wire.NewError(wire.CodeConflict, "the origin has been detached since this replication was set up, so another bucket may have replaced it; "+
			"if none has, run `reelstore bucket replicate --from` again")
	}
	return nil
}

// checkPromotable returns CodeConflict unless the origin in reply may hand over to the standby of known.
func checkPromotable(reply *adminapi.HandoverReply, known *record) error {
	if hasHandedOver(reply, known.BucketID) {
		return nil
	} else if site := reply.Settings.Site; site.Role == routing.RolePrimary && site.ImportID != 0 {
		return wire.NewError(wire.CodeConflict, "the origin has an import that has not ended; wait for it, or stop it")
	}
	return cmp.Or(checkOtherPrimary(reply, known.BucketID), checkDetachCount(reply.Settings.Site, known.OriginDetachCount))
}

// wrapError returns a *wire.Status with the code of err, whose message starts with subject. It returns nil if err is nil.
func wrapError(err error, subject string) error {
	if err == nil {
		return nil
	}
	status := wire.GetStatus(err)
	return wire.NewError(status.Code, "%s: %s", subject, cmp.Or(status.Message, status.Code.String()))
}
