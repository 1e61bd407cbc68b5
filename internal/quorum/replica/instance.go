package replica

import (
	"cmp"
	"context"
	"fmt"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The acceptor of the R7 instance (key, base) has two parts. Its promise is in the node's consensus.PromiseTable. Its
// accepted value is a hidden entry whose version is the ballot, so the feed carries it, an import keeps the higher
// ballot, and it pins its chunks like any other entry. The store holds such entries in memory; see storage.Accepted.

// isInstanceOpen reports whether the source holds no version of key above base.
func isInstanceOpen(transaction *storage.Transaction, sourceID routing.SourceID, key string, base object.Version) (bool, error) {
	held, err := transaction.GetEntry(sourceID, key)
	return err == nil && !base.IsBelow(held.Version), err
}

// checkBallot returns an error unless ballot belongs to the config version of its request, which fences the promises
// that a restart has erased (W2).
func checkBallot(ballot paxos.Ballot, fence wire.Fence) error {
	if ballot.ConfigVersion != fence.ConfigVersion {
		return wire.NewError(wire.CodeInvalid, "the ballot has config version %d, but its request has %d", ballot.ConfigVersion, fence.ConfigVersion)
	}
	return nil
}

// VoteOnInstance runs one phase of R7. It returns the inline body of the reply's value, or *storage.MissingChunksError
// if it cannot accept the value yet.
func (r *Replica) VoteOnInstance(request *wire.InstancePaxosRequest, body []byte) (*wire.InstancePaxosReply, []byte, error) {
	reply := new(wire.InstancePaxosReply)
	if request.ShouldReleaseSpace {
		r.cancelReservation(request)
		return reply, nil, nil
	}
	if err := checkBallot(request.Ballot, request.Fence); err != nil {
		return nil, nil, err
	}
	if request.IsClosed {
		return r.voteOnClosedInstance(request), nil, nil
	}
	vote := instanceVote{replica: r, request: request, body: body}
	if request.Value != nil {
		r.archiveReplacedHead(request.Value) // A notice that has overtaken this request commits the value at once.
		err := r.cacheEntries(request.Value) // A source that the token's round has not asked needs them for the commit too.
		if err == nil {
			err = r.updateFenced(request.ConfigVersion, len(body), vote.runPhase)
		}
		return &vote.reply, nil, err
	}
	// A promise writes nothing, and mostly need not wait for the fsyncs of other keys.
	err := r.registry.store.UpdateLazily(vote.runFencedPhase)
	if err != nil || !vote.isFinal {
		err = cmp.Or(r.updateFenced(request.ConfigVersion, 0, func(*storage.Transaction, routing.SourceID) error { return nil }), err)
	}
	if reply = &vote.reply; err != nil || reply.IsSuperseded || reply.Acceptor.Promised != request.Ballot {
		return reply, nil, err
	}
	body, err = r.readAcceptedValue(request, reply)
	return reply, body, err
}

// instanceVote is one phase on an open instance.
type instanceVote struct {
	replica *Replica
	request *wire.InstancePaxosRequest
	body    []byte
	reply   wire.InstancePaxosReply
	isFinal bool // The reply need not wait until earlier updates are visible.
}

func (v *instanceVote) runFencedPhase(transaction *storage.Transaction) error {
	if err := v.replica.checkFence(v.replica.pending, v.request.ConfigVersion); err != nil {
		return err
	}
	return v.runPhase(transaction, v.replica.pending.SourceID)
}

// runPhase decides on the request, stores its value if it has one, and fills the reply.
func (v *instanceVote) runPhase(transaction *storage.Transaction, sourceID routing.SourceID) error {
	r, request, reply := v.replica, v.request, &v.reply
	config, promises, version := r.pending.Config, r.registry.Promises, request.Base.GetSuccessor()
	if err := checkKey(config, request.Key); err != nil {
		return err
	}
	held, err := transaction.GetEntry(sourceID, request.Key)
	if err != nil {
		return err
	}
	previous := storage.FindAccepted(transaction.GetAccepted(sourceID, request.Key), request.Base)
	// A late prepare message of a decided instance would only preempt the next write of the key.
	reply.IsSuperseded = request.Base.IsBelow(held.Version)
	if (reply.IsSuperseded || request.Value == nil) && consensus.CommitsLazily(config, request.Key, version) {
		reply.WinnerID = r.registry.winners.findWinner(r.partitionID, request.Key, version)
	}
	if v.isFinal = reply.WinnerID != 0; v.isFinal || reply.IsSuperseded {
		reply.IsSuperseded = true
		return nil
	}
	if err := r.checkVoteSpace(transaction, sourceID, request, held.IsLive(), previous != nil, len(v.body)); err != nil {
		return err
	}
	slot, accepted := consensus.FindSlot(config.GetBucketID(), request.Key), getAcceptedBallot(previous)
	if request.Value == nil {
		if result := promises.Promise(slot, request.Ballot); result != consensus.PromiseRefused && !request.Ballot.IsBelow(accepted) {
			reply.Acceptor.Promised, v.isFinal = request.Ballot, result == consensus.PromiseGranted
			return nil
		}
	} else if err := r.checkTableSpace(sourceID, acceptFill); err != nil && previous == nil {
		return err
	} else if promises.BeginAccept(slot, request.Ballot, accepted) {
		endAccept := func() { promises.EndAccept(slot) }
		transaction.OnRollback(endAccept)
		transaction.OnCommit(endAccept)
		reply.Acceptor = paxos.Acceptor{Promised: request.Ballot, Accepted: request.Ballot}
		return r.acceptValue(transaction, sourceID, request, v.body)
	}
	reply.Acceptor.Promised, v.isFinal = promises.GetPromise(slot, config.Version), true
	reply.Acceptor.Vote(accepted, false)
	return nil
}

// acceptValue stores the value of request, whose ballot the acceptor has granted.
func (r *Replica) acceptValue(transaction *storage.Transaction, sourceID routing.SourceID, request *wire.InstancePaxosRequest, body []byte) error {
	hidden := *request.Value
	hidden.Key = object.FormatInstanceKey(request.Key, request.Base)
	hidden.Version = consensus.EncodeBallot(request.Ballot)
	if _, err := transaction.PutEntry(sourceID, &hidden, body); err != nil {
		return err
	}
	value := storage.FindAccepted(transaction.GetAccepted(sourceID, request.Key), request.Base)
	value.IsVote.Store(true)
	transaction.OnCommit(r.markChanged)
	if r.registry.earlyNotices.hasWriter(hidden.WriterID) && r.registry.winners.findWinner(r.partitionID, request.Key, request.Base.GetSuccessor()) == hidden.WriterID {
		r.commitValue(transaction, value, body)
	}
	return nil
}

// readAcceptedValue completes a promise. A value that it finds is either the one accepted before, or one with a higher
// ballot, which Paxos permits the proposer to adopt.
func (r *Replica) readAcceptedValue(request *wire.InstancePaxosRequest, reply *wire.InstancePaxosReply) ([]byte, error) {
	accepted, body, err := r.ReadEntry(request.ConfigVersion, object.FormatInstanceKey(request.Key, request.Base), object.Range{})
	switch {
	case err != nil:
		return nil, err
	case accepted.IsDamaged:
		return nil, ErrHeldDamaged
	case accepted.Version.IsZero():
		// The instance may have been dropped since the promise.
		held, err := r.GetEntry(request.ConfigVersion, request.Key)
		reply.IsSuperseded = request.Base.IsBelow(held.Version)
		return nil, err
	}
	reply.Acceptor.Accepted = consensus.DecodeBallot(accepted.Version)
	value := storage.FindAccepted(r.registry.store.GetAccepted(r.GetSourceID(), request.Key), request.Base)
	reply.Value, reply.IsVote = &accepted.Entry, value != nil && getAcceptedBallot(value) == reply.Acceptor.Accepted && value.IsVote.Load()
	reply.Value.Key, reply.Value.Version = request.Key, request.Base.GetSuccessor()
	return body, nil
}

// getAcceptedBallot returns the zero ballot if value is nil.
func getAcceptedBallot(value *storage.Accepted) paxos.Ballot {
	if value == nil {
		return paxos.Ballot{}
	}
	return consensus.DecodeBallot(value.GetHiddenEntry().Version)
}

func (r *Registry) createInstanceHandler(fetchChunks ChunkFetcher) func(context.Context, FencedCall, *wire.InstancePaxosRequest) (FencedReply, []byte, error) {
	return func(ctx context.Context, call FencedCall, request *wire.InstancePaxosRequest) (reply FencedReply, body []byte, err error) {
		if request.Value != nil {
			if err := request.Value.ValidateContent(call.Body); err != nil {
				return nil, nil, wire.WrapInvalid(err)
			}
		}
		err = fetchChunks(ctx, call.Replica, call.Config, getAcceptClass(request), func() (err error) {
			reply, body, err = call.Replica.VoteOnInstance(request, call.Body)
			return err
		})
		return reply, body, err
	}
}

// tryServeAccept is the accept phase of a small inline value whose key needs no lookup in the index, as a
// wire.NonBlockingHandler. The group commit responds, except to a refusal.
func (r *Registry) tryServeAccept(call *rpc.Call, _ func(*rpc.Call)) (isTaken bool) {
	var request wire.InstancePaxosRequest
	if _, err := request.UnmarshalMsg(call.Header); err != nil || request.Value == nil || request.IsClosed || request.ShouldReleaseSpace {
		return false
	}
	// The store verifies the checksum of every body that it writes.
	if len(call.Body) >= bulkUpdateBytes || !request.Value.IsInline() || request.Value.ValidateSizes(call.Body) != nil {
		return false
	}
	replica, config, err := r.passFence(request.Fence)
	if err != nil || checkBallot(request.Ballot, request.Fence) != nil || !r.store.IsEntryInMemory(replica.GetSourceID(), request.Key) ||
		request.Value != nil && replica.mayLackKeptRow(request.Value) {
		return false
	}
	vote := &instanceVote{replica: replica, request: &request, body: call.Body}
	respond := func(err error) {
		call.ReleasePayload()
		vote.reply.Vote = replica.GetVote(config)
		call.Respond(wire.EncodeResponse(&wire.Reply{Message: &vote.reply}, err))
	}
	isTaken = r.store.TryUpdateAsync(vote.runFencedPhase, func(err error) {
		if !vote.isFinal {
			respond(err)
		}
	})
	if vote.isFinal {
		respond(nil)
	}
	return isTaken
}

// deletePromiseRecords removes the durable promises of disk formats 1 to 3, which the next config version supersedes.
func (r *Registry) deletePromiseRecords() error {
	var keys []string
	err := r.store.ScanRecords(legacyPromisePrefix, func(key string, _ []byte) error {
		keys = append(keys, key)
		return nil
	})
	if err == nil && len(keys) > 0 {
		err = r.store.Update(func(transaction *storage.Transaction) error {
			for _, key := range keys {
				transaction.DeleteRecord(key)
			}
			return nil
		})
	}
	if err != nil && wire.GetCode(err) != wire.CodeDiskFull { // The node must start, so that it can free space.
		return fmt.Errorf("delete records with prefix %s: %w", legacyPromisePrefix, err)
	}
	return nil
}
