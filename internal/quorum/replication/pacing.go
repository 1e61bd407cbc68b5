package replication

import (
	"context"
	"time"
)

// The work of a transfer is measured in bytes: those of the bodies, plus an equivalent for each row.
const (
	rowOverheadBytes = 256 // Of a row that is imported.
	comparedRowBytes = 64  // Of a row that is only compared.
	// minBytesPerSecond is the work that each concurrent batch may do per second of yielding, however busy the node is.
	minBytesPerSecond = 24 << 20
	// Work below yieldThresholdBytes is too small to be worth delaying.
	yieldThresholdBytes = 16 << 10
)

// yieldForWork leaves room for clients' requests, for a time that is at most proportional to byteCount. On one core a
// transfer itself makes requests queue, so a fixed delay per step would set its rate (journal/replication-protocol.md).
func (t transfer) yieldForWork(ctx context.Context, byteCount int64) error {
	if byteCount >= yieldThresholdBytes && t.regulator.getLevel() == 0 {
		limited, cancel := context.WithTimeout(ctx, time.Duration(byteCount)*time.Second/minBytesPerSecond)
		defer cancel()
		_ = t.yield(limited) // It fails only if limited has ended.
	}
	return ctx.Err()
}
