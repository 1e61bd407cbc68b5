package uploads

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// receiptVersion is below that of any delete, so a late receipt cannot outlive its upload's cleanup.
var receiptVersion = object.Version{Timestamp: 1, OperationID: 1}

// NeedsReceipt reports whether StoreReceipt may have anything to do for base.
func NeedsReceipt(base *object.Entry) bool {
	return object.IsValidUploadID(base.GetAttribute(object.UploadIDAttribute)) && !object.IsHiddenKey(base.Key)
}

// StoreReceipt precedes each token that replaces base. If the Complete that wrote base has not recorded its outcome,
// the receipt preserves it (R6).
func (r Resolver) StoreReceipt(ctx context.Context, config *routing.Config, base *object.Entry) error {
	if !NeedsReceipt(base) {
		return nil
	}
	id := base.GetAttribute(object.UploadIDAttribute)
	record, err := r.ReadEntry(ctx, config, object.FormatUploadKey(object.UploadPrefix, base.Key, id), true)
	if err != nil || len(record.Extents) == 0 { // Only a decided record has extents.
		return err
	}
	return r.writeReceipt(ctx, config, object.FormatReceiptKey(base.Key, id))
}

func (r Resolver) writeReceipt(ctx context.Context, config *routing.Config, receiptKey string) error {
	return r.WriteBack(ctx, config, &object.Entry{Key: receiptKey, Version: receiptVersion})
}
