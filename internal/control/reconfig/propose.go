// Package reconfig advances buckets' configs: Paxos succession (R2, R12), moves (R9), discard (R10), recovery (R11),
// deletion (R13), splits (R14) and the state of a split bucket (R17). All progress is in the config and the feed cursors, so the work resumes after any crash.
package reconfig

import (
	"context"
	"crypto/md5"
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	maxRoundCount = 12
	// takeoverDelay is how long an acceptor leaves a proposal to its proposer.
	takeoverDelay = 5 * time.Second
)

// FetchConfig returns the newest config that a quorum of the bucket's sources knows. If no quorum answers, it
// returns the newest config that it has found.
func (r *Reconfigurer) FetchConfig(ctx context.Context, partitionID routing.PartitionID) (*routing.Config, error) {
	config := r.Directory.GetConfig(partitionID)
	if config == nil {
		var err error
		if config, err = r.Directory.Lookup(ctx, wire.LookupRequest{PartitionID: partitionID}); err != nil {
			return nil, err
		}
	}
	config, _ = r.Directory.ConfirmOpen(ctx, config) // The caller's next step reports an outage.
	return config, nil
}

// Propose applies plan to the bucket's newest config and has the result chosen. If another successor wins, it calls
// plan again with that one. plan returns nil to leave the config as it is. Propose returns the resulting config.
func (r *Reconfigurer) Propose(ctx context.Context, partitionID routing.PartitionID, plan func(current *routing.Config) (*routing.Config, error)) (*routing.Config, error) {
	config, err := r.FetchConfig(ctx, partitionID)
	for err == nil {
		if config.Status == routing.StatusDeleted {
			return config, wire.NewError(wire.CodeNoSuchBucket, "bucket %s was deleted", config.Name)
		}
		var successor *routing.Config
		successor, err = plan(config)
		if newer := peer.GetNewerConfig(config, err); newer != nil && newer.PartitionID == partitionID {
			config, err = newer, nil
			continue
		}
		if err != nil || successor == nil {
			return config, err
		}
		if err := requester.CheckWaiting(ctx); err != nil {
			return nil, err
		}
		var hasSentValue bool
		config, hasSentValue, err = r.runRounds(ctx, config, successor)
		isChosen := config.IsEqual(successor)
		if err == nil && hasSentValue && config.Version > successor.Version { // Another proposer may have finished successor.
			isChosen, err = r.isInHistory(ctx, config, successor)
		}
		if err == nil && isChosen {
			r.tryRecordConfig(ctx, config)
			return successor, nil
		}
	}
	return nil, err
}

// isInHistory reports whether proposal was chosen for its version, which is below that of current. It returns
// CodeOutcomeUnknown if it cannot tell. It lists the history, because a sealed bucket serves no reads.
func (r *Reconfigurer) isInHistory(ctx context.Context, current, proposal *routing.Config) (bool, error) {
	var page *wire.ListReply
	err := peer.RunOnNewest(current, func(config *routing.Config) (err error) {
		page, err = r.Coordinator.ListAtVersion(ctx, config,
			&wire.ListRequest{Prefix: replica.FormatHistoryKey(proposal.Version), Limit: 1, From: config.Interval.Start})
		return err
	})
	if err != nil || len(page.Items) == 0 {
		return false, wire.NewError(wire.CodeOutcomeUnknown, "bucket %s has reached version %d, and its history does not show the proposed version %d: %v",
			current.Name, current.Version, proposal.Version, err)
	}
	return page.Items[0].MD5 == md5.Sum(wire.Encode(proposal)), nil
}

// tryRecordConfig records config before a command returns, if the directory answers. Otherwise the sources record it later.
func (r *Reconfigurer) tryRecordConfig(ctx context.Context, config *routing.Config) {
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout/4)
	defer cancel()
	if err := r.Directory.RecordConfig(ctx, config); err != nil {
		r.Logger.Debug("config is not recorded yet", "config", config.String(), "error", err)
	}
}

// chooseSuccessor runs Paxos for the version after config (R2). It returns a chosen config above config, which may
// differ from proposal. A failure after an accept phase has begun is CodeOutcomeUnknown, because an acceptor may finish it.
func (r *Reconfigurer) chooseSuccessor(ctx context.Context, config, proposal *routing.Config) (*routing.Config, error) {
	chosen, _, err := r.runRounds(ctx, config, proposal)
	return chosen, err
}

// runRounds is chooseSuccessor, and also reports whether an accept phase has begun.
func (r *Reconfigurer) runRounds(ctx context.Context, config, proposal *routing.Config) (_ *routing.Config, hasSentValue bool, _ error) {
	if err := proposal.Validate(); err != nil {
		return nil, false, wire.WrapInvalid(err)
	}
	var proposer paxos.Proposer[routing.Config]
	for round := 0; ; round++ {
		start := time.Now()
		chosen, err := proposer.RunRound(config.Version, proposal, func(ballot paxos.Ballot, value *routing.Config) ([]paxos.Promise[routing.Config], error) {
			hasSentValue = hasSentValue || value != nil
			phaseStart := time.Now()
			promises, err := r.runPhase(ctx, config, ballot, value)
			if err == nil {
				r.pace.recordPhase(time.Since(phaseStart))
			}
			return promises, err
		})
		if err == nil {
			return chosen, true, r.announceChosen(ctx, config, chosen)
		}
		if newer := peer.GetNewerConfig(config, err); newer != nil {
			return newer, hasSentValue, nil
		}
		if !errors.Is(err, peer.ErrPreempted) || round == maxRoundCount ||
			clock.Sleep(ctx, paxos.ComputeBackoff(round, time.Since(start), max(time.Second, r.pace.scaleDuration(proposalStagger)))) != nil {
			if hasSentValue {
				err = wire.NewError(wire.CodeOutcomeUnknown, "version %d of bucket %s may still be chosen: %v", proposal.Version, config.Name, err)
			}
			return nil, hasSentValue, err
		}
	}
}

