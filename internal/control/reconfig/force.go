package reconfig

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// SilentNodesError refuses a forced recovery, because nodes that may hold newer state are neither reachable nor declared destroyed.
type SilentNodesError struct{ NodeIDs []routing.NodeID }

func (e *SilentNodesError) Error() string { return e.Unwrap().Error() }

func (e *SilentNodesError) Unwrap() error {
	return wire.NewError(wire.CodePreconditionFailed, "nodes %v do not answer, and are not declared destroyed", e.NodeIDs)
}

// checkDestroyed returns a SilentNodesError unless destroyed has all of silentNodeIDs.
func checkDestroyed(silentNodeIDs, destroyed []routing.NodeID) error {
	if undeclared := slices.DeleteFunc(silentNodeIDs, func(nodeID routing.NodeID) bool { return slices.Contains(destroyed, nodeID) }); len(undeclared) > 0 {
		return &SilentNodesError{undeclared}
	}
	return nil
}

// Forcing is the operator's plan for the forced recovery of one partition.
type Forcing struct {
	Survivor     routing.Destination
	Destinations []routing.Destination
	// Destroyed names the nodes that need not answer, because they never return with their data.
	Destroyed []routing.NodeID
	// SyncedVersion, unless 0, is the config version under which the survivor has synced. A later one may have had a quorum,
	// and writes, so it ends the recovery with CodeConflict. So does another incarnation than that of Survivor, whose disk may lack the sync.
	SyncedVersion uint64
	// UnsyncedNodeIDs are the sources from which the survivor has not synced, because they were silent. An answer from one ends the
	// recovery with CodeConflict.
	UnsyncedNodeIDs []routing.NodeID
	// ClusterID is that of the cluster after a forced recovery of the system bucket. Each node that stays has been invited to it.
	ClusterID uint32
}

// stalePlanError is a conflict that no further attempt with the same Forcing can resolve.
type stalePlanError struct{ error }

func (e stalePlanError) Unwrap() error { return e.error }

// checkSynced returns CodeConflict if responderID is in UnsyncedNodeIDs.
func (f *Forcing) checkSynced(responderID routing.NodeID) error {
	if slices.Contains(f.UnsyncedNodeIDs, responderID) {
		return stalePlanError{wire.NewError(wire.CodeConflict, "node %s has begun to answer during the forced recovery; repeat the command, or stop that node", responderID)}
	}
	return nil
}

// ForceRecover rebuilds a partition from its survivor alone. Writes that the survivor lacks are lost. It refuses while
// the partition has a quorum. Each source, those of a split in progress included, must answer or be named as destroyed (R19).
func (r *Reconfigurer) ForceRecover(ctx context.Context, partitionID routing.PartitionID, plan Forcing) (*routing.Config, error) {
	var first *routing.Config
	for attempt := 0; ; attempt++ {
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
		if first = cmp.Or(first, config); config.WasForcedSince(first) || plan.SyncedVersion != 0 && config.Version != plan.SyncedVersion {
			return nil, replica.NewOvertakenError(first, config)
		}
		forced, err := r.forceSuccessor(ctx, config, plan)
		if _, isStale := errors.AsType[stalePlanError](err); isStale || wire.GetCode(err) != wire.CodeConflict || attempt == maxRoundCount {
			return forced, err
		}
	}
}

