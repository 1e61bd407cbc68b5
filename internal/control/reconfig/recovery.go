package reconfig

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// peerRecoveryTimeout bounds the wait for other sources whose recovery could share this source's proposal.
	peerRecoveryTimeout = 500 * time.Millisecond
	// recoveryStagger separates the first attempts of a bucket's sources.
	recoveryStagger = 150 * time.Millisecond
	// For directoryWaitTimeout after the node's start, a proposal that needs the directory waits for it to recover.
	directoryWaitTimeout = 10 * time.Second
)

// computeProposalDelay is 0 for one among this node's source and proposers, which would propose the same step. After a
// power cut each node so begins with its own share of the buckets, and proposals rarely compete.
func (r *Reconfigurer) computeProposalDelay(config *routing.Config, proposers routing.Set) time.Duration {
	ownIndex := config.FindIndex(r.Caller.NodeID)
	if ownIndex < 0 {
		return 0
	}
	indexes := slices.Collect((proposers | routing.NewSet(ownIndex)).All())
	rank := (uint64(config.PartitionID) + uint64(slices.Index(indexes, ownIndex))) % uint64(len(indexes))
	return time.Duration(rank) * recoveryStagger
}

// computeRecoveryDelay is computeProposalDelay among the recovering sources, so a node that restarts alone never waits.
func (r *Reconfigurer) computeRecoveryDelay(config *routing.Config) time.Duration {
	return r.computeProposalDelay(config, config.SelectSources(func(source *routing.Source) bool { return source.IsRecovering }))
}

// ObserveAll is Observe for each replica, at the node's start. Nodes that start together rarely propose for one bucket at
// once, because each queues its own share first.
func (r *Reconfigurer) ObserveAll() {
	byDelay := map[time.Duration][]*replica.Replica{}
	for _, local := range r.Replicas.ListReplicas() {
		config := local.GetConfig()
		delay := r.computeProposalDelay(config, config.GetAllSources())
		byDelay[delay] = append(byDelay[delay], local)
	}
	for _, delay := range slices.Sorted(maps.Keys(byDelay)) {
		for _, index := range rand.Perm(len(byDelay[delay])) {
			r.Observe(byDelay[delay][index])
		}
	}
}

// directoryWait keeps thousands of proposals that would fail for lack of the directory from delaying its recovery.
type directoryWait struct {
	lock     chan struct{}
	deadline time.Time // Zero once the directory has answered. Guarded by lock.
}

func (t *task) waitForDirectory(ctx context.Context) (hasWaited bool) {
	wait, start := &t.directoryWait, time.Now()
	wait.lock <- struct{}{} // Its holder has the same ctx.
	defer func() { <-wait.lock }()
	for time.Now().Before(wait.deadline) {
		if _, err := t.Directory.ReadConfig(ctx, t.config.PartitionID); err == nil || clock.Sleep(ctx, recoveryStagger) != nil {
			wait.deadline = time.Time{}
		}
	}
	return time.Since(start) >= recoveryStagger
}

// nameIncarnations is the first step of R11. One proposal names the new incarnation of every source that reports one
// at this version. It also records a changed address or zone.
func (t *task) nameIncarnations(ctx context.Context) (time.Duration, error) {
	t.warnOfPendingRename()
	config, own := t.config, routing.NewSet(t.ownIndex)
	if err := t.Caller.Addresses.ReplaceAddress(config.Sources[t.ownIndex].Address, 0); err != nil {
		return 0, err
	}
	probeContext, cancel := context.WithTimeout(ctx, peerRecoveryTimeout)
	defer cancel()
	replies, err := t.Caller.Probe(probeContext, config, t.Caller.SelectReachable(config, config.GetAllSources())&^own, nil)
	if peer.GetNewerConfig(config, err) != nil {
		return 0, nil
	}
	if config.PartitionID != routing.SystemBucketID && config.Sources[t.ownIndex].Incarnation != t.Replicas.GetIncarnation() &&
		!replies.Acceptors.HasMajorityOf(config.GetOldSet()) && !t.local.GetVote(config).Standing.IsConfirmed {
		if t.waitForDirectory(ctx) {
			return t.nameIncarnations(ctx) // More sources may have started.
		}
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
	if delay := t.computeRecoveryDelay(successor) - time.Since(t.startedAt); delay > 0 {
		return delay, nil
	}
	successor.Sources[t.ownIndex].Address, successor.Sources[t.ownIndex].Zone = t.Address, t.Zone
	return t.proposeSuccessor(ctx, successor)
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
	if err := t.syncForRecovery(ctx); err != nil {
		return 0, err
	}
	others := t.Caller.SelectReachable(config, config.SelectSources(func(source *routing.Source) bool { return source.IsRecovering && !source.IsLost })&^recovered)
	replies, err := peer.Gather(ctx, t.Caller, peer.Request{Config: config, Targets: others, Method: wire.MethodSync,
		Message: new(wire.NewFence(config)), Timeout: peerRecoveryTimeout,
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
