package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

func TestOnlyASourceOutsideTheQuorumOfAPacingNodeIsDeferrable(t *testing.T) {
	loop, err := rpc.NewEventLoop()
	require.NoError(t, err)
	defer loop.Close()
	config, caller := createConfig(t), &Caller{NodeID: "a", EventLoop: loop, Health: new(health.Tracker)}
	require.Zero(t, caller.SelectDeferrable(config))

	loop.FixWriteInterval(rpc.MaxWriteInterval)
	caller.Health.GetEndpoint("b").RecordOutcome(time.Now(), false)
	require.Equal(t, routing.NewSet(config.FindIndex("b")), caller.SelectDeferrable(config))
}
