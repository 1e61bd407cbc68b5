package peer

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// refusingTransport fails every request at once, until isUp is set.
type refusingTransport struct {
	rpc.Transport
	isUp         atomic.Bool
	requestCount atomic.Int32
}

func (r *refusingTransport) Send(_ string, _ rpc.Request, done func(rpc.Response, error)) {
	if r.requestCount.Add(1); r.isUp.Load() {
		done(wire.EncodeResponse(new(wire.Reply), nil), nil)
	} else {
		done(rpc.Response{}, rpc.ErrNotSent)
	}
}

func TestFailedCellmateIsAvoidedUntilItAnswersAPing(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		transport, config := new(refusingTransport), createConfig(t)
		caller := &Caller{NodeID: "a", Transport: transport, Health: new(health.Tracker)}
		config.SetCells(map[routing.NodeID]routing.CellID{"a": 1, "b": 2, "c": 1})
		caller.Health.GetEndpoint("c").RecordOutcome(time.Now(), false)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, routing.NewSet(0)|routing.NewSet(1), caller.SelectQuorum(config))
			require.Equal(t, routing.NewSet(2), caller.SelectAvoided(config))
		}
		require.InDelta(t, 9, transport.requestCount.Load(), 1)

		transport.isUp.Store(true)
		time.Sleep(2 * time.Second)
		require.Zero(t, caller.SelectAvoided(config))
		require.Equal(t, routing.NewSet(0)|routing.NewSet(2), caller.SelectQuorum(config))
	})
}
