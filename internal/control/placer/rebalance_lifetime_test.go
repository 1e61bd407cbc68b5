package placer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// newRebalancingFixture returns a cluster whose rebalance has started some of its moves.
func newRebalancingFixture(t *testing.T) *fixture {
	f := newFixture(t, 6, 1)
	f.addBuckets(20, "n0", "n1", "n2")
	_, err := f.StartRebalance(f.Context(), 0)
	require.NoError(t, err)
	require.NotEmpty(t, f.runPass())
	return f
}

// requireRebalanceEnd runs the remaining moves, and returns the failure of the rebalance.
func (f *fixture) requireRebalanceEnd() string {
	f.runToCompletion()
	require.Nil(f, f.MeasureRebalance(f.TakeSnapshot()))
	return f.GetRebalanceFailure()
}

func TestNewPlacerPlansTheRebalanceAfterTheOutage(t *testing.T) {
	f := newRebalancingFixture(t)
	f.view["n0"].DownSince, f.Placer = time.Now(), placer.New(f.options)
	f.runToCompletion()
	progress := f.MeasureRebalance(f.TakeSnapshot())
	require.NotNil(t, progress)
	assert.Contains(t, progress.WaitReason, "node n0 is down")

	f.view["n0"].DownSince = time.Time{}
	assert.Empty(t, f.requireRebalanceEnd())
	assert.Empty(t, placer.PlanRebalance(f.TakeSnapshot()).Moves)
}

func TestRebalanceReportsThePartitionsThatALongOutageOmits(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newRebalancingFixture(t)
		f.view["n0"].DownSince, f.Placer = time.Now(), placer.New(f.options)
		f.runToCompletion()
		time.Sleep(deadTimeout)
		assert.Contains(t, f.requireRebalanceEnd(), "left out")
	})
}

func TestRebalanceReportsSkippedMovesUntilTheNextOneCompletes(t *testing.T) {
	for name, test := range map[string]struct {
		disturb         func(*fixture)
		expectedFailure string
	}{
		"abort": {func(f *fixture) {
			moving := f.listMoving()[0]
			_, err := f.proposeConfig(f.Context(), moving.PartitionID, placer.PlanAbort(moving.Move, "test", time.Now().UnixNano()))
			require.NoError(f, err)
		}, "1 of its moves were aborted"},
		"drained destination": {func(f *fixture) { f.updateDrain(adminapi.DrainRequest{NodeID: "n3"}) }, "became impossible"},
		"cancellation":        {func(f *fixture) { require.NoError(f, f.CancelRebalance(f.Context(), time.Now().UnixNano())) }, "cancelled"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRebalancingFixture(t)
			test.disturb(f)
			assert.Contains(t, f.requireRebalanceEnd(), test.expectedFailure)
			_, err := f.StartRebalance(f.Context(), 0)
			require.NoError(t, err)
			assert.Empty(t, f.requireRebalanceEnd())
		})
	}
}
