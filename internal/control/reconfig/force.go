package reconfig

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Forcing is the operator's plan for the forced recovery of one partition.
type Forcing struct {
	Survivor     routing.Destination
	Destinations []routing.Destination
	// Destroyed names the nodes that need not answer, because they never return with their data.
	Destroyed []routing.NodeID
	// SyncedVersion, unless 0, is the config version under which the survivor has synced. A later one may have had a quorum, and writes.
	SyncedVersion uint64
	// ClusterID is that of the cluster after a forced recovery of the system bucket. Each node that stays has been invited to it.
	ClusterID uint32
}

// maxForceAttemptCount bounds the repetitions after another proposer has preempted a forced recovery.
const maxForceAttemptCount = 20

// ForceRecover rebuilds a partition from its survivor alone. Writes that the survivor lacks are lost. It refuses while
// the partition has a quorum. Each source, those of a split in progress included, must answer or be named as destroyed (R19).
func (r *Reconfigurer) ForceRecover(ctx context.Context, partitionID routing.PartitionID, plan Forcing) (*routing.Config, error) {
	var progress forceProgress
	for attempt := 0; ; attempt++ {
		forced, err := r.tryForceRecover(ctx, partitionID, plan, &progress)
		if wire.GetCode(err) != wire.CodeConflict || attempt == maxForceAttemptCount ||
			clock.Sleep(ctx, clock.ComputeBackoff(attempt, time.Millisecond, 200*time.Millisecond)) != nil {
			return forced, err
		}
	}
}

// forceProgress is what the attempts of one forced recovery share.
type forceProgress struct {
	firstConfig *routing.Config
	round       uint64 // The highest round of R2 that has been seen.
}

// tryForceRecover returns CodeConflict if it must start again.
func (r *Reconfigurer) tryForceRecover(ctx context.Context, partitionID routing.PartitionID, plan Forcing, progress *forceProgress) (*routing.Config, error) {
	survivor, destroyed := plan.Survivor, plan.Destroyed
	if partitionID != routing.SystemBucketID { // The survivor may have missed a split, which the directory records before it can commit.
		if _, err := r.Directory.ReadConfig(ctx, partitionID); err != nil {
			return nil, wire.NewError(wire.CodeUnavailable, "only bucket %s records whether this bucket has split, so it must be recovered first; "+
				"start its nodes if they have their data: %v", routing.SystemBucketName, err)
		}
	}
	config, err := r.FetchConfig(ctx, partitionID)
	if err != nil {
		return nil, err
	}
	if progress.firstConfig = cmp.Or(progress.firstConfig, config); config.WasForcedSince(progress.firstConfig) {
		return nil, replica.NewOvertakenError(progress.firstConfig, config)
	} else if plan.SyncedVersion != 0 && config.Version != plan.SyncedVersion {
		return nil, wire.NewError(wire.CodePreconditionFailed, "bucket %s has reached config version %d meanwhile; repeat the command", config.Name, config.Version)
	}
	replies, err := r.Caller.Probe(ctx, config, config.GetAllSources(), nil)
	index := config.FindIndex(survivor.NodeID)
	switch {
	case peer.GetNewerConfig(config, err) != nil:
		return nil, replica.NewOvertakenError(config, peer.GetNewerConfig(config, err))
	case config.HasQuorum(replies.Voters):
		return nil, wire.NewError(wire.CodeInvalid, "bucket %s has a quorum and needs no forced recovery", config.Name)
	case !(replies.Responders & config.GetMembers()).Contains(index):
		return nil, wire.NewError(wire.CodeInvalid, "node %s is not a reachable, backfilled source of bucket %s", survivor.NodeID, config.Name)
	}
	if err := CheckAnswered(config.Name, listSilentNodes(config, replies.Responders), destroyed); err != nil {
		return nil, err
	}
	survivor.Incarnation = replies.Messages[index].Standing.Incarnation
	base, err := r.includeCommittedChild(ctx, config, survivor.NodeID, destroyed)
	if err != nil {
		return nil, err
	}
	forced, err := base.ForceRebuild(survivor, plan.Destinations, r.getTime())
	if err != nil {
		return nil, wire.WrapInvalid(err)
	}
	if partitionID == routing.SystemBucketID {
		forced.Settings.ClusterID = plan.ClusterID
	} else if err := r.Directory.CheckNotDraining(ctx, listNodeIDs(forced, routing.StateJoining)); err != nil {
		return nil, err
	}
	if base.IsSplitting() {
		if child, err := r.Directory.RecordSplitOverride(ctx, base.Split.ChildID); err != nil {
			return nil, err
		} else if child != nil { // The next attempt leaves it its interval.
			return nil, wire.NewError(wire.CodeConflict, "the split of bucket %s has committed meanwhile", config.Name)
		}
	}
	if err := requester.CheckWaiting(ctx); err != nil {
		return nil, err
	}
	ballot, err := r.collectPromises(ctx, config, replies.Responders, &progress.round)
	if err != nil {
		return nil, err
	}
	if newer, err := r.Caller.OfferForcedConfig(ctx, survivor, ballot, forced); err != nil || newer != nil {
		return newer, err
	}
	r.Logger.Warn("forced a recovery", "config", forced.String(), "survivor", survivor.NodeID)
	if err := r.announceChosen(ctx, config, forced); err != nil {
		return forced, err
	}
	r.tryRecordConfig(ctx, forced) // An abandoned source that starts again looks for it there.
	if partitionID == routing.SystemBucketID {
		if err := r.Directory.WaiveRestorations(ctx, config, forced, destroyed...); err != nil {
			r.Logger.Warn("the abandoned nodes were not recorded; the survivor will retry", "error", err)
		}
	}
	return forced, nil
}

