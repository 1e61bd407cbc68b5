package coordinator

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// errSuperseded ends a phase after which the proposer reads the key and may try again.
var errSuperseded = wire.NewError(wire.CodeUnavailable, "a source holds a version above the base")

const (
	maxRoundBackoff = 200 * time.Millisecond
	// maxClosedRefusalCount bounds the rounds on a closed instance that fail because a source lacks it. That source may
	// be about to close it.
	maxClosedRefusalCount = 4
	// closedInstanceTimeout bounds the wait for a silent source, which leaves a blind write time to find itself overwritten.
	closedInstanceTimeout = time.Second
)

// conditionalWrite is one attempt to make own the successor of its base (R7).
type conditionalWrite struct {
	coordinator *Coordinator
	own         replica.Item
	proposer    paxos.Proposer[replica.Item]
	isRepeated  bool   // Another attempt may have offered own.
	isOffered   bool   // own has been sent in an accept phase, so it may be chosen.
	winnerID    uint64 // Not 0 once a source has reported the winner of the closed instance.
}

// writeConditionally resolves only the instance that the token pins. It returns CodeConflict if another value won.
func (c *Coordinator) writeConditionally(ctx context.Context, config *routing.Config, own replica.Item, isRepeated bool) error {
	write := conditionalWrite{coordinator: c, own: own, isRepeated: isRepeated}
	var winnerID uint64
	err := runOperation(config, config.Interval.ComputeRoutingKey(own.Entry.Key), func(config *routing.Config) (err error) {
		winnerID, err = write.resolveInstance(ctx, config)
		return err
	})
	switch {
	case err != nil && write.isOffered:
		return wire.NewError(wire.CodeOutcomeUnknown, "%v", err)
	case err == nil && winnerID != own.Entry.WriterID:
		return wire.NewError(wire.CodeConflict, "another conditional write of key %q won", own.Entry.Key)
	}
	return err
}

// resolveInstance chooses the successor, writes it, and returns its writer's ID.
func (w *conditionalWrite) resolveInstance(ctx context.Context, config *routing.Config) (uint64, error) {
	successorVersion := w.own.Entry.Version
	if successorVersion.GetEpoch() < config.Epoch { // A forced recovery may have lost the instance's acceptors.
		return 0, wire.NewError(wire.CodeSuperseded, "the token of key %q predates epoch %d", w.own.Entry.Key, config.Epoch)
	}
	for attempt := 0; ; attempt++ {
		start := time.Now()
		chosen, err := w.runRound(ctx, config, &w.own, false)
		if err == nil {
			return chosen.Entry.WriterID, w.coordinator.writeBack(ctx, config, *chosen, 0)
		}
		isPreempted := errors.Is(err, peer.ErrPreempted)
		// Leave the other proposer about as long as a round takes. A source that holds a higher version damaged
		// refuses every round until it is repaired.
		if isPreempted || attempt > 0 && errors.Is(err, errSuperseded) {
			err = clock.Sleep(ctx, paxos.ComputeBackoff(attempt, time.Since(start), maxRoundBackoff))
			if err != nil {
				return 0, peer.ErrPreempted
			}
		} else if !errors.Is(err, errSuperseded) {
			return 0, err
		}
		// A read of the base itself would wait for its chunks, or fail if it is damaged.
		if isPreempted {
			if versions, err := w.coordinator.queryVersions(ctx, config, w.own.Entry.Key, wire.WriteNothing); err != nil {
				return 0, err
			} else if versions.Highest.IsBelow(successorVersion) {
				continue
			}
		}
		current, _, err := w.coordinator.readKey(ctx, config, &wire.GetRequest{Key: w.own.Entry.Key, IsHeadOnly: true})
		switch {
		case err != nil:
			return 0, err
		case current.Version == successorVersion:
			return current.WriterID, nil
		case successorVersion.IsBelow(current.Version) && (w.isOffered || w.isRepeated):
			return w.resolveClosedInstance(ctx, config)
		case successorVersion.IsBelow(current.Version):
			return 0, w.createSupersededError()
		case ctx.Err() != nil:
			return 0, errSuperseded
		}
	}
}

// resolveClosedInstance returns the ID of the winner of an instance whose successor has been overwritten at a quorum, or
// 0 if no write has won it. It returns CodeSuperseded if too few sources remember the instance.
func (w *conditionalWrite) resolveClosedInstance(ctx context.Context, config *routing.Config) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, closedInstanceTimeout)
	defer cancel()
	for attempt, refusalCount := 0, 0; ; attempt++ {
		start := time.Now()
		chosen, err := w.runRound(ctx, config, &replica.Item{Entry: new(object.Entry)}, true)
		if w.winnerID != 0 {
			return w.winnerID, nil
		} else if err == nil {
			return chosen.Entry.WriterID, nil
		}
		if errors.Is(err, errSuperseded) {
			refusalCount++
		}
		mayRetry := errors.Is(err, peer.ErrPreempted) || errors.Is(err, errSuperseded) && refusalCount < maxClosedRefusalCount
		if !mayRetry || clock.Sleep(ctx, paxos.ComputeBackoff(attempt, time.Since(start), maxRoundBackoff)) != nil {
			return 0, w.createSupersededError()
		}
	}
}

func (w *conditionalWrite) createSupersededError() error {
	return wire.NewError(wire.CodeSuperseded, "key %q has been written again since the token", w.own.Entry.Key)
}

