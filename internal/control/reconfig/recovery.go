package reconfig

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// minPeerRecoveryTimeout bounds the wait for other sources whose recovery could share this source's proposal.
	minPeerRecoveryTimeout = 500 * time.Millisecond
	// proposalStagger separates the first attempts of a bucket's sources.
	proposalStagger = 150 * time.Millisecond
)

// computeRank is 0 for one among this node's source and proposers, which would propose the same step. After a
// power cut each node so begins with its own share of the buckets, and proposals rarely compete.
func (r *Reconfigurer) computeRank(config *routing.Config, proposers routing.Set) int {
	ownIndex := config.FindIndex(r.Caller.NodeID)
	if ownIndex < 0 {
		return 0
	}
	indexes := slices.Collect((proposers | routing.NewSet(ownIndex)).All())
	return int((uint64(config.PartitionID) + uint64(slices.Index(indexes, ownIndex))) % uint64(len(indexes)))
}

// computeProposalDelay returns how long this node's source leaves a step to proposers.
func (r *Reconfigurer) computeProposalDelay(config *routing.Config, proposers routing.Set) time.Duration {
	return time.Duration(r.computeRank(config, proposers)) * proposalStagger
}

// computeRemainingDelay returns how long this node's source still leaves a step of a recovery to proposers, so a node that
// restarts alone never waits. The delay counts from the node's last progress: while other buckets recover, the first proposer
// of this one is only busy, and a second would repeat its work.
func (t *task) computeRemainingDelay(proposers routing.Set) time.Duration {
	stagger := t.pace.scaleDuration(proposalStagger)
	if t.config.PartitionID == routing.SystemBucketID && proposers.HasMajorityOf(t.config.GetOldSet()) && selectRecovering(t.config) == 0 {
		stagger = max(stagger, t.Directory.EstimateSurveyDuration())
	}
	return time.Duration(t.computeRank(t.config, proposers))*stagger - min(time.Since(t.startedAt), t.pace.measureIdleTime())
}

func selectRecovering(config *routing.Config) routing.Set {
	return config.SelectSources(func(source *routing.Source) bool { return source.IsRecovering })
}

// ObserveAll is Observe for each replica, at the node's start.
func (r *Reconfigurer) ObserveAll() { r.visitOwnShareFirst(r.Observe) }

func (r *Reconfigurer) retryRecoveries() {
	r.pace.recordProgress()
	r.visitOwnShareFirst(func(local *replica.Replica) {
		if config := local.GetConfig(); config.PartitionID != routing.SystemBucketID {
			if phase, _ := r.selectStep(local, config); phase == phaseRecovery {
				r.steps.Add(config.PartitionID)
			}
		}
	})
}

// visitOwnShareFirst visits each replica. Nodes that start together rarely propose for one bucket at once, because each queues
// its own share first.
func (r *Reconfigurer) visitOwnShareFirst(visit func(*replica.Replica)) {
	byRank := map[int][]*replica.Replica{}
	for _, local := range r.Replicas.ListReplicas() {
		config := local.GetConfig()
		rank := r.computeRank(config, config.GetAllSources())
		byRank[rank] = append(byRank[rank], local)
	}
	for _, rank := range slices.Sorted(maps.Keys(byRank)) {
		for _, index := range rand.Perm(len(byRank[rank])) {
			visit(byRank[rank][index])
		}
	}
}

// nameIncarnations is the first step of R11. One proposal names the new incarnation of every source that reports one
// at this version. It also records a changed address or zone.
func (t *task) nameIncarnations(ctx context.Context) (time.Duration, error) {
	if t.proposers == 0 && t.hasSeenPowerCut.Load() {
		t.proposers = t.config.GetAllSources()
	}
	if delay := t.computeRemainingDelay(t.proposers); delay > 0 && t.config.PartitionID != routing.SystemBucketID {
		return delay, nil
	}
	t.warnOfPendingRename()
	config, own := t.config, routing.NewSet(t.ownIndex)
	if err := t.Caller.Addresses.ReplaceAddress(config.Sources[t.ownIndex].Address, 0); err != nil {
		return 0, err
	}
	if config.PartitionID != routing.SystemBucketID && t.Directory.IsStartingQuietly() && !t.quietProbes.Allow() {
		return 0, errAwaitsDirectory
	}
	replies, err := t.probeSources(ctx)
	if peer.GetNewerConfig(config, err) != nil {
		return 0, nil
	}
	if replies.Voters != 0 {
		t.Directory.EndQuietStart()
	}
	t.needsDirectory = config.PartitionID != routing.SystemBucketID && config.Sources[t.ownIndex].Incarnation != t.Replicas.GetIncarnation() &&
		!replies.Acceptors.HasMajorityOf(config.GetOldSet()) && !t.local.GetVote(config).Standing.IsConfirmed
	if replies.Responders|own == config.GetAllSources() {
		t.hasSeenPowerCut.Store(t.needsDirectory && replies.Acceptors == 0)
		t.hasSeenVoters.Store(replies.Voters != 0)
	}
	if err != nil {
		return 0, err
	} else if t.needsDirectory && !t.isDirectoryAvailable(ctx) {
		return 0, errAwaitsDirectory
	}
	standings := make([]routing.Standing, len(config.Sources))
	for index := range replies.Responders.All() {
		standings[index] = replies.Messages[index].Standing
	}
	standings[t.ownIndex] = t.local.GetVote(config).Standing
	successor := config.NameIncarnations(replies.Responders|own, standings)
	if err := checkRecoverable(config, successor, replies.Responders|own, standings); err != nil {
		return 0, err
	}
	t.proposers = selectRecovering(successor)
	if delay := t.computeRemainingDelay(t.proposers); delay > 0 {
		return min(delay, maxRetryDelay), nil // The next probe may find that the first proposer has failed.
	}
	successor.Sources[t.ownIndex].Address, successor.Sources[t.ownIndex].Zone = t.Address, t.Zone
	return t.proposeSuccessor(ctx, successor)
}