// CheckAnswered returns an error that names the nodes in silent which are not in destroyed, and the way to go on.
func CheckAnswered(bucketName string, silent, destroyed []routing.NodeID) error {
	var missing []string
	for _, nodeID := range silent {
		if !slices.Contains(destroyed, nodeID) {
			missing = append(missing, string(nodeID))
		}
	}
	if len(missing) == 0 {
		return nil
	}
	return wire.NewError(wire.CodePreconditionFailed, "nodes %v do not answer, and may hold a later state of bucket %s; start them or, if they are "+
		"stopped and never return with their data, add --destroyed %s", missing, bucketName, strings.Join(missing, ","))
}

func listSilentNodes(config *routing.Config, responders routing.Set) (nodeIDs []routing.NodeID) {
	for index := range (config.GetAllSources() &^ responders).All() {
		nodeIDs = append(nodeIDs, config.Sources[index].NodeID)
	}
	return nodeIDs
}

// collectPromises has all of sources promise a new ballot of R2 under config. The survivor installs a forced config only while
// that is its highest promise, so of two recoveries whose survivors answer both, at most one succeeds.
func (r *Reconfigurer) collectPromises(ctx context.Context, config *routing.Config, sources routing.Set, round *uint64) (paxos.Ballot, error) {
	ballot := paxos.Ballot{ConfigVersion: config.Version, Round: *round + 1, Nonce: rand.Uint64()}
	replies, err := peer.Gather(ctx, r.Caller, peer.Request{Config: config, Targets: sources, Method: wire.MethodConfigPaxos,
		Message: &wire.ConfigPaxosRequest{Fence: wire.NewFence(config), Ballot: ballot},
	}, func(replies *peer.Replies[wire.ConfigPaxosReply]) bool { return replies.Responders == sources })
	if newer := peer.GetNewerConfig(config, err); newer != nil {
		return ballot, replica.NewOvertakenError(config, newer)
	}
	for index := range replies.Responders.All() {
		promised := replies.Messages[index].Acceptor.Promised
		if *round = max(*round, promised.Round); promised != ballot && err == nil {
			err = wire.NewError(wire.CodeConflict, "another proposer has preempted the forced recovery of bucket %s", config.Name)
		}
	}
	return ballot, err
}

// includeCommittedChild returns config, or config without the child's interval if its split has committed unnoticed.
// In the first case no child source can still install the commit, unless the survivor does so before the forced config.
func (r *Reconfigurer) includeCommittedChild(ctx context.Context, config *routing.Config, survivorID routing.NodeID, destroyed []routing.NodeID) (*routing.Config, error) {
	if !config.IsSplitting() {
		return config, nil
	}
	childID := config.Split.ChildID
	for _, source := range config.Split.Sources {
		if err := r.fenceChild(ctx, &source, config, survivorID); err != nil && !slices.Contains(destroyed, source.NodeID) {
			return nil, wire.NewError(wire.CodePreconditionFailed, "bucket %s was splitting at %q, and node %s, which may serve those keys now, "+
				"does not answer; start it, or declare it destroyed: %v", config.Name, config.Split.Point, source.NodeID, err)
		}
	}
	child, err := r.Directory.ReadConfig(ctx, childID)
	if err != nil || child == nil {
		return config, err
	}
	return config.IncludeChild(child), r.Directory.RecordConfig(ctx, child)
}
