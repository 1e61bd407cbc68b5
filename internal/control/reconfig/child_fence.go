package reconfig

import (
	"context"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// fencePollInterval is how often a fenced child source looks for a later config of the parent.
const fencePollInterval = 250 * time.Millisecond

// fenceChild returns once source is fenced, or once this node has learned the config of the child that source knows (R14).
func (r *Reconfigurer) fenceChild(ctx context.Context, source *routing.Source, parent *routing.Config, survivorID routing.NodeID) error {
	response, err := wire.Call(ctx, r.Caller.GetTransport(source.NodeID), source.Address, rpc.Request{Method: wire.MethodFenceChild,
		Header: wire.Encode(&wire.FenceChildRequest{Parent: *parent, Survivor: survivorID}), Timeout: peer.DefaultTimeout})
	if err != nil {
		return err
	}
	var reply wire.ExchangeConfigReply
	if _, err := wire.DecodeResponse(response, &reply); err != nil || reply.Newer == nil {
		return err
	}
	return r.Caller.Install(reply.Newer)
}

func (r *Reconfigurer) serveFenceChild(_ context.Context, _ *rpc.Call, request *wire.FenceChildRequest) (wire.Reply, error) {
	parent := &request.Parent
	if !parent.IsSplitting() || parent.FindSource(request.Survivor) == nil {
		return wire.Reply{}, wire.NewError(wire.CodeInvalid, "config %s is not splitting, or does not list the survivor %s", parent, request.Survivor)
	}
	if err := r.Caller.Install(parent); err != nil { // Creates the child's replica on a node that has missed the split.
		return wire.Reply{}, err
	}
	if local := r.Replicas.GetReplica(parent.Split.ChildID); local != nil {
		if err := local.SetFence(request.Survivor, true); err != nil {
			return wire.Reply{}, err
		}
		r.Directory.AdvanceConfig(local.GetConfig())
	}
	return wire.Reply{Message: &wire.ExchangeConfigReply{Newer: r.Directory.GetConfig(parent.Split.ChildID)}}, nil
}

// resolveFence runs on a fenced child source. A commit takes effect here only once the survivor has installed it, or no
// forced config can override it any more. So it aborts a split that has not committed, which succeeds if the forced recovery
// was abandoned and the parent has a quorum again.
func (t *task) resolveFence(ctx context.Context) (time.Duration, error) {
	view, survivorID := t.config, t.local.GetSurvivor()
	parent := t.Directory.GetConfig(view.Parent.PartitionID)
	if parent.IsSplitting() && parent.HasChild(view.PartitionID) {
		_, err := t.abortSplit(ctx, "a forced recovery has fenced its source on node "+string(t.Caller.NodeID))
		return fencePollInterval, err
	} else if parent.Interval.Contains(view.Interval.Start) {
		return minRetryDelay, t.local.Discard(view.Version)
	}
	// A config of a later epoch is the survivor's decision.
	if survivor := parent.FindSource(survivorID); survivor != nil && parent.Epoch == view.Epoch {
		if newer, err := t.Caller.ExchangeConfig(ctx, survivorID, survivor.Address, parent.PartitionID, parent); err != nil && !t.preventOverride(ctx) {
			return 0, fmt.Errorf("its survivor %s has not confirmed the commit of the split: %w", survivorID, err)
		} else if newer != nil {
			return minRetryDelay, nil
		}
	}
	if err := t.local.SetFence(survivorID, false); err != nil {
		return 0, err
	}
	return minRetryDelay, t.Caller.Install(parent)
}

// preventOverride reports whether the directory rules out a forced config that covers the committed child of the task.
func (t *task) preventOverride(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout)
	defer cancel()
	child := t.Directory.GetConfig(t.config.PartitionID)
	return child != nil && t.Directory.PreventSplitOverride(ctx, child)
}
