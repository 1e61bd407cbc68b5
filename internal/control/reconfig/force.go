package reconfig

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ForceRecover rebuilds a partition from survivor alone, without Paxos. Writes that survivor lacks are lost. It refuses
// while the partition has a quorum, and the other sources must never come back with their data. Each child source of a
// split in progress must answer, unless it is in destroyed.
func (r *Reconfigurer) ForceRecover(ctx context.Context, partitionID routing.PartitionID, survivor routing.Destination, destinations []routing.Destination,
	destroyed ...routing.NodeID,
) (*routing.Config, error) {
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
	replies, err := r.Caller.Probe(ctx, config, config.GetAllSources(), nil)
	index := config.FindIndex(survivor.NodeID)
	switch {
	case peer.GetNewerConfig(config, err) != nil || config.HasQuorum(replies.Voters):
		return nil, wire.NewError(wire.CodeInvalid, "bucket %s has a quorum and needs no forced recovery", config.Name)
	case !(replies.Responders & config.GetMembers()).Contains(index):
		return nil, wire.NewError(wire.CodeInvalid, "node %s is not a reachable, backfilled source of bucket %s", survivor.NodeID, config.Name)
	}
	survivor.Incarnation = replies.Messages[index].Standing.Incarnation
	base, err := r.includeCommittedChild(ctx, config, survivor.NodeID, destroyed)
	if err != nil {
		return nil, err
	}
	forced, err := base.ForceRebuild(survivor, destinations, r.getTime())
	if err != nil {
		return nil, wire.WrapInvalid(err)
	}
	if partitionID != routing.SystemBucketID {
		if err := r.Directory.CheckNotDraining(ctx, listNodeIDs(forced, routing.StateJoining)); err != nil {
			return nil, err
		}
	}
	if base.IsSplitting() {
		if child, err := r.Directory.RecordSplitOverride(ctx, base.Split.ChildID); err != nil {
			return nil, err
		} else if child != nil { // The next attempt leaves it its interval.
			return r.ForceRecover(ctx, partitionID, survivor, destinations, destroyed...)
		}
	}
	if err := requester.CheckWaiting(ctx); err != nil {
		return nil, err
	}
	// The survivor decides between concurrent calls.
	newer, err := r.Caller.OfferForcedConfig(ctx, survivor, config, forced)
	if wire.GetCode(err) == wire.CodeConflict { // The survivor has installed the commit of a split, which the next attempt fetches.
		return r.ForceRecover(ctx, partitionID, survivor, destinations, destroyed...)
	} else if err != nil || newer != nil {
		return newer, err
	}
	r.Logger.Warn("forced a recovery", "config", forced.String(), "survivor", survivor.NodeID)
	if err := r.announceChosen(ctx, config, forced); err != nil {
		return forced, err
	}
	r.tryRecordConfig(ctx, forced) // An abandoned source that starts again looks for it there.
	if partitionID == routing.SystemBucketID {
		if err := r.Directory.WaiveRestorations(ctx, config, forced); err != nil {
			r.Logger.Warn("the abandoned nodes were not recorded; the survivor will retry", "error", err)
		}
	}
	return forced, nil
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
