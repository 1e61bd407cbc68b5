package routing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestCellSourcesFollowAMove(t *testing.T) {
	config, err := routing.NewConfig(2, "clips", 1, []routing.Destination{{NodeID: "a1", Cell: 1}, {NodeID: "a2", Cell: 1}, {NodeID: "x3", Cell: 2}}, 0)
	require.NoError(t, err)
	pending, err := config.StartMove("a1", routing.Destination{NodeID: "x1", Cell: 2}, 0, 0)
	require.NoError(t, err)
	require.Equal(t, routing.Set(0b0011), pending.SelectCellSources())
	require.Equal(t, routing.Set(0b1100), pending.SelectOtherCells(routing.NewSet(0)))
	require.Equal(t, routing.Set(0b1100), pending.EnterJoint(0).SelectCellSources())

	config.SetCells(map[routing.NodeID]routing.CellID{"a1": 0, "a2": 0})
	require.Zero(t, config.SelectCellSources())
}
