package s3

import (
	"math"
	"time"

	"github.com/reelhouse/reelstore/internal/s3/s3error"
)

const (
	// maxMemoryWait is how long a request waits for memory, and its retry-after if there is none. Clients time out after 3 s.
	maxMemoryWait = 1500 * time.Millisecond
	// abandonmentCheckWait is the wait from which a system call per request is worth the work that it may save.
	abandonmentCheckWait = 5 * time.Millisecond
	// The gateway is congested once a request must wait for maxQueueWait. While clients give up or connections are shed,
	// the limit is maxStormQueueWait, because a request has then spent most of its timeout in its client's queue.
	maxQueueWait      = 150 * time.Millisecond
	maxStormQueueWait = 20 * time.Millisecond
)

var errOverloaded = s3error.New(s3error.SlowDown, "the node is overloaded; reduce the request rate")

// checkAdmission waits for the request's turn among the node's other work.
func (r *request) checkAdmission() error {
	if r.server.options.Admission == nil {
		return nil
	}
	startedAt := time.Now()
	release, retryAfter, isAdmitted := r.server.options.Admission.AdmitExternal(r.bucket)
	r.endAdmission = release
	if time.Since(startedAt) >= abandonmentCheckWait && r.connection.IsClosedByClient() {
		r.server.hasAbandonedRequest.Store(true)
		return errOverloaded
	}
	if !isAdmitted {
		r.setRetryAfter(retryAfter)
		return errOverloaded
	}
	return nil
}

// beginTransfer precedes the streaming of a body, for which the request may wait on its client.
func (r *request) beginTransfer(isUpload bool) error {
	if !r.connection.BeginTransfer(isUpload) {
		r.setRetryAfter(maxMemoryWait)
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
}

// checkCongestion reports whether a new connection would only be refused, or add to the requests that wait.
func (s *Server) checkCongestion(isShedding bool) bool {
	maxWait := maxQueueWait
	if s.hasAbandonedRequest.Swap(false) || isShedding {
		maxWait = maxStormQueueWait
	}
	admission := s.options.Admission
	return s.CountConnections() >= int(s.connectionLimit.Load()) || s.connectionMemory.IsExhausted() ||
		admission != nil && (admission.EstimateExternalWait() >= maxWait || admission.GetLoad() == math.MaxUint8)
}
