package rpc

import "time"

// maxParkedBytes bounds the parked calls of one connection. Above it, requests are discarded and time out.
const maxParkedBytes = maxQueuedBytes

// parkedCalls are the requests of a two-way connection that wait for its response backlog to drain. Such a connection is
// always read: if both sides stopped reading, neither backlog would drain.
type parkedCalls struct {
	calls     []*Call
	byteCount int
}

func getCallSize(call *Call) int { return frameOverhead + len(call.Header) + len(call.Body) }

// startOrParkCall keeps the calls in order.
func (r *requestReader) startOrParkCall(call *Call) {
	if c := r.connection; c.caller.Load() == nil || len(r.parked.calls) == 0 && c.checkCapacity(r.session) {
		r.server.options.Handler.HandleCall(call)
		return
	}
	r.parked.calls = append(r.parked.calls, call)
	r.parked.byteCount += getCallSize(call)
}

// mayReadFrame starts the parked calls for which there is capacity, and reports whether the next frame may be read.
func (r *requestReader) mayReadFrame() bool {
	c, parked := r.connection, &r.parked
	if c.caller.Load() == nil {
		return r.frames.position != 0 || c.checkCapacity(r.session)
	}
	for len(parked.calls) > 0 && c.checkCapacity(r.session) {
		call := parked.calls[0]
		parked.calls[0], parked.calls = nil, parked.calls[1:]
		parked.byteCount -= getCallSize(call)
		if time.Since(call.ReceivedAt) < call.Timeout {
			r.server.options.Handler.HandleCall(call)
		} else {
			r.server.expiredCount.Add(1)
			c.callCount.Add(-1)
		}
	}
	return true
}
