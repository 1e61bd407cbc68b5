package s3

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/s3/clockskew"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

// minClientTimeout is the time after a request was sent for which its client is taken to wait even if a proxy hides a close.
const minClientTimeout = clockskew.MinClientTimeout

// beginCommand returns the context for a change of the bucket itself, which is made only while the client waits. A proxy may
// keep its connection open after the client has given up and made a later change. So after minClientTimeout, the change
// applies only to a config version that this node knew before that time.
func (r *request) beginCommand() context.Context {
	r.releaseAdmission()
	connection, directory, bucket := r.connection, r.server.options.Directory, r.bucket
	knownVersion := directory.GetConfigByName(bucket).GetVersion()
	deadline := r.getSendTime().Add(minClientTimeout)
	isKnownInTime := time.Now().Before(deadline) && !r.Query.Has("notification") // No config version shows a change of those rules.
	if knownVersion == 0 && r.config == nil {                                    // The creation of an unused name undoes nothing, so a slow clock need not fail it.
		isKnownInTime = time.Since(r.getInputTime()) < minClientTimeout
	}
	return requester.WithWaitCheck(r.ctx, func(context.Context) error {
		current := directory.GetConfigByName(bucket) // The copy of the directory has at least the config that the change will replace.
		if time.Now().After(deadline) && (!isKnownInTime || current.GetVersion() != knownVersion) {
			return s3error.New(s3error.ServiceUnavailable, "the request was sent more than %v ago, or its client's clock is slow, and it might undo a later change of bucket %q; send it again", minClientTimeout, bucket)
		}
		if current != nil {
			if err := r.confirmReplacement(current.GetBucketID(), current.Version); err != nil {
				return err
			}
		}
		return convertProbeError(connection.ProbeClient(func(time.Duration) {}),
			s3error.New(s3error.RequestTimeout, "the client closed its connection or stopped responding before the bucket was changed"))
	})
}
