package directory

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// After a forced recovery, a quorum of the system bucket may lack revocations, names and configs that were acknowledged.
// So no read or refresh counts before the collection, in which one node has every reachable node write its entries back (R13).

const (
	// The entry restorationTable + collectionID has as its timestamp the last epoch in which a collection has ended.
	collectionID           = "collection"
	collectionPollInterval = 100 * time.Millisecond
	// collectionTimeout is how long a read waits for the collection, and how long other nodes leave it to the system bucket's sources.
	collectionTimeout = 5 * time.Second
)

func (d *Directory) isCollected(system *routing.Config) bool {
	return !system.WasForced() || d.hasEpochEntry(restorationTable, collectionID, system.Epoch) || d.hasEpochEntry(restorationTable, restorationID, system.Epoch)
}

// runAfterCollection calls read once the system bucket's epoch has had its collection, and again if read meets a later epoch.
func (d *Directory) runAfterCollection(ctx context.Context, read func(context.Context) error) error {
	if d.IsStartingQuietly() {
		return wire.NewError(wire.CodeUnavailable, "node %s has just started, and waits for the system bucket to recover", d.options.Caller.NodeID)
	}
	for deadline := time.Now().Add(collectionTimeout); ; {
		system, err := d.getSystemConfig()
		if err == nil && !d.isCollected(system) {
			_, err = d.readStoredItem(ctx, restorationTable+collectionID)
		}
		switch {
		case err != nil:
			return err
		case d.isCollected(system) && !system.LacksForcedEpoch():
			if err := read(ctx); err != nil || d.GetSystemConfig().GetEpoch() == system.GetEpoch() {
				return err
			}
		case time.Now().After(deadline) || clock.Sleep(ctx, collectionPollInterval) != nil:
			return wire.NewError(wire.CodeUnavailable, "the nodes are restoring the directory after a forced recovery of bucket %s", system.Name)
		}
	}
}

func (d *Directory) collectEntriesIfDue(ctx context.Context) error {
	system := d.GetSystemConfig()
	if d.isCollected(system) || system.FindSource(d.options.Caller.NodeID) == nil && d.restoration.measureEpochAge(system.Epoch) < collectionTimeout {
		return nil
	}
	return d.collectEntries(ctx, system)
}

// collectEntries runs a collection in the epoch of system, and records it.
func (d *Directory) collectEntries(ctx context.Context, system *routing.Config) error {
	for askedCount := -1; askedCount != d.countNodes(); { // The restored entries may include further nodes.
		askedCount = d.countNodes()
		if err := d.requestRestorations(ctx, system); err != nil {
			d.restoration.waitingSince.CompareAndSwap(nil, new(time.Now()))
			if since := d.restoration.waitingSince.Load(); since == nil || time.Since(*since) < restorationTimeout {
				return err
			}
		} else {
			d.restoration.waitingSince.Store(nil)
		}
		if err := d.pullStoredEntries(ctx); err != nil {
			return err
		}
	}
	if err := d.suspendUnconfirmedKeys(ctx, system); err != nil {
		return err
	}
	return d.writeVersioned(ctx, restorationTable+collectionID, nil, system.Epoch)
}
