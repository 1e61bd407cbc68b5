package simulation

import (
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
)

// runBurst starts several operations on one key within a few round trips. Its writes share token rounds and proposers (W6), and
// its reads and listings meet values that are accepted and not committed (W5).
func (w *workload) runBurst(bucket, key string) {
	r := w.random
	var operations sync.WaitGroup
	for range 3 + r.IntN(4) {
		delay, drawn, isWrite, isListing := time.Duration(r.Int64N(int64(20*baseLatency))), w.drawWrite(bucket, key, w.profile.deleteRate), r.drawEvent(.7), r.drawEvent(.3)
		operations.Go(func() {
			if time.Sleep(delay); isWrite {
				_ = w.client.writeObject(drawn) // The history holds each outcome.
			}
			if isListing {
				_, _ = w.client.listObjects(bucket, dispatch.ListOptions{Prefix: key})
			} else {
				_, _ = w.client.getObject(bucket, key, dispatch.GetOptions{})
			}
		})
	}
	operations.Wait()
}
