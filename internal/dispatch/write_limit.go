package dispatch

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/wire"
)

// maxLimitedDuration bounds how long one step of a chunked upload waits for the write limit of a transfer.
const maxLimitedDuration = 2 * time.Minute

// extendLimitedUpload restarts the timeout of a chunk, or of an entry that names chunks, after the write limit has refused
// it. Failing would waste the share of the limit that the upload's other chunks have used.
func (o *operation) extendLimitedUpload(ctx context.Context, status *wire.Status) {
	if status == nil || !status.IsWriteLimit || o.call.isForwarded || time.Since(o.call.createdAt) > maxLimitedDuration {
		return
	}
	if put, isPut := o.call.message.(*wire.PutRequest); o.call.method == wire.MethodPutChunk || isPut && len(put.Entry.Extents) > 0 {
		o.call.deadline = o.dispatcher.computeDeadline(ctx)
	}
}
