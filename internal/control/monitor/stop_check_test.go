package monitor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestCheckStopCountsOnlyCurrentVoters(t *testing.T) {
	settled, err := routing.NewConfig(2, "clips", 1, []routing.Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, 1)
	require.NoError(t, err)
	moving, err := settled.StartMove("c", routing.Destination{NodeID: "d"}, 0, 1)
	require.NoError(t, err)
	moving.Sources[moving.FindIndex("c")].State, moving.Sources[moving.FindIndex("d")].State = routing.StateLeaving, routing.StateJoining
	splitting, err := settled.StartSplit("m", []routing.Destination{{NodeID: "d"}, {NodeID: "e"}, {NodeID: "f"}}, 1)
	require.NoError(t, err)
	splitting.Split.Step = routing.SplitJoint
	since := time.Now()
	for _, test := range []struct {
		config         *routing.Config
		states         string // See createView.
		stoppedIDs     []routing.NodeID
		modify         func(*monitor.NodeView, *monitor.CopyReport) // Applies to node b.
		expectedReason string
	}{
		{settled, "uuu", []routing.NodeID{"a"}, nil, ""},
		{settled, "duu", []routing.NodeID{"a"}, nil, ""},
		{settled, "uduu", []routing.NodeID{"d"}, nil, ""},
		{settled, "udd", []routing.NodeID{"d"}, nil, "b is down; c is down"},
		{settled, "uuu", []routing.NodeID{"a", "b"}, nil, "a would stop; b would stop"},
		{settled, "udu", []routing.NodeID{"a"}, nil, "a would stop; b is down"},
		{settled, "uru", []routing.NodeID{"a"}, nil, "b has restarted"},
		{settled, "ulu", []routing.NodeID{"a"}, nil, "b lost its disk"},
		{settled, "uuu", []routing.NodeID{"a"}, func(node *monitor.NodeView, _ *monitor.CopyReport) { node.PolledAt = since.Add(-1) }, "b is down"},
		{settled, "uuu", []routing.NodeID{"a"}, func(_ *monitor.NodeView, report *monitor.CopyReport) { report.IsVoter = false }, "b has restarted"},
		{settled, "uuu", []routing.NodeID{"a"}, func(_ *monitor.NodeView, report *monitor.CopyReport) { report.Lag.Duration = time.Minute }, "b lags by 1m"},
		{settled, "uuu", []routing.NodeID{"a"}, func(_ *monitor.NodeView, report *monitor.CopyReport) { report.HasUnrepairedDamage = true }, "b has damaged"},
		{settled, "uuu", []routing.NodeID{"a"}, func(_ *monitor.NodeView, report *monitor.CopyReport) { report.ConfigVersion++ }, "the directory still has"},
		{settled, "uuu", []routing.NodeID{"a"}, func(node *monitor.NodeView, _ *monitor.CopyReport) { node.Report.IsNearlyFull = true }, "the disk of b is nearly full"},
		{settled, "uuu", []routing.NodeID{"b"}, func(node *monitor.NodeView, _ *monitor.CopyReport) { node.Report.IsNearlyFull = true }, ""},
		{moving, "uuuu", []routing.NodeID{"a"}, nil, ""},
		{moving, "uuud", []routing.NodeID{"a"}, nil, "d is down"},
		{splitting, "uuuuuu", []routing.NodeID{"d"}, nil, ""},
		{splitting, "uuuudu", []routing.NodeID{"d"}, nil, "keys of its split"},
	} {
		view := createView(test.states)
		for nodeID, node := range view {
			report := node.Copies[2]
			node.PolledAt, report.ConfigVersion, report.IsVoter = since, test.config.Version, node.Report.Incarnation == 0
			if nodeID == "b" && test.modify != nil {
				test.modify(node, &report)
			}
			node.Copies[2] = report
		}
		check := view.CheckStop([]*routing.Config{test.config}, test.stoppedIDs, since)
		assert.Equal(t, test.expectedReason == "", check.IsSafe, "%s without %v: %s", test.states, test.stoppedIDs, check.Reason)
		assert.Contains(t, check.Reason, test.expectedReason)
	}
}
