package s3

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/s3/httpconn"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// slowProbeDuration exceeds the round trip within a data centre, and stalledProbeDuration that of most links.
	slowProbeDuration    = 2 * time.Millisecond
	stalledProbeDuration = time.Second
)

var errContendedRequest = s3error.New(s3error.ServiceUnavailable, "other requests have overtaken this one four times, and it might undo them; send it again")

var errDelayedRequest = s3error.New(s3error.ServiceUnavailable, "the request was sent more than %v ago, or its client's clock is slow, and it might undo a later one; send it again", minClientTimeout)

// recordInputDelay sets delayedSince if the request has waited in the kernel for minClientTimeout, as it does in a paused node.
func (r *request) recordInputDelay() {
	if !r.http.IsGet() && !r.http.IsHead() {
		r.delayedSince = r.getDelayedArrival()
	}
}

// getDelayedArrival returns the result of getSendTime if that is minClientTimeout ago or more, and otherwise zero.
func (r *request) getDelayedArrival() time.Time {
	if sentBy := r.getSendTime(); time.Since(sentBy) >= minClientTimeout {
		return sentBy
	}
	return time.Time{}
}

// checkOverwrite runs between the token and the storing of a write that replaces one of modifiedAt. The client may have
// made that write after it gave up this request, and the network or a proxy may hide its close. It is safe for concurrent use.
func (r *request) checkOverwrite(version object.Version, modifiedAt time.Time) error {
	return r.checkKeyOverwrite(r.key, version, modifiedAt)
}

func (r *request) checkKeyOverwrite(key string, version object.Version, modifiedAt time.Time) error {
	if err := cmp.Or(r.checkKeyDelay(key, version, modifiedAt), r.confirmReplacement(version)); err != nil {
		return err
	}
	if err := r.probeClient(); err != nil || r.probedVersion == nil {
		return err
	}
	if probed := r.probedVersion.Load(); probed != nil && probed.IsBelow(version) {
		return errDelayedRequest
	}
	return nil
}

// readToken returns a token that names the current version of key, which may be that of a tombstone.
func (r *request) readToken(key string) (wire.Token, error) {
	if r.isVersioned(r.bucket) { // The token of a write would archive that version.
		return r.server.options.Dispatcher.ProbeKey(r.ctx, r.bucket, key)
	}
	return r.server.options.Dispatcher.CreateToken(r.ctx, r.bucket, &object.Entry{Key: key, IsTombstone: true}, dispatch.WriteOptions{ShouldReserve: true})
}

// checkWithoutProbe is checkOverwrite for a write whose client is probed by other means.
func (r *request) checkWithoutProbe(version object.Version, modifiedAt time.Time) error {
	return cmp.Or(r.checkDelay(version, modifiedAt), r.confirmReplacement(version))
}

// checkDelay is checkKeyDelay for the request's key.
func (r *request) checkDelay(version object.Version, modifiedAt time.Time) error {
	return r.checkKeyDelay(r.key, version, modifiedAt)
}

// checkKeyDelay refuses a request that was sent minClientTimeout ago or more, if the write of key with version and modifiedAt may
// have followed that.
func (r *request) checkKeyDelay(key string, version object.Version, modifiedAt time.Time) error {
	sentBy := r.getDelayedArrival()
	if sentBy.IsZero() {
		return nil
	}
	writeID := r.computeWriteID(key, version, modifiedAt)
	if r.signing != nil && r.server.clientClocks.FollowsOwnWrite(r.signing.Request, writeID) {
		return nil
	} else if r.server.sourceClocks.MayFollow(r.ctx, r.config, key, writeID, modifiedAt, sentBy) {
		return errDelayedRequest
	}
	return nil
}

// mightUndoLaterRequest reports whether err is the refusal of a request whose client may still wait.
func mightUndoLaterRequest(err error) bool {
	return errors.Is(err, errDelayedRequest) || errors.Is(err, errContendedRequest)
}

// checkDelete is checkOverwrite for a delete of key, which undoes nothing if it replaces another delete.
func (r *request) checkDelete(key string, probed probedToken, version object.Version, modifiedAt time.Time) error {
	check := r.checkKeyOverwrite
	if probed.Token != nil && probed.ReadVersion == version {
		if probed.isTimely {
			return nil
		}
		check = r.checkKeyDelay
	} else if probed.hasNextRound {
		return errDeferredDelete
	}
	err := check(key, version, modifiedAt)
	if mightUndoLaterRequest(err) {
		if _, err := r.server.options.Dispatcher.Get(r.ctx, r.bucket, key, dispatch.GetOptions{IsHeadOnly: true}); wire.GetCode(err) == wire.CodeNotFound {
			if r.signing != nil {
				r.signing.hasReplacedLaterDelete.Store(true)
			}
			return nil
		}
	}
	return err
}

// probeClient is checkClientConnected for a close that has not arrived. It takes a round trip, and is safe for concurrent use.
func (r *request) probeClient() error {
	return convertProbeError(r.connection.ProbeClient(r.yieldToOthers), errClientDisconnected)
}

// mayProbeClient is false for a browser, which sends Origin with every write: it takes a truncated response for status 200, and
// a TCP proxy may turn the reset of a crash into a close. A CORS request fails on such a response, which lacks the CORS headers.
func (r *request) mayProbeClient() bool {
	site := r.Headers.Get("sec-fetch-site")
	isBrowser := r.Headers.Has("origin") && (site != "" || strings.HasPrefix(r.Headers.Get("user-agent"), "Mozilla/"))
	return !isBrowser || r.Headers.Get("sec-fetch-mode") == "cors" && (site == "cross-site" || site == "same-site")
}

// yieldToOthers gives up what other requests may wait for, once a probe has taken elapsed. The request's memory then
// counts as that of a stalled connection, which may be closed to free it.
func (r *request) yieldToOthers(elapsed time.Duration) {
	if elapsed >= slowProbeDuration {
		r.releaseAdmission()
	}
	if elapsed < stalledProbeDuration || r.hasEvictableMemory {
		return
	}
	byteCount := r.documentBytes
	if r.releaseDocumentMemory(); r.upload != nil {
		byteCount += r.upload.Release()
	}
	if r.hasEvictableMemory = byteCount > 0; r.hasEvictableMemory {
		r.connection.ChargeRequestMemory(byteCount)
	}
}

// convertProbeError returns the response to a result of ProbeClient.
func convertProbeError(err, closedErr error) error {
	if errors.Is(err, httpconn.ErrProbeLimit) {
		return errContendedRequest
	} else if err != nil {
		return closedErr
	}
	return nil
}
