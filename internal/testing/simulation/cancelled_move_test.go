package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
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
						s.freezeDirectories("d", "e")
					}
					request.ShouldCancel = true
					return updateDrain()
				})
				s.requireMoveCancelled("the drain was cancelled", s.partitionID)
			})
		})
	}
}

func (s *scenario) createImbalance() []routing.PartitionID {
	var partitionIDs []routing.PartitionID
	for _, bucket := range []string{"first", "second", "third", "fourth"} {
		config, err := s.createBucket("e", bucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
		partitionIDs = append(partitionIDs, config.PartitionID)
		put := s.newLargePut()
		put.bucket = bucket
		require.NoError(s.t, s.newClientVia(stepTimeout).writeObject(put))
	}
	return partitionIDs
}

func TestMoveOfCancelledRebalanceIsAbortedAfterPlacerCrash(t *testing.T) {
	runScenario(t, func(s *scenario) {
		partitionIDs := s.createImbalance()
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
	for name, isDirectoryStale := range map[string]bool{"current directory": false, "stale directory": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				drainAt := func(switchAt time.Time) error {
					_, err := s.newAdminVia("f").DrainNode(s.t.Context(), adminapi.DrainRequest{NodeID: "a", At: switchAt})
					return err
				}
				switchAt := time.Now().Add(time.Hour)
				s.cancelDuringProposal(func() error { return drainAt(time.Time{}) }, func() error {
					if isDirectoryStale {
						s.freezeDirectories("d", "e")
					}
					return drainAt(switchAt)
				})
				s.waitForCondition("a move has started", func() bool { return s.getConfig().Move.From == "a" })
				time.Sleep(observationTime)
				require.NotNil(s.t, s.getConfig().FindSource("a"))
				require.Equal(s.t, switchAt.UnixNano(), s.getConfig().Move.ScheduledAt)

				_, err := s.newAdminVia("f").MoveBucket(s.t.Context(), adminapi.MoveRequest{Name: mainBucket, From: "a"})
				require.NoError(s.t, err)
				s.waitForCondition("the operator's time has replaced the drain's", func() bool { return s.getConfig().FindSource("a") == nil })
			})
		})
	}
}

func TestMoveFollowsPostponedRebalanceAfterPlacerCrash(t *testing.T) {
	runScenario(t, func(s *scenario) {
		partitionIDs, switchAt := s.createImbalance(), time.Now().Add(time.Hour)
		rebalanceAt := func(switchAt time.Time) error {
			_, err := s.newAdminVia("f").Rebalance(s.t.Context(), adminapi.RebalanceRequest{At: switchAt})
			return err
		}
		s.cancelDuringProposal(func() error { return rebalanceAt(time.Time{}) }, func() error { return rebalanceAt(switchAt) })
		time.Sleep(4 * observationTime)
		s.observeMachines()
		schedules := map[int64]bool{}
		for _, partitionID := range partitionIDs {
			if move := s.monitor.getNewestByID(partitionID).Move; move.From != "" {
				schedules[move.ScheduledAt] = true
			}
		}
		require.Equal(s.t, map[int64]bool{switchAt.UnixNano(): true}, schedules)
	})
}

// freezeDirectories updates the copies of the directory on the machines names, and then blocks their feeds.
func (s *scenario) freezeDirectories(names ...string) {
	for _, name := range names {
		s.waitForCheck(func() error { return s.getMachine(name).getNode().Directory.Refresh(s.t.Context()) })
	}
	s.blockDirectoryFeed(names...)
}
