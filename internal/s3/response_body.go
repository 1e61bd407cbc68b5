package s3

import (
	"net/http"

	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// setBufferedBody makes body the response's. While slow clients hold most of Options.WaitingMemory, the body of a GET waits for its
// client on disk, as a transfer. Beyond the limit of those it is refused, unless it can take the memory of a client that has stalled.
func (r *request) setBufferedBody(body []byte) (isRetained bool, err error) {
	if r.Method == http.MethodGet && cap(body) > unchargedResponseBytes && !r.connection.HasResponseMemory(int64(cap(body))) {
		if r.connection.BeginTransfer(false) {
			if download, err := r.server.transfers.SpillDownload(body); err == nil {
				r.http.SetBodyStream(&responseStream{Download: download, connection: r.connection, timeout: r.server.options.ClientTimeout}, len(body))
				return false, nil
			}
		}
		if !r.connection.CanReclaimMemory() {
			r.setRetryAfter(maxMemoryWait)
			return false, s3error.New(s3error.SlowDown, "the node has as many responses in progress as its memory and its disk can buffer")
		}
	}
	r.http.Response.SetBodyRaw(body)
	return true, nil
}
