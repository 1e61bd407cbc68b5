package directory

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// After a forced recovery of the system bucket, a name that looks free may belong to a bucket that only stopped nodes
// know. So no bucket is created or reported missing until each node has written its entries back, or an operator has given it up (R13).

const (
	// An entry of restoredNodeTable has a node's ID, and as its timestamp the last epoch in which creations need not wait for it.
	restoredNodeTable = "restored-node/"
	waiverTimeout     = 3 * time.Second
)

func (d *Directory) recordRestoration(ctx context.Context, nodeID routing.NodeID, epoch uint64) error {
	return d.writeVersioned(ctx, restoredNodeTable+string(nodeID), nil, epoch)
}

func (d *Directory) isRestorationRecorded(nodeID routing.NodeID, epoch uint64) bool {
	return d.hasEpochEntry(restoredNodeTable, string(nodeID), epoch)
}

// hasEpochEntry reports whether the entry id of table in this node's copy has a timestamp of at least epoch.
func (d *Directory) hasEpochEntry(table, id string, epoch uint64) bool {
	stored := NewTable[struct{}](d, table).getStored(id)
	return stored != nil && stored.version.Timestamp >= epoch
}

// WaiveRestorations keeps creations from waiting for the sources of previous that forced, a config of the system
// bucket, has abandoned. After a failure they wait until those nodes are drained.
func (d *Directory) WaiveRestorations(ctx context.Context, previous, forced *routing.Config) {
	for _, source := range previous.Sources {
		if forced.FindSource(source.NodeID) != nil {
			continue
		}
		err := clock.WaitUntil(ctx, waiverTimeout, restorationInterval, func(ctx context.Context) error { return d.recordRestoration(ctx, source.NodeID, forced.Epoch) })
		if err != nil {
			d.options.Logger.Warn("creations of buckets wait until an abandoned node is drained", "node_id", source.NodeID, "error", err)
		}
	}
}

// checkNamesRestored returns an error while a node may know a bucket called name that the system bucket has lost.
func (d *Directory) checkNamesRestored(ctx context.Context, name string) error {
	if len(d.listUnrestoredNodes()) == 0 {
		return nil
	}
	if err := d.Refresh(ctx); err != nil {
		return err
	}
	if nodeIDs := d.listUnrestoredNodes(); len(nodeIDs) > 0 {
		return wire.NewError(wire.CodeUnavailable, "nodes %v have not restored the directory since the forced recovery of bucket %s, and may know a bucket "+
			"called %s; start them, or run reelstore node drain on each that is lost", nodeIDs, routing.SystemBucketName, name)
	}
	return nil
}

func (d *Directory) listUnrestoredNodes() (nodeIDs []routing.NodeID) {
	system := d.GetSystemConfig()
	if !system.WasForced() {
		return nil
	}
	for _, node := range d.Nodes.List() {
		if !node.IsDraining && !node.IsRemoved && !d.isRestorationRecorded(node.NodeID, system.Epoch) {
			nodeIDs = append(nodeIDs, node.NodeID)
		}
	}
	return nodeIDs
}
