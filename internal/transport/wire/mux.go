package wire

import (
	"context"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// Mux routes calls to the handlers of their methods. All handlers are registered before the first call.
type Mux struct {
	// Identity decides which calls are meant for this node.
	Identity *Identity

	handlers            [256]func(context.Context, *rpc.Call) (Reply, error)
	nonBlockingHandlers [256]NonBlockingHandler
}

// NonBlockingHandler serves the common case of a method on the goroutine that received the call, which saves the
// wake-ups of a worker. If it returns false it has done nothing. Otherwise it responds, at once or later, or passes the
// call to requeue, which must lead to the method's ordinary handler.
type NonBlockingHandler func(call *rpc.Call, requeue func(*rpc.Call)) (isTaken bool)

// RegisterNonBlocking makes TryServeCall offer the calls of method to handle.
func (m *Mux) RegisterNonBlocking(method rpc.Method, handle NonBlockingHandler) {
	m.nonBlockingHandlers[method] = handle
}

// TryServeCall is the NonBlockingHandler of all methods.
func (m *Mux) TryServeCall(call *rpc.Call, requeue func(*rpc.Call)) (isTaken bool) {
	handle := m.nonBlockingHandlers[call.Method]
	return handle != nil && (call.Principal.IsPeer || !IsPeerMethod(call.Method)) && !isFromOutdatedNode(call) &&
		m.Identity.acceptCall(call) && handle(call, requeue)
}

// Register makes handle serve method. handle may block until ctx ends, which is at the request's timeout.
func Register[Request any, Pointer interface {
	*Request
	msgp.Unmarshaler
}](mux *Mux, method rpc.Method, handle func(ctx context.Context, call *rpc.Call, request Pointer) (Reply, error)) {
	mux.handlers[method] = func(ctx context.Context, call *rpc.Call) (Reply, error) {
		request := Pointer(new(Request))
		if _, err := request.UnmarshalMsg(call.Header); err != nil {
			return Reply{}, NewError(CodeInvalid, "malformed header for method %d: %v", method, err)
		}
		return handle(ctx, call, request)
	}
}

// ServeCall runs the handler of call on the calling goroutine and responds.
func (m *Mux) ServeCall(ctx context.Context, call *rpc.Call) {
	var reply Reply
	var err error
	switch handle := m.handlers[call.Method]; {
	case isFromOutdatedNode(call):
		err = errOutdatedNode
	case !m.Identity.acceptCall(call):
		err = m.Identity.refuseCall(call)
	case handle == nil:
		err = NewError(CodeInvalid, "unknown method %d", call.Method)
	case IsPeerMethod(call.Method) && !call.Principal.IsPeer:
		err = NewError(CodeDenied, "method %d requires the cluster secret", call.Method)
	case call.Principal.Grant != nil && call.Method == MethodInspect:
		err = NewError(CodeDenied, "temporary credentials cannot inspect buckets")
	default:
		ctx := &deadlineContext{parent: ctx, deadline: ComputeDeadline(call)}
		reply, err = handle(ctx, call)
		ctx.cancel()
		if prefix := call.Principal.Grant.GetPrefix(); prefix != "" {
			err = ClipConfigs(prefix, &reply, err)
		}
	}
	call.Respond(EncodeResponse(&reply, err))
}

// A coordinator leaves one replyMarginDivisor-th of a client's timeout, and at most maxReplyMargin, for the reply.
const (
	replyMarginDivisor = 16
	maxReplyMargin     = 50 * time.Millisecond
)

// ComputeDeadline returns when the work on call ends. For a client's operation that precedes the client's own deadline,
// so that the reply, which names the sources that have not answered, still reaches it.
func ComputeDeadline(call *rpc.Call) time.Time {
	if IsPeerMethod(call.Method) || call.Method == MethodAdmin {
		return call.ReceivedAt.Add(call.Timeout)
	}
	return call.ReceivedAt.Add(call.Timeout - min(call.Timeout/replyMarginDivisor, maxReplyMargin))
}