// forceSuccessor replaces config by a forced one. It returns CodeConflict if it has met a newer config, a restarted survivor, or an unsynced source.
func (r *Reconfigurer) forceSuccessor(ctx context.Context, config *routing.Config, plan Forcing) (*routing.Config, error) {
	survivor, destroyed := plan.Survivor, plan.Destroyed
	responders, err := r.probeBeforeForcing(ctx, config, &survivor, destroyed)
	if err != nil {
		return nil, err
	}
	if plan.SyncedVersion != 0 && survivor.Incarnation != plan.Survivor.Incarnation {
		return nil, stalePlanError{wire.NewError(wire.CodeConflict, "survivor %s of bucket %s has restarted during the forced recovery; repeat the command", survivor.NodeID, config.Name)}
	}
	for index := range responders.All() {
		if err := plan.checkSynced(config.Sources[index].NodeID); err != nil {
			return nil, err
		}
	}
	base, err := r.includeCommittedChild(ctx, config, plan)
	if err != nil {
		return nil, err
	}
	forced, err := base.ForceRebuild(survivor, plan.Destinations, r.getTime())
	if err != nil {
		return nil, wire.WrapInvalid(err)
	}
	if config.PartitionID == routing.SystemBucketID {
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
	proposer := forcedProposer{Reconfigurer: r, config: config, proposal: forced, responders: responders, destroyed: destroyed}
	if forced, err = proposer.installOnSurvivor(ctx); err != nil {
		return nil, err
	}
	r.Logger.Warn("forced a recovery", "config", forced.String(), "survivor", survivor.NodeID)
	if err := r.announceChosen(ctx, config, forced); err != nil {
		return forced, err
	}
	r.tryRecordConfig(ctx, forced) // An abandoned source that starts again looks for it there.
	if config.PartitionID == routing.SystemBucketID {
		if err := r.Directory.WaiveRestorations(ctx, config, forced, destroyed...); err != nil {
			r.Logger.Warn("the abandoned nodes were not recorded; the survivor will retry", "error", err)
		}
	}
	return forced, nil
}

// probeBeforeForcing returns the sources that answer, if config is the newest and has no quorum. It sets the incarnation of survivor.
func (r *Reconfigurer) probeBeforeForcing(ctx context.Context, config *routing.Config, survivor *routing.Destination, destroyed []routing.NodeID) (routing.Set, error) {
	replies, err := r.Caller.Probe(ctx, config, config.GetAllSources(), nil)
	index := config.FindIndex(survivor.NodeID)
	switch newer := peer.GetNewerConfig(config, err); {
	case newer != nil:
		return 0, replica.NewOvertakenError(config, newer)
	case config.HasQuorum(replies.Voters):
		return 0, wire.NewError(wire.CodeInvalid, "bucket %s has a quorum and needs no forced recovery", config.Name)
	case !replies.Responders.Contains(index):
		return 0, wire.NewError(wire.CodeInvalid, "node %s is not a reachable source of bucket %s", survivor.NodeID, config.Name)
	}
	survivor.Incarnation = replies.Messages[index].Standing.Incarnation
	var silentNodeIDs []routing.NodeID
	for index := range (config.GetAllSources() &^ replies.Responders).All() {
		silentNodeIDs = append(silentNodeIDs, config.Sources[index].NodeID)
	}
	return replies.Responders, checkDestroyed(silentNodeIDs, destroyed)
}

// includeCommittedChild returns config, or config without the child's interval if its split has committed unnoticed.
// In the first case no child source can still install the commit, unless the survivor does so before the forced config.
func (r *Reconfigurer) includeCommittedChild(ctx context.Context, config *routing.Config, plan Forcing) (*routing.Config, error) {
	if !config.IsSplitting() {
		return config, nil
	}
	var silentNodeIDs []routing.NodeID
	for _, source := range config.Split.Sources {
		if err := r.fenceChild(ctx, &source, config, plan.Survivor.NodeID); err != nil {
			silentNodeIDs = append(silentNodeIDs, source.NodeID)
		} else if err := plan.checkSynced(source.NodeID); err != nil {
			return nil, err
		}
	}
	if err := checkDestroyed(silentNodeIDs, plan.Destroyed); err != nil {
		return nil, err
	}
	child, err := r.Directory.ReadConfig(ctx, config.Split.ChildID)
	if err != nil || child == nil {
		return config, err
	}
	return config.IncludeChild(child), r.Directory.RecordConfig(ctx, child)
}
