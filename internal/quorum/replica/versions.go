package replica

import (
	"cmp"
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// AnswerQuery returns this node's version of one key.
func (r *Registry) AnswerQuery(query *wire.VersionQuery) wire.VersionAnswer {
	answer, _ := r.answerQuery(query, true)
	return answer
}

// TryAnswerQuery is AnswerQuery for a key whose row is in memory. Only an entry with chunks may cost a lookup in the index.
func (r *Registry) TryAnswerQuery(query *wire.VersionQuery) (answer wire.VersionAnswer, isKnown bool) {
	return r.answerQuery(query, false)
}

func (r *Registry) answerQuery(query *wire.VersionQuery, mayBlock bool) (answer wire.VersionAnswer, isKnown bool) {
	replica := r.getFencedReplica(query.Fence)
	if replica == nil {
		return wire.VersionAnswer{Code: wire.CodeUnknownBucket}, true
	}
	if query.IsForToken && !mayBlock && r.store.HasPrecedingUploads(replica.GetSourceID()) {
		return answer, false
	}
	var stored storage.Stored
	err := replica.readFenced(query.ConfigVersion, func(sourceID routing.SourceID) (err error) {
		config := replica.GetConfig()
		if err := checkKey(config, query.Key); err != nil {
			return err
		}
		if query.Prepare != nil {
			if err := cmp.Or(checkBallot(*query.Prepare, query.Fence), replica.checkTableSpace(sourceID, tokenFill)); err != nil {
				return err
			}
			answer.IsPromised = !r.needsReservations() &&
				r.Promises.Promise(consensus.FindSlot(config.GetBucketID(), query.Key), *query.Prepare) == consensus.PromiseGranted
		}
		answer.Accepted = r.findAccepted(sourceID, query.Key)
		if query.IsForToken && r.store.IsEntryAbsent(sourceID, query.Key) {
			isKnown = true
		} else if mayBlock {
			stored, err = r.store.GetEntry(sourceID, query.Key)
		} else {
			stored, isKnown, err = r.store.TryGetEntry(sourceID, query.Key)
		}
		if err == nil && query.IsForToken && (mayBlock || isKnown) {
			answer.Preceding, err = r.findPrecedingWrites(sourceID, query, &stored.Entry)
		}
		return err
	})
	if err == nil && replica.IsFenced(query.ConfigVersion) {
		return wire.VersionAnswer{Code: wire.CodeUnavailable}, true
	}
	switch {
	case err != nil:
		status := wire.GetStatus(err)
		return wire.VersionAnswer{Code: status.Code, Config: status.Config}, true
	case !mayBlock && !isKnown:
		return wire.VersionAnswer{}, false
	}
	answer.Version, answer.IsDamaged, answer.ModifiedAt, answer.LacksSpace = stored.Version, stored.IsDamaged, stored.ModifiedAt, r.lacksSpace(query, &stored)
	return answer, true
}

func (r *Registry) createVersionsReply(answers []wire.VersionAnswer) wire.VersionsReply {
	return wire.VersionsReply{NodeID: r.nodeID, Incarnation: r.identity.Incarnation, IsNearlyFull: r.store.IsNearlyFull(), Answers: answers}
}

func (r *Registry) serveVersions(_ context.Context, _ *rpc.Call, request *wire.VersionsRequest) (wire.Reply, error) {
	reply := r.createVersionsReply(make([]wire.VersionAnswer, len(request.Queries)))
	for index := range request.Queries {
		reply.Answers[index] = r.AnswerQuery(&request.Queries[index])
	}
	reply.HighestRound = r.Promises.GetHighestRound()
	return wire.Reply{Message: &reply}, nil
}

// tryServeVersions is serveVersions for a batch whose rows are in memory, as a wire.NonBlockingHandler.
func (r *Registry) tryServeVersions(call *rpc.Call, _ func(*rpc.Call)) (isTaken bool) {
	messages := wire.AcquireVersionMessages()
	defer messages.Release()
	request, reply := &messages.Request, &messages.Reply
	if _, err := request.UnmarshalMsg(call.Header); err != nil {
		return false
	}
	*reply = r.createVersionsReply(reply.Answers)
	for index := range request.Queries {
		answer, isKnown := r.TryAnswerQuery(&request.Queries[index])
		if !isKnown {
			return false
		}
		reply.Answers = append(reply.Answers, answer)
	}
	reply.HighestRound = r.Promises.GetHighestRound()
	call.ReleasePayload()
	call.Respond(wire.EncodeResponse(&wire.Reply{Message: reply}, nil))
	return true
}
