package s3

import (
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/wire"
)

var errDelayedRequest = s3error.New(s3error.ServiceUnavailable, "the request has waited for more than %v, and might undo a later one; send it again", minClientTimeout)

// recordInputDelay sets delayedSince if the request has waited in the kernel for minClientTimeout, as it does in a paused node.
func (r *request) recordInputDelay() {
	if !r.http.IsGet() && !r.http.IsHead() {
		r.delayedSince = r.getDelayedArrival()
	}
}

// getDelayedArrival returns the time of the connection's last input if that is minClientTimeout ago or more, and otherwise zero.
func (r *request) getDelayedArrival() time.Time {
	now := r.server.options.Clock() // A pause after this line makes the result earlier, which is safe.
	if delay := r.connection.GetTimeSinceInput(); delay >= minClientTimeout {
		return now.Add(-delay)
	}
	return time.Time{}
}

// checkOverwrite runs between the token and the storing of a write that replaces one of modifiedAt. The client may have
// made that write after it gave up this request, and the network or a proxy may hide its close. It is safe for concurrent use.
func (r *request) checkOverwrite(modifiedAt time.Time) error {
	arrivedAt := r.delayedSince
	if arrivedAt.IsZero() {
		arrivedAt = r.getDelayedArrival()
	}
	if !arrivedAt.IsZero() && !modifiedAt.Before(arrivedAt) {
		return errDelayedRequest
	}
	return r.probeClient()
}

// checkDelete is checkOverwrite for a delete of key, which undoes nothing if it replaces another delete.
func (r *request) checkDelete(key string, modifiedAt time.Time) error {
	err := r.checkOverwrite(modifiedAt)
	if errors.Is(err, errDelayedRequest) {
		if _, err := r.server.options.Dispatcher.Get(r.ctx, r.bucket, key, dispatch.GetOptions{IsHeadOnly: true}); wire.GetCode(err) == wire.CodeNotFound {
			return nil
		}
	}
	return err
}

// probeClient is checkClientConnected for a close that has not arrived. It takes a round trip, and is safe for concurrent use.
func (r *request) probeClient() error {
	if !r.connection.ProbeClient(r.releaseAdmission) {
		return errClientDisconnected
	}
	return nil
}
