package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/app/metrics"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// callHandler measures the calls of client methods, and turns them away during a shutdown. Calls of peer methods pass
// unchanged, so that the node takes part in quorums until it closes.
type callHandler struct {
	next        rpc.Handler
	gate        rpc.Gate // next, or nil if that is no Gate.
	requests    *metrics.Requests
	activeCount atomic.Int64
	refusal     atomic.Pointer[[]byte] // The response header for new calls, once drainCalls has begun.
}

func newCallHandler(next rpc.Handler, requests *metrics.Requests) *callHandler {
	gate, _ := next.(rpc.Gate)
	return &callHandler{next: next, gate: gate, requests: requests}
}

// FilterCall implements rpc.Gate.
func (h *callHandler) FilterCall(preview *rpc.Preview) (verdict rpc.Verdict) {
	isClientMethod := !wire.IsPeerMethod(preview.Method)
	if refusal := h.refusal.Load(); refusal != nil && isClientMethod {
		return rpc.Verdict{Refusal: *refusal}
	}
	if h.gate != nil {
		verdict = h.gate.FilterCall(preview)
	}
	if verdict.Refusal != nil && !verdict.IsAdmitted && isClientMethod {
		h.requests.ObserveRefusal(preview.Method, preview.IsPeer, verdict.Refusal)
	}
	return verdict
}

// HandleCall implements rpc.Handler.
func (h *callHandler) HandleCall(call *rpc.Call) {
	// A wait for a change lasts for seconds. It is no latency, and a shutdown need not await it.
	if !wire.IsPeerMethod(call.Method) && call.Method != wire.MethodChangeWait {
		h.activeCount.Add(1)
		respond, method, isFromPeer, receivedAt := call.Respond, call.Method, call.Principal.IsPeer, call.ReceivedAt
		var draw metrics.Draw
		if !isFromPeer { // A forwarded request counts where it entered the cluster.
			draw = h.requests.Buckets.DrawCall(&call.Request)
		}
		call.Respond = func(response rpc.Response) {
			duration := time.Since(receivedAt)
			h.requests.ObserveCall(method, isFromPeer, response.Header, duration)
			h.requests.Buckets.Observe(draw, duration)
			respond(response)
			h.activeCount.Add(-1)
		}
	}
	h.next.HandleCall(call)
}

// drainCalls refuses new calls, which clients then send to other nodes. It returns when the active calls have been answered
// or ctx ends.
func (h *callHandler) drainCalls(ctx context.Context) {
	const pollInterval = 10 * time.Millisecond
	h.refusal.Store(new(wire.Encode(wire.NewError(wire.CodeUnavailable, "the node is shutting down"))))
	for h.activeCount.Load() > 0 && clock.Sleep(ctx, pollInterval) == nil {
		continue
	}
	_ = clock.Sleep(ctx, pollInterval) // The last responses are still queued for their connections.
}