// WatchProposal makes local finish the proposal that it has accepted, if no successor is installed in time. The proposer
// may have had it chosen, and failed before it told anyone. It does not block.
func (r *Reconfigurer) WatchProposal(local *replica.Replica) {
	if installed, accepted := local.GetAcceptedSuccessor(); accepted != nil {
		r.takeovers.AddAfter(wire.NewFence(installed), clock.AddJitter(takeoverDelay))
	}
}

func (r *Reconfigurer) finishProposal(ctx context.Context, fence wire.Fence) time.Duration {
	installed, accepted := r.Replicas.GetReplica(fence.PartitionID).GetAcceptedSuccessor()
	if installed.Version != fence.ConfigVersion {
		return 0
	}
	if delay := r.computeRecoveryWait(); delay > 0 { // The proposal of the node's incarnation usually finishes it.
		return delay
	}
	if _, err := r.chooseSuccessor(ctx, installed, accepted); err != nil {
		return clock.AddJitter(takeoverDelay)
	}
	return 0
}

// announceChosen installs chosen on this node and on the sources of both configs.
func (r *Reconfigurer) announceChosen(ctx context.Context, previous, chosen *routing.Config) error {
	r.Logger.Debug("config chosen", "config", chosen.String())
	recipients := chosen.Sources[:len(chosen.Sources):len(chosen.Sources)]
	for _, source := range previous.Sources {
		if chosen.FindIndex(source.NodeID) < 0 {
			recipients = append(recipients, source)
		}
	}
	for _, source := range listChildSources(previous, chosen) {
		r.Caller.PushConfig(&source, chosen, func(error) {}) // A child source that misses it learns of it from the directory.
	}
	r.Caller.BroadcastConfig(ctx, chosen, recipients)
	err := r.Caller.Install(chosen)
	if own := chosen.FindSource(r.Caller.NodeID); own != nil && own.IsRecovering {
		r.publications.AddAfter(chosen.PartitionID, publicationDelay) // The next version usually follows at once.
	} else {
		r.publications.Add(chosen.PartitionID)
	}
	return err
}

// runPhase runs one Paxos phase among the old set: with a majority of acceptors (R2), or else with a recovery quorum,
// which the directory must then confirm (R12).
func (r *Reconfigurer) runPhase(ctx context.Context, config *routing.Config, ballot paxos.Ballot, value *routing.Config) ([]paxos.Promise[routing.Config], error) {
	oldSet := config.GetOldSet()
	var granted routing.Set
	var hasMajority, hasRecoveryQuorum bool
	replies, err := peer.Gather(ctx, r.Caller, peer.Request{Config: config, Targets: oldSet, Method: wire.MethodConfigPaxos,
		Message: &wire.ConfigPaxosRequest{Fence: wire.NewFence(config), Ballot: ballot, Value: value},
	}, func(replies *peer.Replies[wire.ConfigPaxosReply]) bool {
		for index := range replies.Responders.All() {
			if replies.Messages[index].Acceptor.Promised == ballot {
				granted |= routing.NewSet(index)
			}
		}
		eligible := granted
		if config.PartitionID == routing.SystemBucketID { // The directory cannot vouch for itself, so a quorum without a lost source comes first.
			eligible &^= replies.Lost
		}
		hasMajority, hasRecoveryQuorum = (granted & replies.Acceptors).HasMajorityOf(oldSet), eligible.HasRecoveryQuorumOf(oldSet, replies.Lost)
		return hasMajority || hasRecoveryQuorum || granted != replies.Responders
	})
	var promises []paxos.Promise[routing.Config]
	for index := range replies.Responders.All() {
		promises = append(promises, paxos.Promise[routing.Config]{Acceptor: replies.Messages[index].Acceptor, Value: replies.Messages[index].Value})
	}
	switch {
	case err != nil && peer.GetNewerConfig(config, err) == nil && granted.HasRecoveryQuorumOf(oldSet, replies.Lost):
		err = r.checkEveryNode(ctx, config, granted&^replies.Lost)
	case err != nil || hasMajority:
	case hasRecoveryQuorum:
		err = r.checkDirectory(ctx, config)
	default:
		err = peer.ErrPreempted
	}
	if err != nil || value != nil {
		return promises, err
	}
	survivorPromises, err := r.preemptForcedProposals(ctx, config, ballot, replies, granted)
	return append(promises, survivorPromises...), err
}

// checkDirectory returns an error unless the directory confirms that it holds no version above config (R12).
func (r *Reconfigurer) checkDirectory(ctx context.Context, config *routing.Config) (err error) {
	var newest *routing.Config
	if config.PartitionID == routing.SystemBucketID {
		newest, err = r.Directory.SurveySystemConfig(ctx)
	} else {
		newest, err = r.readRecordedConfig(ctx, config.PartitionID)
	}
	if err == nil && newest.GetVersion() > config.Version {
		if err = r.Caller.Install(newest); err == nil {
			err = &wire.Status{Code: wire.CodeRedirect, Config: newest}
		}
	}
	return err
}

// RaiseVersion has an unchanged successor of the partition's config chosen.
func (r *Reconfigurer) RaiseVersion(ctx context.Context, partitionID routing.PartitionID) (*routing.Config, error) {
	return r.Propose(ctx, partitionID, func(current *routing.Config) (*routing.Config, error) { return current.CreateSuccessor(), nil })
}
