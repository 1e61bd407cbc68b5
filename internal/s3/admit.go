package s3

import (
	"math"
	"time"

	"github.com/reelhouse/reelstore/internal/s3/limiter"
	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const (
	slotsPerProcessor = 96
	// abandonmentCheckWait is the wait from which a system call per request is worth the work that it may save.
	abandonmentCheckWait = 5 * time.Millisecond
	// The gateway is congested once a request has waited for maxQueueWait. While clients give up or connections are shed,
	// the limit is maxStormQueueWait, because a request has then spent most of its timeout in its client's queue.
	maxQueueWait      = 150 * time.Millisecond
	maxStormQueueWait = 20 * time.Millisecond
	// lifoDuration outlasts the interval of the listener's calls of checkCongestion.
	lifoDuration = 250 * time.Millisecond
)

var errOverloaded = s3error.New(s3error.SlowDown, "the node is overloaded; reduce the request rate")

// checkAdmission waits for a slot of the gateway, and then for the request's turn among the node's other work.
func (r *request) checkAdmission() error {
	var wait time.Duration
	r.slot, wait, r.hasSlot = r.server.limiter.Acquire(r.bucket)
	if wait >= abandonmentCheckWait && r.connection.IsClosedByClient() {
		r.server.hasAbandonedRequest.Store(true)
		return errOverloaded
	}
	if !r.hasSlot {
		r.setRetryAfter(limiter.MaxWait)
		return errOverloaded
	}
	if r.server.options.Admission == nil {
		return nil
	}
	release, retryAfter, isAdmitted := r.server.options.Admission.AdmitExternal(r.bucket)
	if !isAdmitted {
		r.setRetryAfter(retryAfter)
		return errOverloaded
	}
	r.endAdmission = release
	return nil
}

// beginTransfer precedes the streaming of a body, for which the request may wait on its client.
func (r *request) beginTransfer(isUpload bool) error {
	if !r.connection.BeginTransfer(isUpload) {
		r.setRetryAfter(limiter.MaxWait)
		return s3error.New(s3error.SlowDown, "the node has as many transfers in progress as its memory allows")
	}
	return nil
}

// releaseAdmission must precede any wait for the client.
func (r *request) releaseAdmission() {
	if r.endAdmission != nil {
		r.endAdmission()
		r.endAdmission = nil
	}
	if r.hasSlot {
		r.server.limiter.Release(r.slot)
		r.hasSlot = false
	}
}

// checkCongestion reports whether a new connection would only be refused, or add to the requests that wait.
func (s *Server) checkCongestion(isShedding bool) bool {
	maxWait := maxQueueWait
	if s.hasAbandonedRequest.Swap(false) || isShedding {
		maxWait = maxStormQueueWait
	}
	if isShedding {
		s.limiter.PreferNewest(lifoDuration)
	}
	return s.CountConnections() >= int(s.connectionLimit.Load()) || s.connectionMemory.IsExhausted() || s.limiter.GetLongestWait() >= maxWait ||
		s.options.Admission != nil && s.options.Admission.GetLoad() == math.MaxUint8
}
