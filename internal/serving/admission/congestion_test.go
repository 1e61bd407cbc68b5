package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/overload"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// offerDelayedRequests sends the sampled requests of a peer and of new connections for a second, and counts the throttles.
func offerDelayedRequests(controller *Controller, utilization float64, clientDelay, peerDelay time.Duration) (throttleCount int) {
	offerLoad(time.Second, func(millisecond int) {
		controller.SetUtilization(utilization)
		peer := &testConnection{controller: controller}
		peer.filterRequest(rpc.Preview{Method: wire.MethodPing, IsPeer: true, IsTransitSample: true, TransitDelay: peerDelay})
		preview := previewGet(1+millisecond, false)
		preview.IsTransitSample, preview.TransitDelay = true, clientDelay
		if (&testConnection{controller: controller}).filterRequest(preview).Throttle > 0 {
			throttleCount++
		}
	})
	return throttleCount
}

func TestCongestedNetworkThrottlesConnectionsBeforeTheirInputIsLate(t *testing.T) {
	const delay = overload.LateInputWait / 2
	for name, test := range map[string]struct {
		utilization            float64
		clientDelay, peerDelay time.Duration
		isExpected             bool
	}{
		"congested":      {1, delay, delay, true},
		"idle processor": {0.5, delay, delay, false},
		"slow clients":   {1, delay, 0, false},
		"slow peer":      {1, 0, delay, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				controller, _ := newBottleneckController(t, serviceTime, false)
				require.Equal(t, test.isExpected, offerDelayedRequests(controller, test.utilization, test.clientDelay, test.peerDelay) > 0)
				require.Equal(t, test.isExpected, controller.GetCongestion() > 1)
				time.Sleep(time.Second)
				require.Zero(t, controller.GetCongestion())
				time.Sleep(5 * time.Second)
				require.False(t, controller.IsLimitingClients())
			})
		})
	}
}

func TestSaturatedNodeWithManyConnectionsDelaysHedges(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		controller, _ := newBottleneckController(t, serviceTime, false)
		controller.SetUtilization(1)
		require.False(t, controller.ShouldDelayHedges(), "a node with few connections has no samples")
		offerDelayedRequests(controller, 1, 0, 0)
		require.True(t, controller.ShouldDelayHedges())
		offerDelayedRequests(controller, 0.5, 0, 0)
		require.False(t, controller.ShouldDelayHedges())
	})
}
