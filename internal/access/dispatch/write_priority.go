package dispatch

import (
	"bytes"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	minPriorityDuration = 50 * time.Millisecond
	maxYieldInterval    = 50 * time.Millisecond
	// A conditional write with a short timeout yields for about maxInlinePriorityDuration. A body of at least minSlowBodySize whose
	// attempt needs more is uploaded before the next token.
	maxInlinePriorityDuration = 500 * time.Millisecond
	minSlowBodySize           = 4 << 10
)

// ComputePriorityDuration returns WriteOptions.PriorityDuration for the attempt after one that has lost with token and
// taken attemptDuration. Only a blind write on a key that is written conditionally needs priority (R7).
func ComputePriorityDuration(token *wire.Token, attemptDuration time.Duration) time.Duration {
	if !object.IsBlindWriter(token.WriterID) || token.ReadWriterID == 0 || object.IsBlindWriter(token.ReadWriterID) {
		return 0
	}
	return minPriorityDuration + 2*attemptDuration
}

// uploadInlineBody returns entry with inline as its chunk, so that the body's transit no longer follows the token.
func (d *Dispatcher) uploadInlineBody(ctx context.Context, bucket string, entry object.Entry, inline []byte) (_ *object.Entry, err error) {
	entry.Checksum = 0
	entry.Extents, err = d.UploadExtents(ctx, bucket, entry.Key, bytes.NewReader(inline))
	return &entry, err
}

// requestTokenInTurn is requestToken that yields to a blind write with priority, for at most half of the time until deadline.
func (d *Dispatcher) requestTokenInTurn(ctx context.Context, bucket string, request wire.TokenRequest, deadline time.Time) (issuedToken, error) {
	yieldDeadline := time.Now().Add(time.Until(deadline) / 2)
	for attempt := 0; ; attempt++ {
		token, err := d.requestToken(ctx, bucket, new(request), deadline)
		if err != nil || !token.ShouldYield || !time.Now().Before(yieldDeadline) {
			return token, err
		}
		_ = clock.Sleep(ctx, clock.ComputeBackoff(attempt, time.Millisecond, maxYieldInterval)) // requestToken checks ctx.
	}
}
