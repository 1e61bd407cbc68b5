package frontend

import (
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// tryServeGetBatch is the common case of serveGetBatch for a bucket that is not hot: a source gets a batch of one key.
func (f *Frontend) tryServeGetBatch(call *rpc.Call, requeue func(*rpc.Call)) (isTaken bool) {
	var request wire.GetBatchRequest
	if _, err := request.UnmarshalMsg(call.Header); err != nil || !call.Principal.IsPeer || len(request.Queries) != 1 {
		return false
	}
	if reply, isRead := f.readBatchWithVote(call, &request, false); isRead {
		call.Respond(wire.EncodeResponse(&reply, nil))
		return true
	}
	local, admitted := f.tryAdmitRequest(call.Principal, request.Target, describeAccess(&request))
	if local == nil {
		return false
	}
	batch := &startedBatch{startedGet{frontend: f, call: call, requeue: requeue, local: local, admitted: admitted}, request.Queries}
	return f.options.Coordinator.StartReadInto(&batch.StartedRead, batch.buffer.Allocate, local, admitted.config, &wire.GetRequest{Key: request.Queries[0].Key}, batch)
}

type startedBatch struct {
	startedGet
	queries []wire.BatchQuery
}

func (b *startedBatch) HandleRead(isConfirmed bool) {
	if !isConfirmed {
		b.startedGet.HandleRead(false)
		return
	}
	reply := b.frontend.completeSingleBatch(b.admitted, b.queries, coordinator.BatchRead{IsAnswered: true, Entry: b.Reply.Entry, Body: b.Body})
	reply.Buffer = b.buffer
	sendReply(b.call, b.local, b.admitted, &reply, nil)
}

// completeSingleBatch counts read, and returns the reply to a peer's batch of that key.
func (f *Frontend) completeSingleBatch(admitted admittedRequest, queries []wire.BatchQuery, read coordinator.BatchRead) wire.Reply {
	message := &wire.GetBatchReply{Answers: make([]wire.BatchAnswer, 1)}
	body := fillAnswers(message.Answers, queries, []coordinator.BatchRead{read})
	f.balancer.RecordRead(admitted.config.PartitionID, len(body))
	reply, _ := f.completeReply(admitted, wire.Reply{Message: message, Body: body}, nil) // Only the reply to temporary credentials can fail.
	return reply
}
