package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// This file applies R6 to the decided uploads in data of disk formats 1 and 2. The token of such a decision is timestamped
// unless its Complete was conditional, and its object lacks object.UploadIDAttribute.

func isLegacyUploadID(id string) bool { return !object.IsCurrentUploadID(id) }

// writeTimestampedUploads writes the objects of the timestamped decisions above base. A token must not be issued after an
// error: such an object would overwrite the token's write.
func (c *Coordinator) writeTimestampedUploads(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	return c.visitDecisions(ctx, config, key, isLegacyUploadID, func(_ string, decision *wire.PutRequest) error {
		if decision.Token.WriterID != 0 || !base.Version.IsBelow(decision.Token.Version) {
			return nil
		}
		if write, err := c.prepareWrite(config, decision, nil); err == nil { // No call can write an invalid decision.
			return c.writeBack(ctx, config, write, 0)
		}
		return nil
	})
}

// storeLegacyReceipts precedes each token that replaces base, and preserves the outcome of the decisions in base's instance.
// A loss needs a receipt too, because an earlier release replaced objects without one.
func (c *Coordinator) storeLegacyReceipts(ctx context.Context, config *routing.Config, key string, base *object.Entry) error {
	return c.visitDecisions(ctx, config, key, isLegacyUploadID, func(id string, decision *wire.PutRequest) error {
		switch {
		case decision.Token.Version != base.Version || base.WriterID == 0 || decision.Entry.GetAttribute(object.UploadIDAttribute) != "":
			return nil
		case decision.Token.WriterID == base.WriterID:
			return c.storeReceipt(ctx, config, object.FormatReceiptKey(key, id))
		}
		return c.storeReceipt(ctx, config, object.FormatLossReceiptKey(key, id))
	})
}
