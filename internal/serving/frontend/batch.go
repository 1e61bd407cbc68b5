package frontend

import (
	"bytes"
	"context"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// serveGetBatch answers the reads that another node forwards, as a source or as a cache node.
func (f *Frontend) serveGetBatch(ctx context.Context, call *rpc.Call, request *wire.GetBatchRequest) (wire.Reply, error) {
	if !call.Principal.IsPeer {
		return wire.Reply{}, wire.NewError(wire.CodeDenied, "method %d requires the cluster secret", call.Method)
	}
	if reply, isRead := f.readBatchWithVote(call, request, true); isRead {
		return reply, nil
	}
	admitted, err := f.admitRequest(ctx, call.Principal, request)
	if err != nil {
		return wire.Reply{}, err
	}
	var reads []coordinator.BatchRead
	reply := &wire.GetBatchReply{Answers: make([]wire.BatchAnswer, len(request.Queries))}
	if admitted.isForwarded {
		reads, err = f.readBatchFromCache(dispatch.WithDirectRoute(ctx), admitted.config, request.Queries)
	} else {
		reads, err = f.options.Coordinator.ReadBatch(ctx, admitted.config, request.Queries)
	}
	admitted.config = f.getNewestConfig(admitted) // The sender decides public reads from it.
	for index := range reads {                    // So it gets no key that a child may have served.
		reads[index].IsAnswered = reads[index].IsAnswered && admitted.config.DecidesKey(request.Queries[index].Key)
	}
	if call.Method == wire.MethodGetHotBatch {
		reply.RoundIntervalMicros = uint32(f.balancer.GetRoundInterval().Microseconds())
	}
	body := fillAnswers(reply.Answers, request.Queries, reads)
	f.balancer.RecordRead(admitted.config.PartitionID, len(body)/max(len(reads), 1))
	return f.completeReply(admitted, wire.Reply{Message: reply, Body: body}, err)
}

// fillAnswers sets the answer of each read, and returns the response body.
func fillAnswers(answers []wire.BatchAnswer, queries []wire.BatchQuery, reads []coordinator.BatchRead) []byte {
	var bodies [][]byte
	byteCount := 0
	for index := range reads {
		read := &reads[index]
		switch answer := &answers[index]; {
		case !read.IsAnswered:
		case !read.Entry.IsLive():
			answer.Outcome = wire.BatchNotFound
		case read.Entry.Version == queries[index].CachedVersion:
			answer.Outcome = wire.BatchUnchanged
		case byteCount < wire.MaxBatchBytes:
			answer.Outcome, answer.Entry, bodies = wire.BatchChanged, &read.Entry, append(bodies, read.Body)
			byteCount += read.Entry.Msgsize() + len(read.Body)
		}
	}
	if len(bodies) == 1 {
		return bodies[0]
	}
	return bytes.Join(bodies, nil)
}

func (f *Frontend) readBatchFromCache(ctx context.Context, config *routing.Config, queries []wire.BatchQuery) ([]coordinator.BatchRead, error) {
	results, err := f.cache.GetMany(ctx, config, queries)
	reads := make([]coordinator.BatchRead, len(results))
	for index, result := range results {
		if reads[index].IsAnswered = result.IsNotFound; result.Object != nil {
			reads[index] = coordinator.BatchRead{IsAnswered: true, Entry: result.Object.Entry, Body: result.Object.Body}
		}
	}
	return reads, err
}
