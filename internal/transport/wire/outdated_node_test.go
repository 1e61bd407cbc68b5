package wire

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func TestOutdatedNodeIsRefusedAndCommandLineIsServed(t *testing.T) {
	for name, test := range map[string]struct {
		request  rpc.Request
		isServed bool
	}{
		"peer method":       {rpc.Request{Method: MethodProbe}, false},
		"forwarded request": {rpc.Request{Method: MethodAdmin, Recipient: rpc.Recipient{ClusterID: 1, NodeHash: HashNodeID("a")}}, false},
		"command":           {rpc.Request{Method: MethodAdmin}, true},
	} {
		mux := &Mux{Identity: NewIdentity("a")}
		Register(mux, test.request.Method, func(context.Context, *rpc.Call, *Fence) (Reply, error) { return Reply{}, nil })
		mux.RegisterNonBlocking(test.request.Method, func(*rpc.Call, func(*rpc.Call)) bool { return true })
		var err error
		call := &rpc.Call{Request: test.request, Principal: rpc.Principal{IsPeer: true}, UsesClientProtocol: true, ReceivedAt: time.Now(),
			Respond: func(response rpc.Response) { _, err = DecodeResponse(response, nil) }}
		call.Header, call.Timeout = Encode(new(Fence)), time.Minute
		require.Equal(t, test.isServed, mux.TryServeCall(call, nil), name)
		if mux.ServeCall(t.Context(), call); test.isServed {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "earlier release", name)
		}
		require.Zero(t, mux.Identity.GetClusterID(), name)
	}
}
