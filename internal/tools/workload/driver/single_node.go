package driver

import (
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// singleNodeTransport reaches only the node at address.
type singleNodeTransport struct {
	rpc.Transport
	address string
}

func (t singleNodeTransport) Send(address string, request rpc.Request, onResponse func(rpc.Response, error)) {
	if address != t.address {
		onResponse(rpc.Response{}, rpc.ErrNotSent)
		return
	}
	t.Transport.Send(address, request, onResponse)
}

// NewSingleNode returns a native driver that sends every request to the source at address, so that concurrent requests
// share one connection and none is hedged.
func NewSingleNode(poolOptions rpc.PoolOptions, options dispatch.Options, address string) Driver {
	pool := newPool(poolOptions)
	options.Transport, options.Seeds, options.LocalAddress = singleNodeTransport{pool, address}, []string{address}, address
	return newNative(pool, options)
}
