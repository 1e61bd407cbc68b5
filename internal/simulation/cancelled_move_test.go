package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/knownbug"
	"github.com/reelhouse/reelstore/internal/routing"
)

// cancelDuringProposal runs start, and crashes the placer once only the source on a has accepted its move. It runs cancel
// while that source cannot finish the proposal.
func (s *scenario) cancelDuringProposal(start, cancel func() error) {
	s.waitForRegistration()
	isMove := matchProposal((*routing.Config).IsMoving)
	dropped := s.network.dropMessages(isMove, matchReceiver("b", "c"))
	require.NoError(s.t, start())
	s.waitForCapture(dropped)
	s.crashMachines(systemNames...)
	s.startMachines(systemNames...)
	time.Sleep(observationTime) // The sources of the system bucket resume.
	require.NoError(s.t, cancel())
	require.False(s.t, s.getConfig().IsMoving())
	dropped.releaseMessages()
}

// requireMoveCancelled waits for the end of a move of one of partitionIDs.
func (s *scenario) requireMoveCancelled(expectedReason string, partitionIDs ...routing.PartitionID) {
	var config *routing.Config
	s.waitForCondition("a move has ended", func() bool {
		s.observeMachines()
		for _, partitionID := range partitionIDs {
			if config = s.monitor.getNewestByID(partitionID); config.Move.EndedAt != 0 {
				return true
			}
		}
		return false
	})
	require.Equal(s.t, "abc", formatSources(config))
	require.Equal(s.t, expectedReason, config.Move.AbortReason)
}

func TestMoveOfCancelledDrainIsAbortedAfterPlacerCrash(t *testing.T) {
	for name, tested := range map[string]struct{ isScheduled, isDirectoryStale bool }{
		"immediate": {}, "scheduled": {isScheduled: true}, "stale directory": {isDirectoryStale: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				request := adminapi.DrainRequest{NodeID: "a"}
				if tested.isScheduled {
					request.At = time.Now().Add(time.Hour)
				}
				updateDrain := func() error {
					_, err := s.newAdminVia("f").DrainNode(s.t.Context(), request)
					return err
				}
				s.cancelDuringProposal(updateDrain, func() error {
					if tested.isDirectoryStale {
						for _, name := range []string{"d", "e"} {
							s.waitForCheck(func() error { return s.getMachine(name).getNode().Directory.Refresh(s.t.Context()) })
						}
						s.blockDirectoryFeed("d", "e")
					}
					request.ShouldCancel = true
					return updateDrain()
				})
				s.requireMoveCancelled("the drain was cancelled", s.partitionID)
			})
		})
	}
}

func TestMoveOfCancelledRebalanceIsAbortedAfterPlacerCrash(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var partitionIDs []routing.PartitionID
		for _, bucket := range []string{"first", "second", "third", "fourth"} {
			config, err := s.createBucket("e", bucket, []string{"a", "b", "c"})
			require.NoError(s.t, err)
			partitionIDs = append(partitionIDs, config.PartitionID)
			put := s.newLargePut()
			put.bucket = bucket
			require.NoError(s.t, s.newClientVia(stepTimeout).writeObject(put))
		}
		updateRebalance := func(request adminapi.RebalanceRequest) error {
			_, err := s.newAdminVia("f").Rebalance(s.t.Context(), request)
			return err
		}
		s.cancelDuringProposal(func() error { return updateRebalance(adminapi.RebalanceRequest{}) },
			func() error { return updateRebalance(adminapi.RebalanceRequest{ShouldCancel: true}) })
		s.requireMoveCancelled("the rebalance was cancelled", partitionIDs...)
	})
}

func TestMoveFollowsPostponedDrainAfterPlacerCrash(t *testing.T) {
	var config *routing.Config
	runScenario(t, func(s *scenario) {
		drainAt := func(switchAt time.Time) error {
			_, err := s.newAdminVia("f").DrainNode(s.t.Context(), adminapi.DrainRequest{NodeID: "a", At: switchAt})
			return err
		}
		s.cancelDuringProposal(func() error { return drainAt(time.Time{}) }, func() error { return drainAt(time.Now().Add(time.Hour)) })
		s.waitForCondition("a move has started", func() bool { return s.getConfig().Move.From == "a" })
		time.Sleep(observationTime)
		config = s.getConfig()
	})
	knownbug.AllowFailure(t, "A move can miss a later `--at` of its drain or rebalance", func(t require.TestingT) { require.NotNil(t, config.FindSource("a")) })
}
