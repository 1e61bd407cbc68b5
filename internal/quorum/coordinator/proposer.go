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
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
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

// proposer is one attempt to make own the successor of its base (R7).
type proposer struct {
	coordinator *Coordinator
	own         replica.Item
	isRepeated  bool   // Another attempt may have offered own.
	isOffered   bool   // own has been sent in an accept phase, so it may be chosen.
	winnerID    uint64 // Not 0 once a source has reported the winner of the closed instance.
	// ignoresSuperseded lets a quorum decide without a source that refuses, because that holds a higher version damaged.
	ignoresSuperseded bool

	proposal *proposal     // Not nil between beginProposal and endProposal.
	prepared *paxos.Ballot // Nil, or a ballot that may carry own without a prepare phase (W3).
	// collectOffer is not nil if StartWrite has sent the accept message of prepared.
	collectOffer peer.Collector[wire.InstancePaxosReply]
}

// writeConditionally resolves only the instance that the token pins. It returns CodeConflict if another value won.
func (c *Coordinator) writeConditionally(ctx context.Context, config *routing.Config, own replica.Item, isRepeated bool) error {
	return (&proposer{coordinator: c, own: own, isRepeated: isRepeated}).runWrite(ctx, config)
}

func (p *proposer) runWrite(ctx context.Context, config *routing.Config) error {
	own := p.own
	var winnerID uint64
	err := runOperation(config, config.Interval.ComputeRoutingKey(own.Entry.Key), func(config *routing.Config) (err error) {
		if err = checkWriteRole(config, own.Entry.Key); err == nil {
			winnerID, err = p.resolveOnce(ctx, config)
		}
		return err
	})
	switch {
	case err != nil && p.isOffered:
		return wire.NewError(wire.CodeOutcomeUnknown, "%v", err)
	case err == nil && winnerID != own.Entry.WriterID:
		conflict := wire.NewError(wire.CodeConflict, "another conditional write of key %q won", own.Entry.Key)
		conflict.WinnerID = winnerID
		return conflict
	}
	return err
}

// resolveInstance has the successor chosen and take effect, and returns its writer's ID.
func (p *proposer) resolveInstance(ctx context.Context, config *routing.Config) (uint64, error) {
	successorVersion := p.own.Entry.Version
	if successorVersion.GetEpoch() < config.Epoch { // A forced recovery may have lost the instance's acceptors.
		return 0, wire.NewError(wire.CodeSuperseded, "the token of key %q predates epoch %d", p.own.Entry.Key, config.Epoch)
	}
	for attempt := 0; ; attempt++ {
		start := time.Now()
		var err error
		chosen := &p.own
		if attempt == 0 && p.prepared != nil {
			err = p.offerValue(ctx, config, *p.prepared, chosen, false)
		} else {
			chosen, err = p.runRound(ctx, config, chosen, false)
		}
		if err == nil && consensus.CommitsLazily(config, chosen.Entry.Key, successorVersion) {
			return chosen.Entry.WriterID, nil
		} else if err == nil {
			return chosen.Entry.WriterID, p.coordinator.writeBack(ctx, config, *chosen, 0)
		}
		// An earlier call may have had the value chosen by a source that has lost it since, so a repeated put reads it.
		if p.winnerID != 0 && !p.isRepeated && consensus.CommitsLazily(config, p.own.Entry.Key, successorVersion) {
			return p.winnerID, nil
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
			if winnerID, isSuperseded, err := p.queryWinner(ctx, config); err != nil || winnerID != 0 {
				return winnerID, err
			} else if !isSuperseded {
				continue
			}
		}
		current, _, err := p.coordinator.readKey(ctx, config, &wire.GetRequest{Key: p.own.Entry.Key, IsHeadOnly: true})
		switch {
		case err != nil:
			return 0, err
		case current.Version == successorVersion:
			return current.WriterID, nil
		case successorVersion.IsBelow(current.Version) && (p.isOffered || p.isRepeated):
			return p.resolveClosedInstance(ctx, config)
		case successorVersion.IsBelow(current.Version):
			return 0, p.createSupersededError()
		case ctx.Err() != nil:
			return 0, errSuperseded
		}
	}
}

// queryWinner returns the writer of the instance's value if a quorum's answers show that it is chosen, and otherwise 0.
// isSuperseded reports that they show a higher version, or an entry of the same one.
func (p *proposer) queryWinner(ctx context.Context, config *routing.Config) (winnerID uint64, isSuperseded bool, err error) {
	own := p.own.Entry
	versions, err := p.coordinator.queryVersions(ctx, config, own.Key, wire.WriteNothing)
	if err != nil {
		return 0, false, err
	}
	pending := versions.FindPending(config, own.Key)
	if pending == nil || !pending.IsDurable(config) {
		return 0, !versions.Highest.IsBelow(own.Version), nil
	} else if pending.Version == own.Version {
		p.queueCommit(config, pending.Ballot, pending.WriterID) // Its proposer may have failed.
		return pending.WriterID, false, nil
	}
	// A proposer that needs the winner finds it in the instance, which stays open until a commit.
	return 0, !versions.Highest.IsBelow(own.Version) || own.Version.IsBelow(pending.Version) && !p.isOffered && !p.isRepeated, nil
}