// probeSources returns the standings of the other sources. It waits for slow ones only if no proposal can be chosen without them.
func (t *task) probeSources(ctx context.Context) (*peer.Replies[wire.Vote], error) {
	config, own := t.config, routing.NewSet(t.ownIndex)
	probeContext, cancel := context.WithTimeout(ctx, t.pace.scaleDuration(minPeerRecoveryTimeout))
	defer cancel()
	replies, err := t.Caller.Probe(probeContext, config, t.Caller.SelectReachable(config, config.GetAllSources())&^own, nil)
	isSufficient := func(replies *peer.Replies[wire.Vote]) bool {
		acceptors := replies.Acceptors
		if config.IsAcceptor(t.ownIndex, t.local.GetVote(config).Standing) {
			acceptors |= own
		}
		return acceptors.HasMajorityOf(config.GetOldSet()) || (replies.Responders|own).HasRecoveryQuorumOf(config.GetOldSet(), 0)
	}
	if peer.GetNewerConfig(config, err) != nil {
		return replies, err
	} else if isSufficient(replies) {
		return replies, nil
	}
	return t.Caller.Probe(ctx, config, config.GetAllSources()&^own, isSufficient)
}

// checkRecoverable refuses a successor whose old set has no recovery quorum, unless the acceptors among reporters can choose it.
// Otherwise only a `node confirm-disk` during its rounds would let it be chosen, and it would void that confirmation.
func checkRecoverable(config, successor *routing.Config, reporters routing.Set, standings []routing.Standing) error {
	var acceptors routing.Set
	for index := range reporters.All() {
		if config.IsAcceptor(index, standings[index]) {
			acceptors |= routing.NewSet(index)
		}
	}
	oldSet, lost := config.GetOldSet(), successor.SelectSources(func(source *routing.Source) bool { return source.IsLost })
	if oldSet.HasRecoveryQuorumOf(oldSet, lost) || acceptors.HasMajorityOf(oldSet) {
		return nil
	}
	return wire.NewError(wire.CodeUnavailable, "%d of the %d sources of bucket %s are lost", (lost & oldSet).Count(), oldSet.Count(), config.Name)
}

// recoverSource syncs and then proposes the end of the recovery (R11), for this source and for any other that finishes
// promptly. After a power cut that saves two of three proposals.
func (t *task) recoverSource(ctx context.Context) (time.Duration, error) {
	config, recovered := t.config, routing.NewSet(t.ownIndex)
	if delay := t.computeRemainingDelay(selectRecovering(config)); delay > 0 {
		return delay, nil
	}
	if err := t.syncForRecovery(ctx); err != nil {
		return 0, err
	}
	others := config.SelectSources(func(source *routing.Source) bool { return source.IsRecovering && !source.IsLost }) &^ recovered
	if config.HasQuorum(config.GetPossibleVoters()) || config.PartitionID == routing.SystemBucketID { // Otherwise all have just served the sync.
		others = t.Caller.SelectReachable(config, others)
	}
	replies, err := peer.Gather(ctx, t.Caller, peer.Request{Config: config, Targets: others, Method: wire.MethodSync,
		Message: new(wire.NewFence(config)), Timeout: t.pace.scaleDuration(minPeerRecoveryTimeout),
	}, func(replies *peer.Replies[wire.Vote]) bool { return replies.Responders == others })
	if peer.GetNewerConfig(config, err) != nil {
		return 0, nil
	}
	successor := config.EndRecovery(recovered | replies.Responders)
	if t.local.GetVote(config).Standing.IsConfirmed {
		successor.MarkUnread(config.GetMembers() &^ recovered)
	}
	return t.proposeSuccessor(ctx, successor)
}

// readUnreadSources syncs from the other sources with IsUnread. Their interrupted writes are then on a quorum.
func (t *task) readUnreadSources(ctx context.Context) (time.Duration, error) {
	successor := t.config.CreateSuccessor()
	var lastErr error
	for index := range (t.config.SelectUnread() &^ routing.NewSet(t.ownIndex)).All() {
		if _, err := t.Puller.Sync(ctx, t.local, t.config, index); err != nil {
			lastErr = err
		} else {
			successor.Sources[index].IsUnread = false
		}
	}
	if successor.SelectUnread() == t.config.SelectUnread() {
		return 0, lastErr
	}
	return t.proposeSuccessor(ctx, successor)
}

// syncForRecovery is the second step of R11. A disk that an operator has confirmed holds all that it ever acknowledged.
func (t *task) syncForRecovery(ctx context.Context) error {
	config := t.config
	if standing := t.local.GetVote(config).Standing; standing.IsConfirmed && !standing.IsLost {
		return nil
	}
	var candidates routing.Set
	for _, set := range []routing.Set{config.GetOldSet(), config.GetNewSet()} {
		if set.Contains(t.ownIndex) {
			candidates |= set
		}
	}
	_, err := t.Puller.SyncUntil(ctx, t.local, config, candidates, func(evidence routing.SyncEvidence) bool { return config.HasRecovered(t.ownIndex, evidence) })
	return err
}
