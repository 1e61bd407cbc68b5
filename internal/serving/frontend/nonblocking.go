package frontend

import (
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// These are the common cases of serveGet, serveToken and servePut, as wire.NonBlockingHandlers. They leave every refusal
// of an invalid or unauthorized request to those.

func (f *Frontend) tryServeGet(call *rpc.Call, requeue func(*rpc.Call)) (isTaken bool) {
	var request wire.GetRequest
	if _, err := request.UnmarshalMsg(call.Header); err != nil {
		return false
	}
	if read := f.readWithVote(call, &request, false); read != nil {
		reply, err := f.completeVotedGet(read)
		call.Respond(wire.EncodeResponse(&reply, err))
		return true
	}
	local, admitted := f.tryAdmitGet(call.Principal, &request)
	if local == nil {
		return false
	}
	get := &startedGet{frontend: f, call: call, requeue: requeue, local: local, admitted: admitted}
	return f.options.Coordinator.StartReadInto(&get.StartedRead, get.buffer.Allocate, local, admitted.config, &request, get)
}

type startedGet struct {
	coordinator.StartedRead
	frontend *Frontend
	call     *rpc.Call
	requeue  func(*rpc.Call)
	local    *replica.Replica
	admitted admittedRequest
	buffer   rpc.BodyBuffer
}

func (g *startedGet) HandleRead(isConfirmed bool) {
	if !isConfirmed {
		g.Body = nil // An unanswered version query still refers to g.
		g.buffer.Release()
		g.requeue(g.call)
		return
	}
	g.frontend.options.Meter.RecordRead(g.admitted.config, g.Reply.Entry.Key, len(g.Body))
	reply, err := g.frontend.completeGetReply(g.admitted, &g.Reply, g.Body, checkLiveness(g.admitted.config, &g.Reply.Entry))
	reply.Buffer = g.buffer
	sendReply(g.call, g.local, g.admitted, &reply, err)
}

// tryAdmitGet is tryAdmitRequest for a valid read of a body, from a client or from this node's gateway.
func (f *Frontend) tryAdmitGet(principal rpc.Principal, request *wire.GetRequest) (*replica.Replica, admittedRequest) {
	if request.IsHeadOnly || validateGet(principal, request) != nil {
		return nil, admittedRequest{}
	}
	return f.tryAdmitRequest(principal, request.Target, describeAccess(request))
}

// tryAdmitRequest returns a nil replica unless this node has the named config, or a newer one, that is not overridden, and principal has the right to access.
func (f *Frontend) tryAdmitRequest(principal rpc.Principal, target wire.Target, access directory.Access) (*replica.Replica, admittedRequest) {
	if local := f.options.Replicas.GetReplica(target.PartitionID); local != nil {
		if config := local.GetConfig(); config.Version >= target.ConfigVersion && !config.WasRenamedSince(target.ConfigVersion) && f.hasKnownRight(principal, config, access) &&
			f.options.Directory.FindOverridingConfig(config) == nil {
			return local, admittedRequest{config: config, namedVersion: target.ConfigVersion, grant: principal.Grant}
		}
	}
	return nil, admittedRequest{}
}

func sendReply(call *rpc.Call, local *replica.Replica, admitted admittedRequest, reply *wire.Reply, err error) {
	local.CountRequest(admitted.namedVersion < admitted.config.Version)
	call.Respond(wire.EncodeResponse(reply, err))
}