// resolveClosedInstance returns the ID of the winner of an instance whose successor has been overwritten at a quorum, or
// 0 if no write has won it. It returns CodeSuperseded if too few sources remember the instance.
func (p *proposer) resolveClosedInstance(ctx context.Context, config *routing.Config) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, closedInstanceTimeout)
	defer cancel()
	for attempt, refusalCount := 0, 0; ; attempt++ {
		start := time.Now()
		chosen, err := p.runRound(ctx, config, &replica.Item{Entry: new(object.Entry)}, true)
		if p.winnerID != 0 {
			return p.winnerID, nil
		} else if err == nil {
			return chosen.Entry.WriterID, nil
		}
		if errors.Is(err, errSuperseded) {
			refusalCount++
		}
		mayRetry := errors.Is(err, peer.ErrPreempted) || errors.Is(err, errSuperseded) && refusalCount < maxClosedRefusalCount
		if !mayRetry || clock.Sleep(ctx, paxos.ComputeBackoff(attempt, time.Since(start), maxRoundBackoff)) != nil {
			return 0, p.createSupersededError()
		}
	}
}

func (p *proposer) createSupersededError() error {
	return wire.NewError(wire.CodeSuperseded, "key %q has been written again since the token", p.own.Entry.Key)
}

// runRound runs both phases with a new ballot, and returns the chosen value, which is proposed unless another was accepted.
func (p *proposer) runRound(ctx context.Context, config *routing.Config, proposed *replica.Item, isClosed bool) (*replica.Item, error) {
	ballot := p.coordinator.Replicas.Promises.DrawBallot(config.Version)
	accepted, err := p.runPhase(ctx, config, ballot, nil, isClosed)
	if err != nil {
		return nil, err
	}
	value := proposed
	if accepted != nil {
		value = &accepted.Item
	}
	// A hedge usually finds a chosen value. Another accept phase would cost an fsync, and delay the key's next write.
	if accepted != nil && accepted.isChosen && consensus.CommitsLazily(config, value.Entry.Key, value.Entry.Version) {
		p.queueCommit(config, accepted.ballot, value.Entry.WriterID)
		return value, nil
	}
	return value, p.offerValue(ctx, config, ballot, value, isClosed)
}

// offerValue runs the accept phase.
func (p *proposer) offerValue(ctx context.Context, config *routing.Config, ballot paxos.Ballot, value *replica.Item, isClosed bool) error {
	_, err := p.runPhase(ctx, config, ballot, value, isClosed)
	if err == nil && !isClosed {
		p.queueCommit(config, ballot, value.Entry.WriterID)
	}
	return err
}

// queueCommit announces the chosen value, unless that needs a write-back (W4).
func (p *proposer) queueCommit(config *routing.Config, ballot paxos.Ballot, writerID uint64) {
	if !consensus.CommitsLazily(config, p.own.Entry.Key, p.own.Entry.Version) {
		return
	}
	p.coordinator.Caller.QueueCommit(config, wire.CommitNotice{Fence: wire.NewFence(config), Key: p.own.Entry.Key, Version: p.own.Entry.Version,
		Ballot: ballot, WriterID: writerID})
	if !p.own.Entry.IsInline() { // If a voter fails before the notice, the next operation may wait for a copy of the chunks.
		p.coordinator.Caller.SendCommits()
	}
}

func (p *proposer) createPhaseRequest(config *routing.Config, ballot paxos.Ballot, value *replica.Item, isClosed bool, timeout time.Duration) (peer.Request, *wire.InstancePaxosRequest) {
	own := p.own.Entry
	message := &wire.InstancePaxosRequest{Fence: wire.NewFence(config), Key: own.Key, Base: consensus.ComputeBase(own.Version),
		Ballot: ballot, IsClosed: isClosed, IsDelete: wire.GetWriteKind(own) == wire.WriteTombstone}
	if !message.IsDelete { // The delete of a version may repeat a body, but replaces one and needs no reservation.
		message.BodySize = uint32(len(p.own.Body))
	}
	request := peer.Request{Config: config, Targets: config.GetPossibleVoters(), Method: wire.MethodInstancePaxos, Message: message, Timeout: timeout}
	if value != nil {
		message.Value, request.Body, request.IsBulk = value.Entry, value.Body, len(value.Body) >= bulkBodySize
		request.Deferrable = p.coordinator.Caller.SelectDeferrable(config)
	}
	return request, message
}

