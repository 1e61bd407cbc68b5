package directory

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// If every copy in a collection may have been restored, a revocation may exist only on stopped nodes. Those copies
// confirmed no access key before the forced recovery. So the keys of earlier epochs stay suspended until a node with a
// refreshed copy has written its entries back, or each node has that an operator has not given up (R13).

const (
	// These entries of restorationTable have as their timestamp the last epoch in which a suspension began, or ended.
	keySuspensionID = "keys-suspended"
	keyResumptionID = "keys-resumed"
)

// suspendUnconfirmedKeys precedes the record of a collection in the epoch of system.
func (d *Directory) suspendUnconfirmedKeys(ctx context.Context, system *routing.Config) error {
	if d.isCollected(system) || d.hasEpochEntry(restorationTable, keyResumptionID, system.Epoch) ||
		len(d.listUnrestoredNodes()) == 0 || d.checkCopy() == nil || d.surveyRevocation(ctx, "") || ctx.Err() != nil {
		return ctx.Err()
	}
	return d.writeVersioned(ctx, restorationTable+keySuspensionID, nil, system.Epoch)
}

// resumeKeysIfDue ends a suspension that waits for no node, or once this node has written back a copy with all revocations.
func (d *Directory) resumeKeysIfDue(ctx context.Context) error {
	epoch := d.getSuspensionEpoch()
	if epoch == 0 || !d.hasRestoredEntries(epoch) {
		return nil
	}
	if refreshedEpoch := d.keys.firstRefreshEpoch.Load(); refreshedEpoch == nil || *refreshedEpoch >= epoch {
		if len(d.listUnrestoredNodes()) > 0 {
			return nil
		}
		if err := d.Refresh(ctx); err != nil || len(d.listUnrestoredNodes()) > 0 { // The restored entries may include further nodes.
			return err
		}
	}
	return d.writeVersioned(ctx, restorationTable+keyResumptionID, nil, epoch)
}

// getSuspensionEpoch returns the epoch below which access keys are suspended, or 0.
func (d *Directory) getSuspensionEpoch() uint64 {
	if epoch := d.keys.suspensionEpoch.Load(); epoch > 0 && !d.hasEpochEntry(restorationTable, keyResumptionID, epoch) {
		return epoch
	}
	return 0
}

// checkKeyNotSuspended returns CodeUnavailable if this node's copy has a suspended access key called id.
func (d *Directory) checkKeyNotSuspended(id string) error {
	epoch := d.getSuspensionEpoch()
	if epoch == 0 {
		return nil
	}
	if stored := d.AccessKeys.getStored(id); stored == nil || stored.value == nil || stored.version.GetEpoch() >= epoch {
		return nil
	}
	return wire.NewError(wire.CodeUnavailable, "%s; pass the cluster secret with --secret-file", describeUnrestoredNodes(d.listUnrestoredNodes(), "a revocation of access key "+id))
}
