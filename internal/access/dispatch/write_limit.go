package dispatch

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxLimitedDuration bounds how long one step of a chunked upload waits for the write limit of a transfer or of slow sources.
	maxLimitedDuration = 2 * time.Minute
	// limitedRetryDelay is long, because each attempt sends the chunk again.
	limitedRetryDelay = time.Second
	// maxTransferTimeoutCount bounds the repetitions of a chunk that times out during a move or a split.
	maxTransferTimeoutCount = 2
)

// executeUploadStep is executeCall for a chunk, or for an entry that names chunks. It repeats the call with a new timeout
// while a write limit refuses it, since a failure would waste the share of the limit that the upload has used. A chunk is
// also repeated if it times out during a transfer, whose limit may have delayed it by half of its timeout.
func (d *Dispatcher) executeUploadStep(ctx context.Context, c *call) (configVersion uint64, err error) {
	for start, timeoutCount := time.Now(), 0; ; c.deadline = d.computeDeadline(ctx) {
		configVersion, err = d.executeCall(ctx, c)
		switch code := wire.GetCode(err); {
		case code == wire.CodeOverloaded && wire.GetStatus(err).IsWriteLimit && time.Since(start) < maxLimitedDuration:
		case code == wire.CodeUnavailable && timeoutCount < maxTransferTimeoutCount && d.isChunkInTransfer(c):
			timeoutCount++
		default:
			return configVersion, err
		}
		if clock.Sleep(ctx, clock.AddJitter(limitedRetryDelay)) != nil {
			return configVersion, err
		}
	}
}

// isChunkInTransfer reports whether c puts a chunk whose key, by the cached config, has a move or a split in progress.
func (d *Dispatcher) isChunkInTransfer(c *call) bool {
	chunk, isChunk := c.message.(*wire.PutChunkRequest)
	if !isChunk {
		return false
	}
	found := d.findKeyRoute(c.bucketName, chunk.Key)
	return found != nil && (found.config.IsMoving() || found.config.IsSplitting())
}
