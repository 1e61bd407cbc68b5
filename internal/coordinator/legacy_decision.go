package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// This file applies R6 to the decided uploads in data of disk formats 1 and 2. The token of such a decision is timestamped
// unless its Complete was conditional, and its object lacks object.UploadIDAttribute.

func isLegacyUploadID(id string) bool { return !object.IsCurrentUploadID(id) }

// fenceLegacyUploads rewrites each open record of key once, by R7. That either commits a decision which an earlier release has
// left accepted, or rules it out.
func (c *Coordinator) fenceLegacyUploads(ctx context.Context, config *routing.Config, key string) error {
	return c.visitUploadRecords(ctx, config, key, func(item *wire.ListItem) bool {
		return object.NeedsUploadFence(key, item.Key, item.PartCount, item.MD5)
	}, func(record *object.Entry) error {
		if !record.IsLive() || !object.NeedsUploadFence(key, record.Key, record.PartCount, record.MD5) {
			return nil
		}
		fenced := *record
		fenced.Version, fenced.WriterID, fenced.MD5 = computeSuccessor(config, record.Key, record.Version), c.createDraftToken().Version.OperationID, object.FencedUploadMD5
		switch err := c.writeConditionally(ctx, config, replica.Item{Entry: &fenced}, false); wire.GetCode(err) {
		case wire.CodeOK, wire.CodeConflict:
			return nil
		case wire.CodeOutcomeUnknown, wire.CodeSuperseded:
			return wire.NewError(wire.CodeUnavailable, "upload record %q was not rewritten: %v", record.Key, err)
		default:
			return err
		}
	})
}

// writeTimestampedUploads writes the objects of the timestamped decisions above base, unless base has bypassed them. A token must
// not be issued after an error: such an object would overwrite the token's write.
func (c *Coordinator) writeTimestampedUploads(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	return c.visitDecisions(ctx, config, key, isLegacyUploadID, func(_ string, decision *wire.PutRequest) error {
		if decision.Token.WriterID != 0 || !base.Version.IsBelow(decision.Token.Version) || decision.Token.IsBypassed(base.Version) {
			return nil
		}
		if write, err := c.prepareWrite(config, decision, nil); err == nil { // No call can write an invalid decision.
			return c.writeBack(ctx, config, write, 0)
		}
		return nil
	})
}

// resolveLegacyInstance finishes the decisions in base's own instance, if the write of request takes the upgrade base and so does not
// compete with them. A token must not be issued after an error: both writes could succeed on a condition that only base satisfies.
func (c *Coordinator) resolveLegacyInstance(ctx context.Context, config *routing.Config, request *wire.TokenRequest, base *object.Entry) error {
	if !needsUpgradeBase(config, request.Key, base.Version) {
		return nil
	}
	return c.visitDecisions(ctx, config, request.Key, object.IsValidUploadID, func(id string, decision *wire.PutRequest) error {
		write, err := c.prepareWrite(config, decision, nil)
		if err != nil || decision.Token.Version != base.Version.GetSuccessor() {
			return nil //nolint:nilerr // No call can write an invalid decision.
		}
		err = c.writeConditionally(ctx, config, write, true)
		switch code := wire.GetCode(err); {
		case code == wire.CodeConflict || code == wire.CodeSuperseded:
			return nil
		case code == wire.CodeDiskFull && request.Condition.Kind == wire.Unconditional: // A delete must get through.
			return nil
		case code == wire.CodeOutcomeUnknown:
			return wire.NewError(wire.CodeUnavailable, "the object of upload %s of key %q was not written: %v", id, request.Key, err)
		}
		return err
	})
}

// storeLegacyReceipts precedes each token that replaces base, and preserves the outcome of the decisions in base's instance.
// A loss needs a receipt too, because an earlier release replaced objects without one. So does a timestamped decision that base
// has reached, because a version above the upgrade base does not tell whether it was bypassed.
func (c *Coordinator) storeLegacyReceipts(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	return c.visitDecisions(ctx, config, key, isLegacyUploadID, func(id string, decision *wire.PutRequest) error {
		switch {
		case decision.Token.WriterID == 0 && needsUpgradeBase(config, key, base.Version) && !base.Version.IsBelow(decision.Token.Version):
			return c.storeReceipt(ctx, config, object.FormatReceiptKey(key, id))
		case decision.Token.Version != base.Version || base.WriterID == 0 || decision.Entry.GetAttribute(object.UploadIDAttribute) != "":
			return nil
		case decision.Token.WriterID == base.WriterID:
			return c.storeReceipt(ctx, config, object.FormatReceiptKey(key, id))
		}
		return c.storeReceipt(ctx, config, object.FormatLossReceiptKey(key, id))
	})
}
