package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// receiptVersion is below that of any delete, so a late receipt cannot outlive its upload's cleanup.
var receiptVersion = object.Version{Timestamp: 1, OperationID: 1}

// storeUploadReceipt precedes each token that replaces base. If the Complete that wrote base has not recorded its outcome,
// the receipt preserves it (R6).
func (c *Coordinator) storeUploadReceipt(ctx context.Context, config *routing.Config, base *object.Entry) error {
	id := base.GetAttribute(object.UploadIDAttribute)
	if !object.IsValidUploadID(id) || object.IsHiddenKey(base.Key) {
		return nil
	}
	request := &wire.GetRequest{Key: object.FormatUploadKey(object.UploadPrefix, base.Key, id), IsHeadOnly: true}
	record, _, err := c.readEntry(ctx, config, request, &readOptions{acceptsDamage: true}, c.writeBack)
	if err != nil || len(record.Extents) == 0 { // Only a decided record has extents.
		return err
	}
	return c.storeReceipt(ctx, config, object.FormatReceiptKey(base.Key, id))
}

func (c *Coordinator) storeReceipt(ctx context.Context, config *routing.Config, receiptKey string) error {
	return c.writeBack(ctx, config, replica.Item{Entry: &object.Entry{Key: receiptKey, Version: receiptVersion}}, 0)
}