// runPhase sends ballot, with value in the accept phase and nil in the prepare phase. It fails unless a quorum grants ballot,
// and returns the value that the proposer must adopt, or nil.
func (p *proposer) runPhase(ctx context.Context, config *routing.Config, ballot paxos.Ballot, value *replica.Item, isClosed bool) (*acceptedItem, error) {
	request, message := p.createPhaseRequest(config, ballot, value, isClosed, getTimeout(ctx))
	isFirstOffer := value == &p.own && !p.isOffered
	p.isOffered = p.isOffered || value != nil && value.Entry.WriterID == p.own.Entry.WriterID
	collect := p.collectOffer
	if p.collectOffer = nil; collect == nil {
		collect = peer.Send[wire.InstancePaxosReply](p.coordinator.Caller, request)
	}
	isComplete := func(replies *peer.Replies[wire.InstancePaxosReply]) bool {
		votes := consensus.CountVotes(message, replies.Voters, replies.Messages)
		// After a refusal the proposer does not wait for a source that may be silent.
		return votes.WinnerID != 0 || config.HasQuorum(votes.Granted) || p.findRefusal(config, &votes, isClosed) != nil && config.HasQuorum(replies.Voters)
	}
	// Deletes and the records of multipart uploads, whose abort frees space, must get through on nearly full disks.
	mustComplete := value == nil && (message.BodySize == 0 || p.isOffered) || value != nil && wire.GetWriteKind(value.Entry) == wire.WriteTombstone || object.IsHiddenKey(message.Key)
	replies, needsReserve, err := collectWithoutReserve(ctx, collect, mustComplete, isComplete)
	// isUnstored holds while no source can have accepted value. Otherwise only its completion gives the write a known outcome.
	isUnstored := needsReserve && (isFirstOffer || value == nil) && selectFullSources(replies) == request.Targets
	if needsReserve && (!isUnstored || mustComplete) {
		message.MayUseReserve = true
		replies, err = peer.Gather(ctx, p.coordinator.Caller, request, isComplete)
	}
	full := selectFullSources(replies)
	if needsReserve && err != nil && value == nil && message.BodySize > 0 && !p.isOffered {
		p.coordinator.cancelReservations(ctx, request, *message)
	}
	lacksReservations := needsReserve && value == nil && message.BodySize > 0 && !config.HasQuorum(config.GetMembers()&^full)
	if isUnstored && full == request.Targets || lacksReservations {
		p.isOffered = p.isOffered && !isFirstOffer
		return nil, wire.NewError(wire.CodeDiskFull, "%v", err)
	}
	// No source can hold or accept a value, from any attempt, without all its chunks (R6).
	if missing := selectRefusingSources(replies, wire.CodeMissingChunk); value == &p.own && !config.HasQuorum(config.GetMembers()&^missing) {
		if err := p.coordinator.findExpiredChunk(ctx, config, value.Entry); err != nil {
			p.isOffered = false
			return nil, err
		}
	}
	votes := consensus.CountVotes(message, replies.Voters, replies.Messages)
	p.coordinator.Replicas.Promises.ObserveRound(votes.HighestRound)
	p.winnerID = cmp.Or(p.winnerID, votes.WinnerID)
	switch {
	case err == nil && !config.HasQuorum(votes.Granted):
		return nil, p.findRefusal(config, &votes, isClosed)
	case isClosed && votes.Superseded != 0 && wire.GetCode(err) == wire.CodeUnavailable:
		return nil, cmp.Or(p.findRefusal(config, &votes, isClosed), error(errSuperseded))
	case err != nil || votes.ValueIndex < 0:
		return nil, err
	}
	reply := replies.Messages[votes.ValueIndex]
	return &acceptedItem{replica.Item{Entry: reply.Value, Body: replies.Bodies[votes.ValueIndex]}, reply.Acceptor.Accepted, config.HasQuorum(votes.ValueVoters)}, nil
}

// findRefusal returns the error that ends a phase without a quorum of grants, or nil if it should wait for further replies.
func (p *proposer) findRefusal(config *routing.Config, votes *consensus.Votes, isClosed bool) error {
	// A source that has never opened the instance lacks it when closed, but the others may form a quorum.
	mayIgnore := (isClosed || p.ignoresSuperseded) && config.HasQuorum(config.GetMembers()&^votes.Superseded)
	switch {
	case votes.WinnerID != 0 || votes.Superseded != 0 && !mayIgnore:
		return errSuperseded
	case votes.Preempted != 0:
		return peer.ErrPreempted
	}
	return nil
}
