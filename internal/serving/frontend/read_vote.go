package frontend

import (
	"context"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// In a parallel read, the sender asks one source for the body and another for the version, and compares their votes. A source
// that has no vote for the body confirms the read with a peer, as it does for any other. See journal/designs/parallel-reads.md.

// The confirmations of frequent reads share packets, and votes do not. So a node offers votes only while it is idle, or serves
// fewer than maxOfferingRate reads a second. maxOfferingLoad is three quarters of its CPU time, and maxIdleLoad just over half.
const (
	maxOfferingRate = 450
	maxOfferingLoad = 64
	maxIdleLoad     = 4
	// offerSampleWeight is that of one sample in the means. Single samples vary so much that a busy node would offer votes in bursts.
	offerSampleWeight = 1.0 / 8
)

// offerGauge follows the mean load and read rate of a node. Only isBusy is safe for concurrent use.
type offerGauge struct {
	meanLoad, meanRate float64
	isBusy             atomic.Bool
}

func (g *offerGauge) addSample(load uint8, readRate uint32) {
	g.meanLoad += offerSampleWeight * (float64(load) - g.meanLoad)
	g.meanRate += offerSampleWeight * (float64(readRate) - g.meanRate)
	g.isBusy.Store(g.meanLoad >= maxIdleLoad && g.meanRate >= maxOfferingRate)
}

// offersVotes returns Status.OffersVotes.
func (f *Frontend) offersVotes() bool {
	if !f.hasVoteVersion.Load() {
		if f.options.Directory.GetClusterVersion() < version.Cluster5 {
			return false
		}
		f.hasVoteVersion.Store(true)
	}
	return !f.offers.isBusy.Load() && f.balancer.GetLoad() < maxOfferingLoad
}

// tryAdmitVote is tryAdmitGet for a request that this node may answer with a vote. That needs a connection with a proof of
// continuity (R18), and exactly the named config version (R3).
func (f *Frontend) tryAdmitVote(call *rpc.Call, request *wire.GetRequest) (*replica.Replica, admittedRequest) {
	local, admitted := f.tryAdmitGet(call.Principal, request)
	if local == nil || !call.Proof.IsComplete() || admitted.config.Version != request.ConfigVersion {
		return nil, admittedRequest{}
	}
	return local, admitted
}

// votedRead is an unconfirmed read of this node's own copy.
type votedRead struct {
	wire.GetReply
	body     []byte
	buffer   rpc.BodyBuffer
	vote     *wire.ReadVote
	admitted admittedRequest
}

// readWithVote returns nil if the read must be confirmed by a peer.
func (f *Frontend) readWithVote(call *rpc.Call, request *wire.GetRequest, mayBlock bool) *votedRead {
	if !request.AcceptsVote {
		return nil
	}
	local, admitted := f.tryAdmitVote(call, request)
	if local == nil {
		return nil
	}
	read := &votedRead{admitted: admitted}
	read.Entry, read.body, read.vote = f.options.Coordinator.ReadWithVote(read.buffer.Allocate, local, admitted.config, request, mayBlock)
	if read.vote == nil {
		read.buffer.Release()
		return nil
	}
	local.CountRequest(false)
	return read
}

// completeVotedGet returns the result of a GetRequest.
func (f *Frontend) completeVotedGet(read *votedRead) (wire.Reply, error) {
	config := read.admitted.config
	f.options.Meter.RecordRead(config, read.Entry.Key, len(read.body))
	reply, err := f.completeGetReply(read.admitted, &read.GetReply, read.body, checkLiveness(config, &read.Entry))
	if reply.Buffer, reply.Status.Vote = read.buffer, read.vote; err != nil {
		failure := *wire.GetStatus(err)
		failure.Vote, err = read.vote, &failure
	}
	return reply, err
}

// readBatchWithVote is readWithVote for a batch of one key, and returns the reply.
func (f *Frontend) readBatchWithVote(call *rpc.Call, request *wire.GetBatchRequest, mayBlock bool) (_ wire.Reply, isRead bool) {
	if len(request.Queries) != 1 {
		return wire.Reply{}, false
	}
	read := f.readWithVote(call, &wire.GetRequest{Target: request.Target, Key: request.Queries[0].Key, AcceptsVote: request.AcceptsVote}, mayBlock)
	if read == nil {
		return wire.Reply{}, false
	}
	reply := f.completeSingleBatch(read.admitted, request.Queries, coordinator.BatchRead{IsAnswered: true, Entry: read.Entry, Body: read.body})
	reply.Buffer, reply.Status.Vote = read.buffer, read.vote
	return reply, true
}

// answerVoteRequest refuses nothing: without a vote, the sender falls back to an ordinary read, which meets the cause.
func (f *Frontend) answerVoteRequest(call *rpc.Call, request *wire.ReadVoteRequest, mayBlock bool) (reply wire.Reply, isKnown bool) {
	local, admitted := f.tryAdmitVote(call, &wire.GetRequest{Target: request.Target, Key: request.Key})
	if reply.Status.OffersVotes = call.Proof.IsComplete() && f.offersVotes(); local == nil {
		return reply, true
	}
	reply.Status.Vote, isKnown = f.options.Coordinator.GetReadVote(admitted.config, request.Key, mayBlock)
	return reply, isKnown
}

func (f *Frontend) serveReadVote(_ context.Context, call *rpc.Call, request *wire.ReadVoteRequest) (wire.Reply, error) {
	reply, _ := f.answerVoteRequest(call, request, true)
	return reply, nil
}

func (f *Frontend) tryServeReadVote(call *rpc.Call, _ func(*rpc.Call)) (isTaken bool) {
	var request wire.ReadVoteRequest
	if _, err := request.UnmarshalMsg(call.Header); err != nil {
		return false
	}
	reply, isKnown := f.answerVoteRequest(call, &request, false)
	if isKnown {
		call.Respond(wire.EncodeResponse(&reply, nil))
	}
	return isKnown
}
