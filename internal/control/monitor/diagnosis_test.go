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

// createView returns a view of the nodes a, b, c and so on, whose states are the letters of states: up, down, rebooted,
// confirmed after a reboot, or lost.
func createView(states string) monitor.View {
	view := monitor.View{}
	for index, state := range states {
		nodeID := routing.NodeID(rune('a' + index))
		node := &monitor.NodeView{Report: monitor.NodeReport{NodeID: nodeID}, Copies: map[routing.PartitionID]monitor.CopyReport{
			2: {PartitionID: 2, ConfigVersion: 1, HasData: true, IsLost: state == 'l', IsConfirmed: state == 'c'}}}
		if state == 'd' {
			node.DownSince = time.Now()
		} else if state != 'u' {
			node.Report.Incarnation = 1
		}
		view[nodeID] = node
	}
	return view
}

func TestDiagnoseNamesTheCommandThatEndsTheWait(t *testing.T) {
	settled, err := routing.NewConfig(2, "clips", 1, []routing.Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, 1)
	require.NoError(t, err)
	pending, err := settled.StartMove("a", routing.Destination{NodeID: "d"}, 0, 1)
	require.NoError(t, err)
	splitting, err := settled.StartSplit("m", []routing.Destination{{NodeID: "d"}, {NodeID: "e"}, {NodeID: "f"}}, 1)
	require.NoError(t, err)
	rebuilding, err := settled.ForceRebuild(routing.Destination{NodeID: "a"}, []routing.Destination{{NodeID: "b"}, {NodeID: "c"}}, 1)
	require.NoError(t, err)
	for _, expected := range []struct {
		config          *routing.Config
		states          string
		health          adminapi.Health
		reason, command string
	}{
		{settled, "uuu", adminapi.HealthOK, "", ""},
		{settled, "udu", adminapi.HealthDegraded, "b is down", "reelstore bucket move clips --from b"},
		{settled, "uul", adminapi.HealthDegraded, "c lost its disk", ""},
		{settled, "udr", adminapi.HealthWaiting, "start b, or confirm", "reelstore node confirm-disk c"},
		{settled, "rdr", adminapi.HealthWaiting, "a has restarted", "reelstore node confirm-disk a && reelstore node confirm-disk c"},
		{settled, "udc", adminapi.HealthWaiting, "recover by themselves", ""},
		{settled, "rrr", adminapi.HealthWaiting, "recover by themselves", ""},
		{settled, "rrl", adminapi.HealthWaiting, "recover by themselves", ""},
		{settled, "udl", adminapi.HealthWaiting, "start b; if that is impossible", "reelstore bucket force-recover clips --destroyed b"},
		{settled, "udd", adminapi.HealthWaiting, "start b or c", "reelstore bucket force-recover clips --destroyed b,c"},
		{settled, "ull", adminapi.HealthWaiting, "too few copies are intact", "reelstore bucket force-recover clips"},
		{settled, "ddd", adminapi.HealthWaiting, "no copy is reachable", ""},
		{pending, "uuuu", adminapi.HealthMoving, "moving from a to d", ""},
		{pending, "uuud", adminapi.HealthMoving, "d, which is down", "reelstore bucket abort-move clips"},
		{pending.EnterJoint(1), "uudd", adminapi.HealthWaiting, "new set", "reelstore bucket abort-move clips"},
		{splitting, "uuuuuu", adminapi.HealthMoving, `splitting at "m" to d, e, f`, ""},
		{splitting, "uuuudd", adminapi.HealthMoving, "e (down)", "reelstore bucket abort-move clips"},
		{splitting.EnterJointSplit(), "uuuuud", adminapi.HealthMoving, "f (down)", "reelstore bucket abort-move clips"},
		{splitting.EnterJointSplit(), "uuuudd", adminapi.HealthWaiting, "e (down)", "reelstore bucket abort-move clips"},
		{splitting.EnterJointSplit(), "udduuu", adminapi.HealthWaiting, "start b or c", "reelstore bucket force-recover clips --destroyed b,c"},
		{rebuilding, "rud", adminapi.HealthWaiting, "start c, or confirm", "reelstore node confirm-disk a"},
		{rebuilding, "urd", adminapi.HealthWaiting, "start c, or confirm", "reelstore node confirm-disk b"},
		{rebuilding, "ruu", adminapi.HealthWaiting, "recover by themselves", ""},
		{rebuilding, "urr", adminapi.HealthWaiting, "recover by themselves", ""},
		{rebuilding, "udd", adminapi.HealthWaiting, "start b or c", "reelstore bucket force-recover clips --destroyed b,c"},
		{rebuilding, "rdd", adminapi.HealthWaiting, "start b or c", "reelstore bucket force-recover clips --destroyed b,c"},
		{rebuilding, "duu", adminapi.HealthWaiting, "start a", "reelstore bucket force-recover clips --destroyed a"},
		{settled.ChangeStatus(routing.StatusSealed), "uuu", adminapi.HealthWaiting, "sealed", "reelstore bucket delete clips"},
	} {
		actual := createView(expected.states).DiagnoseBucket(expected.config, time.Now(), time.Minute)
		assert.Equal(t, expected.health, actual.Health, expected.states)
		assert.Contains(t, actual.Reason, expected.reason, expected.states)
		assert.Equal(t, expected.command, actual.Command, expected.states)
	}
}

func TestSystemBucketWithOneLostDiskNeedsNoForcedRecovery(t *testing.T) {
	config, err := routing.NewConfig(routing.SystemBucketID, routing.SystemBucketName, 1, []routing.Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, 1)
	require.NoError(t, err)
	view := createView("rrl")
	for _, node := range view {
		node.Copies[routing.SystemBucketID] = node.Copies[2]
	}
	condition := view.DiagnoseBucket(config, time.Now(), time.Minute)
	require.Equal(t, "reelstore node confirm-disk a && reelstore node confirm-disk b", condition.Command)
	require.Contains(t, condition.Reason, "start every node")
}

func TestCopiedSurvivorOfRebuildNeedsConfirmation(t *testing.T) {
	settled, err := routing.NewConfig(2, "clips", 1, []routing.Destination{{NodeID: "a"}, {NodeID: "b"}, {NodeID: "c"}}, 1)
	require.NoError(t, err)
	rebuilding, err := settled.ForceRebuild(routing.Destination{NodeID: "a"}, []routing.Destination{{NodeID: "b"}, {NodeID: "c"}}, 1)
	require.NoError(t, err)
	view := createView("luu")
	report := view["a"].Copies[2]
	report.IsConfirmable = true
	view["a"].Copies[2] = report
	assert.Equal(t, "reelstore node confirm-disk a", view.DiagnoseBucket(rebuilding, time.Now(), time.Hour).Command)
}
