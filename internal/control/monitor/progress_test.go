package monitor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func createSettledConfig(t *testing.T) *routing.Config {
	config, err := routing.NewConfig(2, "clips", 1, []routing.Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, 1)
	require.NoError(t, err)
	return config
}

func TestMoveShareCountsChunksOfIncompleteObject(t *testing.T) {
	config, err := createSettledConfig(t).StartMove("a", routing.Destination{NodeID: "d"}, 0, 1)
	require.NoError(t, err)
	complete := monitor.CopyReport{ObjectCount: 1, ByteCount: 100 << 20}
	for expected, incoming := range map[float64]monitor.CopyReport{0.91: {UnreferencedBytes: 91 << 20}, 0.99: {UnreferencedBytes: 200 << 20}, 1: complete} {
		view := createView("uuuu")
		view["a"].Copies[2], view["d"].Copies[2] = complete, incoming
		assert.InDelta(t, expected, view.DiagnoseBucket(config, time.Now(), time.Minute).MoveShare, 0.001)
	}
}

func TestMoveShareOfBucketIsThatOfSlowestPartition(t *testing.T) {
	var total adminapi.Condition
	for _, share := range []float64{1, 0.2, 0, 0.5} {
		total.AddPartition(routing.Interval{}, &adminapi.Condition{Health: adminapi.HealthMoving, MoveShare: share})
	}
	assert.InDelta(t, 0.2, total.MoveShare, 0.001)
}

func TestCountIsUnknownWithoutReportedCopy(t *testing.T) {
	config, view := createSettledConfig(t), createView("ddd")
	for _, node := range view {
		assert.False(t, view.DiagnoseBucket(config, time.Now(), time.Minute).IsCountUnknown)
		node.Copies = nil
	}
	assert.True(t, view.DiagnoseBucket(config, time.Now(), time.Minute).IsCountUnknown)
}
