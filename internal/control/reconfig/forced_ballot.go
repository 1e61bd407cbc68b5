package reconfig

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A forced config competes in the instance of R2 (R19). Every source that answers promises its ballot and records it as a
// proposal. Only the survivor accepts it, by installing it: any other source would give up a copy for one that may be gone.
// So whoever else finds a proposal must preempt it on its survivor, or have that node declared destroyed.

// forcedProposer runs the ballots of one forced config.
type forcedProposer struct {
	*Reconfigurer
	config, proposal *routing.Config
	responders       routing.Set
	destroyed        []routing.NodeID

	highestRound     uint64
	unfinishedValues []*routing.Config // Accepted successors of config that R2 has failed to choose.
}

// installOnSurvivor returns the config that the survivor has installed: the proposal, perhaps with a higher epoch.
func (p *forcedProposer) installOnSurvivor(ctx context.Context) (*routing.Config, error) {
	for round := 0; ; round++ {
		start := time.Now()
		err := p.runRound(ctx)
		if newer := peer.GetNewerConfig(p.config, err); newer != nil {
			return nil, replica.NewOvertakenError(p.config, newer)
		}
		if !errors.Is(err, peer.ErrPreempted) || round == maxRoundCount || clock.Sleep(ctx, paxos.ComputeBackoff(round, time.Since(start), time.Second)) != nil {
			return p.proposal, err
		}
	}
}

func (p *forcedProposer) runRound(ctx context.Context) error {
	if err := requester.CheckWaiting(ctx); err != nil {
		return err
	}
	p.highestRound++
	ballot := paxos.Ballot{ConfigVersion: p.config.Version, Round: p.highestRound, Nonce: rand.Uint64()}
	replies, err := p.gatherPromises(ctx, p.config, p.responders, ballot, p.proposal)
	p.highestRound = max(p.highestRound, findHighestRound(replies))
	if err == nil {
		err = p.finishAcceptedValue(ctx, replies)
	}
	if err == nil {
		err = p.supersedeOtherProposals(ctx, replies)
	}
	if err != nil {
		return err
	}
	survivor := p.proposal.FindSource(p.proposal.Move.From)
	_, err = p.Caller.OfferForcedConfig(ctx, routing.Destination{NodeID: survivor.NodeID, Address: survivor.Address}, ballot, p.proposal)
	if wire.GetCode(err) == wire.CodeConflict {
		return peer.ErrPreempted
	}
	return err
}

// finishAcceptedValue runs R2 once for a successor that a source has accepted. If that is chosen, it may give the other
// sources a quorum without the survivor.
func (p *forcedProposer) finishAcceptedValue(ctx context.Context, replies []*wire.ConfigPaxosReply) error {
	for _, reply := range replies {
		if reply.Value == nil || slices.ContainsFunc(p.unfinishedValues, reply.Value.IsEqual) {
			continue
		}
		if chosen, err := p.chooseSuccessor(ctx, p.config, reply.Value); err == nil {
			return replica.NewOvertakenError(p.config, chosen)
		}
		p.unfinishedValues = append(p.unfinishedValues, reply.Value)
		return peer.ErrPreempted
	}
	return nil
}

// supersedeOtherProposals handles the proposals that a survivor may have installed before it was destroyed. Their
// destinations may serve under them, and must answer. The own proposal gets a higher epoch, in case that survivor returns.
func (p *forcedProposer) supersedeOtherProposals(ctx context.Context, replies []*wire.ConfigPaxosReply) error {
	var highestEpoch uint64
	destinations := map[routing.NodeID]routing.Source{}
	for _, reply := range replies {
		for _, other := range reply.ForcedProposals {
			if other.IsEqual(p.proposal) {
				continue
			}
			highestEpoch = max(highestEpoch, other.Epoch)
			for _, source := range other.Sources {
				if p.config.FindSource(source.NodeID) == nil {
					destinations[source.NodeID] = source
				}
			}
		}
	}
	if highestEpoch >= p.proposal.Epoch {
		p.proposal = p.proposal.CopyWithEpoch(highestEpoch + 1)
		return peer.ErrPreempted
	}
	var silentNodeIDs []routing.NodeID
	for nodeID, source := range destinations {
		if newer, err := p.Caller.ExchangeConfig(ctx, nodeID, source.Address, p.config.PartitionID, p.config); newer != nil {
			return replica.NewOvertakenError(p.config, newer)
		} else if err != nil {
			silentNodeIDs = append(silentNodeIDs, nodeID)
		}
	}
	return checkDestroyed(silentNodeIDs, p.destroyed)
}

// preemptForcedProposals makes the survivor of each forced proposal in replies promise ballot, unless it is in granted.
// It returns their states, from which the proposer learns their rounds.
func (r *Reconfigurer) preemptForcedProposals(ctx context.Context, config *routing.Config, ballot paxos.Ballot, replies *peer.Replies[wire.ConfigPaxosReply],
	granted routing.Set,
) (promises []paxos.Promise[routing.Config], _ error) {
	var survivors routing.Set
	for index := range granted.All() {
		for _, proposal := range replies.Messages[index].ForcedProposals {
			survivors |= routing.NewSet(config.FindIndex(proposal.Move.From))
		}
	}
	survivorReplies, err := r.gatherPromises(ctx, config, survivors&^granted, ballot, nil)
	for _, reply := range survivorReplies {
		promises = append(promises, paxos.Promise[routing.Config]{Acceptor: reply.Acceptor, Value: reply.Value})
	}
	if wire.GetCode(err) == wire.CodeUnavailable && !errors.Is(err, peer.ErrPreempted) {
		err = wire.NewError(wire.CodeUnavailable, "the survivor of an interrupted forced recovery of bucket %s must answer; start it, or force a recovery again: %v", config.Name, err)
	}
	return promises, err
}

// gatherPromises returns the replies to a prepare message, and an error unless all of targets have granted ballot. forcedProposal may be nil.
func (r *Reconfigurer) gatherPromises(ctx context.Context, config *routing.Config, targets routing.Set, ballot paxos.Ballot, forcedProposal *routing.Config,
) (messages []*wire.ConfigPaxosReply, _ error) {
	if targets == 0 {
		return nil, nil
	}
	request := &wire.ConfigPaxosRequest{Fence: wire.NewFence(config), Ballot: ballot, ForcedProposal: forcedProposal}
	replies, err := peer.Gather(ctx, r.Caller, peer.Request{Config: config, Targets: targets, Method: wire.MethodConfigPaxos, Message: request},
		func(replies *peer.Replies[wire.ConfigPaxosReply]) bool { return replies.Responders == targets })
	for index := range replies.Responders.All() {
		if messages = append(messages, replies.Messages[index]); err == nil && replies.Messages[index].Acceptor.Promised != ballot {
			err = peer.ErrPreempted
		}
	}
	return messages, err
}

func findHighestRound(replies []*wire.ConfigPaxosReply) (round uint64) {
	for _, reply := range replies {
		round = max(round, reply.Acceptor.Promised.Round)
	}
	return round
}
