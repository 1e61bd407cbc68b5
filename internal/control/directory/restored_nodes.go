package directory

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// After a forced recovery of the system bucket, a name that looks free may belong to a bucket that only stopped nodes
// know. So no bucket is created, and no bucket or access key is listed or reported missing, until each node has written
// its entries back, or an operator has given it up (R13).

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

// WaiveRestorations keeps CheckRestored from waiting for destroyed, and for the sources of previous that forced, a config
// of the system bucket, has abandoned.
func (d *Directory) WaiveRestorations(ctx context.Context, previous, forced *routing.Config, destroyed ...routing.NodeID) error {
	nodeIDs := slices.Clone(destroyed)
	for _, source := range previous.Sources {
		if forced.FindSource(source.NodeID) == nil {
			nodeIDs = append(nodeIDs, source.NodeID)
		}
	}
	for _, nodeID := range nodeIDs {
		err := clock.WaitUntil(ctx, waiverTimeout, restorationInterval, func(ctx context.Context) error { return d.recordRestoration(ctx, nodeID, forced.Epoch) })
		if err != nil {
			return err
		}
	}
	return nil
}

// repeatWaivers calls WaiveRestorations if this node is the survivor of the epoch of system, because the command may have been interrupted.
// If routing.Config.RaiseEpoch began the epoch, it waives the suspension of access keys instead: a quorum has chosen that config, and
// the earlier release has accepted those keys since its forced recovery.
func (d *Directory) repeatWaivers(ctx context.Context, system *routing.Config) error {
	own := system.FindSource(d.options.Caller.NodeID)
	if own == nil {
		return nil
	}
	history, err := d.options.Replicas.IterateHistory(own.ID)
	if err != nil {
		return err
	}
	first := system
	for config := range history {
		if config.Epoch >= system.Epoch {
			first = config
		} else if config.LacksForcedEpoch() && first.Version == config.Version+1 && config.RaiseEpoch().Epoch == system.Epoch {
			return d.writeVersioned(ctx, restorationTable+keyResumptionID, nil, system.Epoch)
		} else if first.GetOldSet().Count() == 1 && first.Move.From == own.NodeID {
			return d.WaiveRestorations(ctx, config, first)
		}
	}
	return nil
}

// CheckRestored returns CodeUnavailable while a node may hold an entry that the system bucket has lost. description names
// that entry in the error. It may refresh this node's copy.
func (d *Directory) CheckRestored(ctx context.Context, description string) error {
	if len(d.listUnrestoredNodes()) == 0 {
		return nil
	}
	if err := d.Refresh(ctx); err != nil {
		return err
	}
	if nodeIDs := d.listUnrestoredNodes(); len(nodeIDs) > 0 {
		return wire.NewError(wire.CodeUnavailable, "%s", describeUnrestoredNodes(nodeIDs, description))
	}
	return nil
}

func describeUnrestoredNodes(nodeIDs []routing.NodeID, entryDescription string) string {
	return fmt.Sprintf("nodes %v have not restored the directory since the forced recovery of bucket %s, and may know %s; "+
		"start them, or run reelstore node drain on each that is lost", nodeIDs, routing.SystemBucketName, entryDescription)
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
