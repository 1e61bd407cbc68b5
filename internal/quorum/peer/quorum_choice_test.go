package peer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestQuorumIncludesTheCellmateUnlessItIsSilent(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		caller, config := &Caller{NodeID: "a", Health: new(health.Tracker)}, createConfig(t)
		config.SetCells(map[routing.NodeID]routing.CellID{"a": 1, "b": 2, "c": 1})
		caller.GetEndpoint(config.FindSource("c")).BeginRequest(health.Request{SentAt: time.Now()})
		time.Sleep(10 * time.Millisecond)
		require.Equal(t, routing.NewSet(0)|routing.NewSet(2), caller.SelectQuorum(config))
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, routing.NewSet(0)|routing.NewSet(1), caller.SelectQuorum(config))
	})
}
