package simulation

import (
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
)

// runReads is a client that only reads, and often enough to keep its sources' offers of votes current.
func (r *run) runReads(stream random, deadline time.Time) {
	const maxReadInterval = 100 * time.Millisecond
	reader := r.newClient(dispatch.Options{Timeout: 300 * time.Millisecond}, false)
	for sleepUntil(deadline, stream.drawUniform(maxReadInterval)) {
		key := objectKeys[stream.IntN(r.profile.keyCount)]
		if count := r.newKeyCount.Load(); count > 0 && stream.drawEvent(r.profile.newKeyRate) {
			key = formatNewKey(max(count-stream.Int64N(3), 1))
		}
		_, _ = reader.getObject(mainBucket, key, dispatch.GetOptions{}) // The history holds the outcome.
	}
}
