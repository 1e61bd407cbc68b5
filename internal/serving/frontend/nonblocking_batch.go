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
	message := &wire.GetBatchReply{Answers: make([]wire.BatchAnswer, 1)}
	body := fillAnswers(message.Answers, b.queries, []coordinator.BatchRead{{IsAnswered: true, Entry: b.Reply.Entry, Body: b.Body}})
	b.frontend.balancer.RecordRead(b.admitted.config.PartitionID, len(body))
	reply, err := b.frontend.completeReply(b.admitted, wire.Reply{Message: message, Body: body, Buffer: b.buffer}, nil)
	sendReply(b.call, b.local, b.admitted, &reply, err)
}
