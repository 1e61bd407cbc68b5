package directory

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A new bucket may take a node that is down, to reach another zone. These records exempt the nodes that an operator has
// declared destroyed. No safety rule depends on them.

// destroyedNodeTable holds, by node ID, the incarnation with which the node was registered when it was declared destroyed.
const destroyedNodeTable = "destroyed-node/"

func (d *Directory) getDestroyedNodes() Table[routing.Incarnation] {
	return NewTable[routing.Incarnation](d, destroyedNodeTable)
}

// RecordDestroyedNodes makes IsDestroyed true for nodeIDs until they register with another incarnation.
func (d *Directory) RecordDestroyedNodes(ctx context.Context, nodeIDs []routing.NodeID) error {
	for _, nodeID := range nodeIDs {
		record, isRegistered := d.Nodes.Get(string(nodeID))
		if !isRegistered {
			continue
		}
		err := clock.WaitUntil(ctx, waiverTimeout, restorationInterval, func(ctx context.Context) error {
			return d.getDestroyedNodes().Update(ctx, string(nodeID), func(*routing.Incarnation) (*routing.Incarnation, error) { return &record.Incarnation, nil })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// IsDestroyed reports whether this node's copy lists the incarnation of node as destroyed.
func (d *Directory) IsDestroyed(node routing.Destination) bool {
	incarnation, isFound := d.getDestroyedNodes().Get(string(node.NodeID))
	return isFound && *incarnation == node.Incarnation
}

// checkNotDestroyed reads the records of those destinations that are in silentIDs (R4), and returns a *DestinationError if one is destroyed.
func (d *Directory) checkNotDestroyed(ctx context.Context, destinations []routing.Destination, silentIDs []routing.NodeID) error {
	for _, destination := range destinations {
		if !slices.Contains(silentIDs, destination.NodeID) {
			continue
		}
		if _, err := d.getDestroyedNodes().Read(ctx, string(destination.NodeID)); err != nil {
			return err
		} else if d.IsDestroyed(destination) {
			return &DestinationError{silentIDs, wire.NewError(wire.CodeUnavailable, "node %s was declared destroyed", destination.NodeID)}
		}
	}
	return nil
}
