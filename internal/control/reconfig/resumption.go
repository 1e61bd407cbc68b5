package reconfig

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/workqueue"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A forced config is not installed by a majority of its predecessor. Two sources that were down meanwhile would still form
// a quorum under the old config, so a voter that restarts is suspended until it has looked for a later config (R11).

// directoryCheckDelay is how long the other sources have to confirm a config before the directory is asked too.
const directoryCheckDelay = 25 * time.Millisecond

// resumption checks the configs of the sources that were voters when the node started.
type resumption struct {
	*Reconfigurer
	startedAt            time.Time
	timedOutAt           atomic.Pointer[time.Time]             // Of the last installRecordedConfig that got no answer.
	checks, systemChecks *workqueue.Queue[routing.PartitionID] // The checks of other buckets may wait for the system bucket.
}

// suspendVoters must precede the node's first request. Observe starts the checks.
func (r *Reconfigurer) suspendVoters() *resumption {
	s := &resumption{Reconfigurer: r, startedAt: time.Now()}
	s.checks, s.systemChecks = workqueue.New(stepConcurrency, s.resumeSource), workqueue.New(1, s.resumeSource)
	for _, local := range r.Replicas.ListReplicas() {
		if local.IsVoter() && !local.GetConfig().IsView() {
			local.SetSuspended(true)
		}
	}
	return s
}

func (s *resumption) scheduleCheck(local *replica.Replica) {
	switch partitionID := local.GetConfig().PartitionID; {
	case !local.IsSuspended():
	case partitionID == routing.SystemBucketID:
		s.systemChecks.Add(partitionID)
	default:
		s.checks.Add(partitionID)
	}
}

func (s *resumption) resumeSource(ctx context.Context, partitionID routing.PartitionID) time.Duration {
	local := s.Replicas.GetReplica(partitionID)
	config := local.GetConfig()
	if local.IsSuspended() && s.Replicas.IsVoter(config) && !s.confirmConfig(ctx, local, config) && local.GetConfig() == config {
		return clock.AddJitter(min(max(time.Since(s.startedAt)/8, minRetryDelay), maxRetryDelay))
	}
	if local.GetConfig() != config {
		return time.Nanosecond
	}
	local.SetSuspended(false)
	return 0
}

// confirmConfig reports whether the other sources or the directory confirm config. A silent source does not delay the directory's answer.
func (s *resumption) confirmConfig(parent context.Context, local *replica.Replica, config *routing.Config) bool {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	isConfirmedByPeers, probeDone := false, make(chan struct{})
	go func() {
		defer close(probeDone)
		if isConfirmedByPeers = s.confirmWithPeers(ctx, config); isConfirmedByPeers {
			cancel()
		}
	}()
	select {
	case <-probeDone:
	case <-time.After(directoryCheckDelay):
	}
	isConfirmedByDirectory := ctx.Err() == nil && local.GetConfig() == config && s.checkDirectory(ctx, config) == nil
	if isConfirmedByDirectory {
		cancel()
	}
	if <-probeDone; isConfirmedByPeers && !isConfirmedByDirectory {
		s.installRecordedConfig(parent, config)
	}
	if !isConfirmedByPeers && !isConfirmedByDirectory {
		return false
	}
	s.Snapshots.CheckSources(parent, config)
	return true
}

// confirmWithPeers reports whether another source votes under config or has a confirmed disk, or all have installed no later one.
// A source with a new incarnation cannot vouch for that: it may be the survivor, and have lost the forced config with its disk.
func (s *resumption) confirmWithPeers(ctx context.Context, config *routing.Config) bool {
	ctx, cancel := context.WithTimeout(ctx, peerRecoveryTimeout)
	defer cancel()
	others := config.GetMembers() &^ routing.NewSet(config.FindIndex(s.Caller.NodeID))
	replies, err := s.Caller.Probe(ctx, config, others, func(replies *peer.Replies[wire.Vote]) bool { return replies.Voters|replies.Acceptors != 0 })
	intact := selectSuspended(config, replies)
	for index := range replies.Responders.All() {
		if replies.Messages[index].Standing.Incarnation == config.Sources[index].Incarnation {
			intact |= routing.NewSet(index)
		}
	}
	return err == nil || intact == others
}

// selectSuspended returns the voters of config that have refused a probe because they are suspended.
func selectSuspended(config *routing.Config, replies *peer.Replies[wire.Vote]) (suspended routing.Set) {
	for index := range replies.Failed.All() {
		if wire.GetStatus(replies.Errors[index]).Config.GetVersion() == config.Version {
			suspended |= routing.NewSet(index)
		}
	}
	return suspended
}
