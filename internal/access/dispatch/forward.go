package dispatch

import (
	"context"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Forward sends a client's request to the sources of config, and returns the encoded reply message, which may be nil. It overwrites the request's Target.
// GetRequest and GetChunkRequest are forwarded by GetFromSources and GetChunkFromSources.
func (d *Dispatcher) Forward(ctx context.Context, config *routing.Config, request wire.Message, body []byte) (msgp.Marshaler, error) {
	var c *call
	switch request := request.(type) {
	case *wire.TokenRequest:
		c = d.createTokenCall(config.Name, request)
	case *wire.PutRequest:
		c = createPutCall(request, body)
	case *wire.PutChunkRequest:
		c = createPutChunkCall(request, body)
	case *wire.RenewBlobRequest:
		c = createRenewBlobCall(request)
	case *wire.ListRequest:
		c = createListCall(request)
	case *wire.GetVersionRequest:
		c = createGetVersionCall(request)
	case *wire.ChangeVersionRequest:
		c = createChangeVersionCall(request)
	case *wire.WatchRequest:
		c = createWatchCall(request)
	default:
		return nil, wire.NewError(wire.CodeInvalid, "a request of type %T cannot be forwarded", request)
	}
	var reply msgp.Marshaler
	c.bucketName, c.config, c.isForwarded, c.deadline = config.Name, config, true, d.computeDeadline(ctx)
	c.decodeReply = func(header, _ []byte) error {
		if len(header) > 0 {
			reply = msgp.Raw(header)
		}
		return nil
	}
	var err error
	switch c.method {
	case wire.MethodToken, wire.MethodPut:
		err = d.forwardWrite(ctx, c)
	case wire.MethodChangeVersion:
		err = d.executeChange(ctx, c)
	default:
		_, err = d.executeCall(ctx, c)
	}
	return reply, err
}
