package placer_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// staleFixture is a placer whose copy of the directory receives another node's command only by a refresh.
type staleFixture struct {
	*fixture
	isCancelled    bool // In the system bucket.
	refreshErr     error
	beforeProposal func(routing.PartitionID)
}

func (f *staleFixture) startDrain() { f.updateDrain(adminapi.DrainRequest{NodeID: "n0"}) }

func (f *staleFixture) startRebalance() {
	_, err := f.StartRebalance(f.Context(), 0)
	require.NoError(f, err)
}

type cancelledCommand struct{ start, applyCancellation func(*staleFixture) }

var cancelledCommands = map[string]cancelledCommand{
	"drain":     {(*staleFixture).startDrain, func(f *staleFixture) { f.nodes["n0"] = &directory.NodeRecord{Destination: f.nodes["n0"].Destination} }},
	"rebalance": {(*staleFixture).startRebalance, func(f *staleFixture) { clear(f.options.Rebalances.(memoryTable[placer.RebalanceRecord])) }},
	"limit":     {(*staleFixture).startDrain, func(f *staleFixture) { f.setMovesPerNode(0) }},
}

// runWithCommands runs test for each of the cancelledCommands in names. A pass starts one move.
func runWithCommands(t *testing.T, test func(*staleFixture), names ...string) {
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			f := &staleFixture{fixture: newFixture(t, 4, 1), beforeProposal: func(routing.PartitionID) {}}
			f.addBuckets(8, "n0", "n1", "n2")
			f.options.RefreshDirectory = func(context.Context) error {
				if f.isCancelled && f.refreshErr == nil {
					cancelledCommands[name].applyCancellation(f)
				}
				return f.refreshErr
			}
			f.options.Propose = func(ctx context.Context, partitionID routing.PartitionID, plan func(*routing.Config) (*routing.Config, error)) (*routing.Config, error) {
				f.beforeProposal(partitionID)
				return f.proposeConfig(ctx, partitionID, plan)
			}
			f.Placer = placer.New(f.options)
			cancelledCommands[name].start(f)
			test(f)
		})
	}
}

func TestStalePlacerStartsNoCancelledMove(t *testing.T) {
	runWithCommands(t, func(f *staleFixture) {
		f.isCancelled = true
		require.Empty(f, f.runPass())
		for _, config := range f.configs {
			require.EqualValues(f, 1, config.Version)
		}
	}, "drain", "rebalance", "limit")
}

func TestCommandStartsNoMoveWithoutTheSystemBucket(t *testing.T) {
	runWithCommands(t, func(f *staleFixture) {
		f.refreshErr = errors.New("no quorum")
		require.Empty(f, f.runPass())
		f.refreshErr = nil
		require.Len(f, f.runPass(), 1)
	}, "drain", "rebalance")
}

func TestPausedPlacerRestartsNoAbortedMove(t *testing.T) {
	runWithCommands(t, func(f *staleFixture) {
		f.beforeProposal = func(partitionID routing.PartitionID) {
			f.isCancelled, f.configs[partitionID] = true, f.configs[partitionID].CreateSuccessor()
		}
		f.runPass()
		require.True(f, f.isCancelled)
		for _, config := range f.configs {
			require.Zero(f, config.Move)
		}
	}, "drain", "rebalance", "limit")
}

func TestPlacerAbortsMoveThatOverlappedItsCancellation(t *testing.T) {
	runWithCommands(t, func(f *staleFixture) {
		var movedID routing.PartitionID
		f.beforeProposal = func(partitionID routing.PartitionID) { f.isCancelled, movedID = true, partitionID }
		require.Empty(f, f.runPass())
		require.Contains(f, f.configs[movedID].Move.AbortReason, "was cancelled")
	}, "drain", "rebalance")
}
