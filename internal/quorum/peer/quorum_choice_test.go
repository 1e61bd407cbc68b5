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

func TestQuorumOmitsAStallingCellmateWhileTheThirdCopyIsBetter(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		caller, config := &Caller{NodeID: "a", Health: new(health.Tracker)}, createConfig(t)
		config.SetCells(map[routing.NodeID]routing.CellID{"a": 1, "b": 2, "c": 1})
		cellmate, third := caller.GetEndpoint(config.FindSource("c")), caller.GetEndpoint(config.FindSource("b"))
		cell, withThird := routing.NewSet(0)|routing.NewSet(2), routing.NewSet(0)|routing.NewSet(1)
		cellmate.RecordInputDelay(time.Now(), 4*time.Millisecond)
		third.RecordInputDelay(time.Now(), 3*time.Millisecond)
		require.Equal(t, cell, caller.SelectQuorum(config), "both stall")
		third.RecordInputDelay(time.Now(), 500*time.Microsecond)
		require.Equal(t, withThird, caller.SelectQuorum(config))
		third.BeginRequest(health.Request{SentAt: time.Now()})
		time.Sleep(50 * time.Millisecond)
		require.Equal(t, cell, caller.SelectQuorum(config), "the third copy is silent")
	})
}
