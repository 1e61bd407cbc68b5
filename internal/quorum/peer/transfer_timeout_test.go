package peer

import (
	"testing"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
	"github.com/stretchr/testify/require"
)

func TestTransferTimeoutFollowsTheSlowestRecentRequest(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		const batchDuration = 20 * time.Second
		caller := new(Caller)
		for _, expected := range []time.Duration{3 * time.Second, 9 * time.Second, 27 * time.Second, 3 * batchDuration, 3 * batchDuration} {
			timeout := caller.GetTransferTimeout("slow")
			require.Equal(t, expected, timeout)
			caller.transferTimeouts.recordDuration("slow", min(timeout, batchDuration))
			caller.transferTimeouts.recordDuration("slow", time.Millisecond)
		}
		require.Equal(t, minTransferTimeout, caller.GetTransferTimeout("other"))
		time.Sleep(timeoutLifetimeFactor * 3 * batchDuration)
		require.Equal(t, minTransferTimeout, caller.GetTransferTimeout("slow"))
	})
}

// timingOutPeers answers only the pings to the address "slow".
type timingOutPeers struct{ heldRequests }

func (timingOutPeers) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	if address == "slow" && request.Method == wire.MethodPing {
		done(wire.EncodeResponse(new(wire.Reply), nil), nil)
		return
	}
	time.AfterFunc(request.Timeout, func() { done(rpc.Response{}, rpc.ErrTimeout) })
}

func TestOutageDoesNotRaiseTransferTimeout(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		caller := &Caller{Transport: timingOutPeers{}, Health: new(health.Tracker)}
		for address, expected := range map[string]time.Duration{"slow": timeoutFactor * minTransferTimeout, "silent": minTransferTimeout} {
			request := rpc.Request{Method: wire.MethodFeed, Timeout: minTransferTimeout}
			caller.GetTransport(routing.NodeID(address)).Send(address, request, func(rpc.Response, error) {})
			time.Sleep(3 * minTransferTimeout)
			require.Equal(t, expected, caller.GetTransferTimeout(address), address)
		}
	})
}
