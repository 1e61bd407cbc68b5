package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestCopyWithOnlyNoncurrentVersionsIsNotEmpty(t *testing.T) {
	config, err := routing.NewConfig(2, "clips", 1, []routing.Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, 1)
	require.NoError(t, err)
	for _, other := range []monitor.CopyReport{{}, {ObjectCount: 5, HasRowsOfEarlierEpoch: true}} {
		view := monitor.View{
			"a": {Copies: map[routing.PartitionID]monitor.CopyReport{2: other}},
			"b": {Copies: map[routing.PartitionID]monitor.CopyReport{2: {PartBytes: 100}}},
		}
		survivor, err := chooseSurvivor(config, view, "")
		require.NoError(t, err)
		require.Equal(t, routing.NodeID("b"), survivor.NodeID)
	}
}
