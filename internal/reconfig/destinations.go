package reconfig

import (
	"cmp"
	"context"
	"errors"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// checkDestinations returns successor, or an abort if successor would make a voter of a pending source on a node that is
// draining or removed. Whoever has started the move or the split may have seen the node's record long ago.
//
// It records config before it reads the nodes' records, and a drain writes the record before it reads the configs, so at
// least one of the two sees the other. While the system bucket is down, a move relies on this node's copy.
func (r *Reconfigurer) checkDestinations(ctx context.Context, config, successor *routing.Config) (*routing.Config, error) {
	pending := cmp.Or(config.GetChildView(), config)
	if pending.IsJoint() || !cmp.Or(successor.GetChildView(), successor).IsJoint() {
		return successor, nil
	}
	var nodeIDs []routing.NodeID
	for index := range pending.SelectStates(routing.StatePending).All() {
		nodeIDs = append(nodeIDs, pending.Sources[index].NodeID)
	}
	var recordErr error
	if !r.Directory.IsRecorded(config) {
		recordContext, cancel := context.WithTimeout(ctx, peer.DefaultTimeout)
		defer cancel()
		recordErr = r.Directory.RecordConfig(recordContext, config)
	}
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout)
	defer cancel()
	err := r.Directory.CheckNotDraining(ctx, nodeIDs)
	rejection, isRejected := errors.AsType[*directory.DestinationError](err)
	switch {
	case isRejected && config.IsSplitting():
		return config.AbortSplit(wire.GetStatus(rejection).Message, r.getTime())
	case isRejected:
		return config.AbortMove(wire.GetStatus(rejection).Message, r.getTime())
	case config.IsSplitting():
		return successor, cmp.Or(recordErr, err)
	}
	return successor, nil
}
