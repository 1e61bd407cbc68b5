package clockskew

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// maxReportCount bounds the sources that one request is reported to. The second replaces one that does not answer.
const maxReportCount = 2

// SharedClients learns a clock that makes requests look late from the requests of all gateways. A load balancer sends each retry
// to another one, so they report such writes to one source of the bucket. It is safe for concurrent use.
type SharedClients struct {
	Caller            *peer.Caller
	GetClusterVersion func() uint8

	clients Clients
}

// Register adds the handler that ReportLag calls.
func (s *SharedClients) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodReportClientLag, func(_ context.Context, _ *rpc.Call, report *lagRequest) (wire.Reply, error) {
		request := Request{ClientID: report.ClientID, RepetitionID: report.RepetitionID, InvocationID: report.InvocationID, Attempt: report.Attempt,
			SignedAt: time.Unix(0, report.SignedAt), ArrivedAt: time.Unix(0, report.ArrivedAt)}
		sentBy := s.clients.EstimateSendTime(request.SignedAt, request.ArrivedAt, request.SignedAt.Add(time.Duration(report.Delay)), func() Request { return request })
		return wire.Reply{Message: &lagReply{IsClockKnown: sentBy.Equal(request.ArrivedAt)}}, nil
	})
}

// ReportLag returns sentBy, which is the gateway's estimate for request, or its arrival if the client's clock explains why it looks
// late. now is the cluster's time at that arrival, and root the config of the bucket. s and root may be nil.
func (s *SharedClients) ReportLag(ctx context.Context, root *routing.Config, request Request, sentBy, now time.Time) time.Time {
	age := request.ArrivedAt.Sub(sentBy)
	if s == nil || root == nil || age < MinClientTimeout {
		return sentBy
	} else if s.GetClusterVersion() < version.Cluster5 { // The sources may lack the method, and an upgrade must fail no client.
		return request.ArrivedAt
	}
	header := wire.Encode(&lagRequest{ClientID: request.ClientID, RepetitionID: request.RepetitionID, InvocationID: request.InvocationID,
		Attempt: request.Attempt, SignedAt: request.SignedAt.UnixNano(), ArrivedAt: now.UnixNano(), Delay: int64(age + dateResolution)})
	for offset := range uint64(min(maxReportCount, len(root.Sources))) {
		source := root.Sources[(request.ClientID+offset)%uint64(len(root.Sources))]
		if reply, err := s.sendReport(ctx, source, header); err == nil && reply.IsClockKnown {
			return request.ArrivedAt
		} else if err == nil {
			break
		}
	}
	return sentBy
}

func (s *SharedClients) sendReport(ctx context.Context, source routing.Source, header []byte) (reply lagReply, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	response, err := wire.Call(ctx, s.Caller.Transport, s.Caller.Addresses.Resolve(source.NodeID, source.Address), rpc.Request{
		Method: wire.MethodReportClientLag, Header: header, Timeout: readTimeout, Recipient: rpc.Recipient{NodeHash: wire.HashNodeID(source.NodeID)}})
	if err == nil {
		_, err = wire.DecodeResponse(response, &reply)
	}
	return reply, err
}
