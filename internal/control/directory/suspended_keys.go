package directory

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// If every copy in a collection may have been restored, a revocation may exist only on stopped or destroyed nodes. Those copies
// confirmed no access key before the forced recovery. So the keys of earlier epochs stay suspended until a node with a
// refreshed copy has written its entries back, or an operator confirms them (R13).

const (
	// These entries of restorationTable have as their timestamp the last epoch in which a suspension began, or ended.
	keySuspensionID = "keys-suspended"
	keyResumptionID = "keys-resumed"
)

// suspendUnconfirmedKeys precedes the record of a collection in the epoch of system.
func (d *Directory) suspendUnconfirmedKeys(ctx context.Context, system *routing.Config) error {
	if d.isCollected(system) || d.hasEpochEntry(restorationTable, keyResumptionID, system.Epoch) ||
		d.checkCopy() == nil || d.surveyRevocation(ctx, "") || ctx.Err() != nil {
		return ctx.Err()
	}
	return d.writeVersioned(ctx, restorationTable+keySuspensionID, nil, system.Epoch)
}

// resumeKeysIfDue ends a suspension once this node has written back a copy with all revocations.
func (d *Directory) resumeKeysIfDue(ctx context.Context) error {
	epoch, refreshedEpoch := d.getSuspensionEpoch(), d.keys.firstRefreshEpoch.Load()
	if epoch == 0 || !d.hasRestoredEntries(epoch) || refreshedEpoch == nil || *refreshedEpoch >= epoch {
		return nil
	}
	return d.writeVersioned(ctx, restorationTable+keyResumptionID, nil, epoch)
}

// ConfirmKeys ends the suspension of access keys, if there is one, on an operator's assertion that none of them was revoked.
// It returns CodeUnavailable while a node that is not drained may still write a revocation back.
func (d *Directory) ConfirmKeys(ctx context.Context) error {
	if err := d.Refresh(ctx); err != nil {
		return err
	}
	epoch := d.getSuspensionEpoch()
	if epoch == 0 {
		return nil
	}
	if err := d.CheckRestored(ctx, "the revocation of an access key"); err != nil {
		return err
	}
	if err := requester.CheckWaiting(ctx); err != nil { // An abandoned request may predate this suspension.
		return err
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
	if nodeIDs := d.listUnrestoredNodes(); len(nodeIDs) > 0 {
		return wire.NewError(wire.CodeUnavailable, "%s; pass the cluster secret with --secret-file", describeUnrestoredNodes(nodeIDs, "a revocation of access key "+id))
	}
	return wire.NewError(wire.CodeUnavailable, "access key %s is suspended, because the forced recovery of bucket %s may have lost its revocation; "+
		"with --secret-file, check reelstore key list, repeat each lost revocation, and run reelstore key confirm", id, routing.SystemBucketName)
}
