package dispatch

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	// maxLimitedDuration bounds how long one step of a chunked upload waits for the write limit of a transfer.
	maxLimitedDuration = 2 * time.Minute
	// limitedRetryDelay is long, because each attempt sends the chunk again.
	limitedRetryDelay = time.Second
)

// executeUploadStep is executeCall for a chunk, or for an entry that names chunks. It repeats the call with a new timeout
// while a write limit refuses it, since a failure would waste the share of the limit that the upload has used.
func (d *Dispatcher) executeUploadStep(ctx context.Context, c *call) (configVersion uint64, err error) {
	for start := time.Now(); ; c.deadline = d.computeDeadline(ctx) {
		configVersion, err = d.executeCall(ctx, c)
		if wire.GetCode(err) != wire.CodeOverloaded || !wire.GetStatus(err).IsWriteLimit || time.Since(start) > maxLimitedDuration ||
			clock.Sleep(ctx, clock.AddJitter(limitedRetryDelay)) != nil {
			return configVersion, err
		}
	}
}
