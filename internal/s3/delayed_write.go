package s3

import (
	"time"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/wire"
)

// recordInputDelay sets delayedSince if the request has waited in the kernel for minClientTimeout, as it does in a paused node.
func (r *request) recordInputDelay() {
	if r.http.IsGet() || r.http.IsHead() {
		return
	}
	if delay := r.connection.GetTimeSinceInput(); delay >= minClientTimeout {
		r.delayedSince = r.server.options.Clock().Add(-delay)
	}
}

// checkNoLaterWrite runs between the token and the storing of entry. A proxy may hide that the client of a delayed request
// has given up and written the key again, so it refuses such a request if the key may have changed since its arrival.
func (r *request) checkNoLaterWrite(entry *object.Entry) error {
	if r.delayedSince.IsZero() {
		return nil
	}
	found, err := r.server.options.Dispatcher.Get(r.ctx, r.bucket, entry.Key, dispatch.GetOptions{IsHeadOnly: true})
	switch {
	case err == nil:
		if time.Unix(0, found.Entry.ModifiedAt).Before(r.delayedSince) {
			return nil
		}
	case wire.GetCode(err) != wire.CodeNotFound:
		return err
	case entry.IsTombstone:
		return nil
	default: // No reply has the time of a tombstone, so any tombstone counts as later.
		if probe, err := r.server.options.Dispatcher.ProbeKey(r.ctx, r.bucket, entry.Key); err != nil || probe.ReadVersion == (object.Version{}) {
			return err
		}
	}
	return s3error.New(s3error.ServiceUnavailable, "the request has waited for more than %v, and might undo a later write of key %q; send it again", minClientTimeout, entry.Key)
}
