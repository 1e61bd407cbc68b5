package replication

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The work of a transfer is measured in bytes: those of the bodies, plus an equivalent for each row.
const (
	rowOverheadBytes = 256 // Of a row that is imported.
	comparedRowBytes = 64  // Of a row that is only compared.
	// Work below minPacedBytes is too small to be worth delaying.
	minPacedBytes = 16 << 10
)

// isBackground is false for a repair, for which a client may wait, and for a transfer that must gain on its bucket's writes.
func (t transfer) isBackground() bool {
	return t.window != nil && t.regulator.getLevel() == 0 && t.config.PartitionID != routing.SystemBucketID
}

// waitForBudget follows the receipt of byteCount bytes, and precedes the work on them.
func (t transfer) waitForBudget(ctx context.Context, byteCount int) error {
	if byteCount < minPacedBytes || !t.isBackground() {
		return ctx.Err()
	}
	return t.budget.WaitAfterTransfer(ctx, byteCount)
}