func (w *conditionalWrite) runRound(ctx context.Context, config *routing.Config, proposed *replica.Item, isClosed bool) (*replica.Item, error) {
	return w.proposer.RunRound(config.Version, proposed, func(ballot paxos.Ballot, value *replica.Item) ([]paxos.Promise[replica.Item], error) {
		return w.runPhase(ctx, config, ballot, value, isClosed)
	})
}

func (w *conditionalWrite) runPhase(ctx context.Context, config *routing.Config, ballot paxos.Ballot, value *replica.Item, isClosed bool) ([]paxos.Promise[replica.Item], error) {
	message := &wire.InstancePaxosRequest{Fence: wire.NewFence(config), Key: w.own.Entry.Key, Base: w.own.Entry.Version, Ballot: ballot, IsClosed: isClosed,
		IsDelete: wire.GetWriteKind(w.own.Entry) == wire.WriteTombstone, BodySize: uint32(len(w.own.Body))}
	message.Base.CASCount--
	request := peer.Request{Config: config, Targets: config.GetPossibleVoters(), Method: wire.MethodInstancePaxos, Message: message, Timeout: getTimeout(ctx)}
	isFirstOffer := value == &w.own && !w.isOffered
	if value != nil {
		message.Value, request.Body, request.IsBulk = value.Entry, value.Body, len(value.Body) >= bulkBodySize
		w.isOffered = w.isOffered || value.Entry.WriterID == w.own.Entry.WriterID
	}
	isComplete := func(replies *peer.Replies[wire.InstancePaxosReply]) bool {
		votes := countVotes(config, message, replies)
		// After a refusal the proposer does not wait for a source that may be silent.
		return votes.winnerID != 0 || config.HasQuorum(votes.granted) || votes.refusal != nil && config.HasQuorum(replies.Voters)
	}
	// Deletes and the records of multipart uploads, whose abort frees space, must get through on nearly full disks.
	mustComplete := value == nil && (message.BodySize == 0 || w.isOffered) || value != nil && value.Entry.IsTombstone || object.IsHiddenKey(message.Key)
	replies, needsReserve, err := gatherWithoutReserve(ctx, w.coordinator.Caller, request, mustComplete, isComplete)
	// isUnstored holds while no source can have accepted value. Otherwise only its completion gives the write a known outcome.
	isUnstored := needsReserve && (isFirstOffer || value == nil) && selectFullSources(replies) == request.Targets
	if needsReserve && (!isUnstored || mustComplete) {
		message.MayUseReserve = true
		replies, err = peer.Gather(ctx, w.coordinator.Caller, request, isComplete)
	}
	full := selectFullSources(replies)
	if needsReserve && err != nil && value == nil && message.BodySize > 0 && !w.isOffered {
		w.coordinator.cancelReservations(ctx, request, *message)
	}
	lacksReservations := needsReserve && value == nil && message.BodySize > 0 && !config.HasQuorum(config.GetMembers()&^full)
	if isUnstored && full == request.Targets || lacksReservations {
		w.isOffered = w.isOffered && !isFirstOffer
		return nil, wire.NewError(wire.CodeDiskFull, "%v", err)
	}
	// No source can hold or accept a value, from any attempt, without all its chunks (R6).
	if missing := selectRefusingSources(replies, wire.CodeMissingChunk); value == &w.own && !config.HasQuorum(config.GetMembers()&^missing) {
		if err := w.coordinator.findExpiredChunk(ctx, config, value.Entry); err != nil {
			w.isOffered = false
			return nil, err
		}
	}
	var promises []paxos.Promise[replica.Item]
	for index := range replies.Voters.All() {
		reply := replies.Messages[index]
		promise := paxos.Promise[replica.Item]{Acceptor: reply.Acceptor}
		if reply.Value != nil {
			promise.Value = &replica.Item{Entry: reply.Value, Body: replies.Bodies[index]}
		}
		promises = append(promises, promise)
	}
	votes := countVotes(config, message, replies)
	w.winnerID = cmp.Or(w.winnerID, votes.winnerID)
	if err == nil && !config.HasQuorum(votes.granted) {
		err = votes.refusal
	} else if isClosed && votes.superseded != 0 && wire.GetCode(err) == wire.CodeUnavailable {
		err = cmp.Or(votes.refusal, error(errSuperseded))
	}
	return promises, err
}

// phaseVotes summarizes the replies to one message of a phase.
type phaseVotes struct {
	granted, superseded routing.Set
	winnerID            uint64
	refusal             error
}

// countVotes depends only on replies. A grant from an earlier message of the phase must not count toward the quorum,
// because the proposer would miss the value that it reported.
func countVotes(config *routing.Config, message *wire.InstancePaxosRequest, replies *peer.Replies[wire.InstancePaxosReply]) (votes phaseVotes) {
	for index := range replies.Voters.All() {
		switch reply := replies.Messages[index]; {
		case reply.WinnerID != 0:
			return phaseVotes{winnerID: reply.WinnerID, refusal: errSuperseded}
		case reply.IsSuperseded:
			votes.superseded |= routing.NewSet(index)
		case reply.Acceptor.Promised != message.Ballot:
			votes.refusal = peer.ErrPreempted
		default:
			votes.granted |= routing.NewSet(index)
		}
	}
	// A source that has never opened the instance lacks it when closed, but the others may form a quorum.
	if votes.superseded != 0 && (!message.IsClosed || !config.HasQuorum(config.GetMembers()&^votes.superseded)) {
		votes.refusal = errSuperseded
	}
	return votes
}
