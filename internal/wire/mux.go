package wire

import (
	"context"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/rpc"
)

// Mux routes calls to the handlers of their methods. All handlers are registered before the first call.
type Mux struct {
	handlers [256]func(context.Context, *rpc.Call) (Reply, error)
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
	case handle == nil:
		err = NewError(CodeInvalid, "unknown method %d", call.Method)
	case IsPeerMethod(call.Method) && !call.Principal.IsPeer:
		err = NewError(CodeDenied, "method %d requires the cluster secret", call.Method)
	default:
		ctx, cancel := context.WithDeadline(ctx, call.ReceivedAt.Add(call.Timeout))
		reply, err = handle(ctx, call)
		cancel()
	}
	call.Respond(EncodeResponse(&reply, err))
}
