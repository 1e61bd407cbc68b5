package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func matchOperation(operation string) filter {
	return matchAll(matchRequests(wire.MethodAdmin), func(m *message) bool {
		var envelope adminapi.Envelope
		_, err := envelope.UnmarshalMsg(m.request.Header)
		return err == nil && envelope.Operation == operation
	})
}

// abandonCommand sends a command through d, and gives up while the first message that matches delayed is held. The
// returned function delivers that message, and waits for its effect.
func (s *scenario) abandonCommand(delayed filter, command func(context.Context, *adminapi.Client) error) (deliver func()) {
	s.waitForRegistration()
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	held := s.network.holdMessages(delayed)
	wait := startCall(func() error { return command(ctx, s.newAdminVia("d")) })
	s.waitForCapture(held)
	held.stopCapturing()
	cancel()
	require.Error(s.t, wait())
	return func() {
		held.releaseMessages()
		time.Sleep(observationTime)
	}
}

func (s *scenario) waitForRegistration() {
	for _, name := range s.names {
		s.waitForCondition("node "+name+" knows all nodes", func() bool { return len(s.getMachine(name).getNode().Directory.Nodes.List()) == len(s.names) })
	}
}

func (s *scenario) scheduleMove(from, to routing.NodeID) {
	s.waitForRegistration()
	_, err := s.newAdminVia("e").MoveBucket(s.t.Context(), adminapi.MoveRequest{Name: mainBucket, From: from, To: to, At: time.Now().Add(time.Hour)})
	require.NoError(s.t, err)
}

func (s *scenario) abortScheduledMove() {
	_, err := s.newAdminVia("e").AbortMove(s.t.Context(), mainBucket)
	require.NoError(s.t, err)
}

func TestAbandonedAbortLeavesLaterMove(t *testing.T) {
	for name, delayed := range map[string]filter{
		"request":  matchOperation(adminapi.OperationAbortMove),
		"proposal": matchAll(matchRequests(wire.MethodConfigPaxos), matchSender("d")),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.scheduleMove("a", "e")
				deliver := s.abandonCommand(delayed, func(ctx context.Context, admin *adminapi.Client) error {
					_, err := admin.AbortMove(ctx, mainBucket)
					return err
				})
				s.abortScheduledMove()
				s.scheduleMove("b", "e")
				deliver()
				require.True(s.t, s.getConfig().IsMoving(), "the move was aborted: %s", s.getConfig().Move.AbortReason)
			})
		})
	}
}

// A node relays a move to the leader, so the delay may precede either of them.
func TestAbandonedMoveDoesNotFollowAbort(t *testing.T) {
	for name, delayed := range map[string]filter{
		"request":         matchOperation(adminapi.OperationMoveBucket),
		"relayed request": matchAll(matchOperation(adminapi.OperationMoveBucket), matchSender("d")),
		"proposal":        matchAll(matchRequests(wire.MethodConfigPaxos), matchSender(systemNames...)),
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				time.Sleep(observationTime) // A leader is known afterwards.
				s.scheduleMove("b", "e")
				s.abortScheduledMove()
				deliver := s.abandonCommand(delayed, func(ctx context.Context, admin *adminapi.Client) error {
					_, err := admin.MoveBucket(ctx, adminapi.MoveRequest{Name: mainBucket, From: "a", To: "e"})
					return err
				})
				s.abortScheduledMove()
				deliver()
				require.Equal(s.t, routing.NodeID("b"), s.getConfig().Move.From)
			})
		})
	}
}

func TestAbandonedCreationDoesNotFollowDeletion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deliver := s.abandonCommand(matchOperation(adminapi.OperationCreateBucket), func(ctx context.Context, admin *adminapi.Client) error {
			_, err := admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: mainBucket})
			return err
		})
		require.NoError(s.t, s.newAdminVia("e").DeleteBucket(s.t.Context(), mainBucket))
		deliver()
		_, err := s.getMachine("e").getNode().Directory.ReadName(s.t.Context(), mainBucket)
		require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(err))
	})
}

func TestAbandonedDrainDoesNotFollowCancellation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deliver := s.abandonCommand(matchOperation(adminapi.OperationDrainNode), func(ctx context.Context, admin *adminapi.Client) error {
			_, err := admin.DrainNode(ctx, adminapi.DrainRequest{NodeID: "a"})
			return err
		})
		_, err := s.newAdminVia("e").DrainNode(s.t.Context(), adminapi.DrainRequest{NodeID: "a", ShouldCancel: true})
		require.NoError(s.t, err)
		deliver()
		record, _ := s.getMachine("e").getNode().Directory.Nodes.Get("a")
		require.False(s.t, record.IsDraining)
	})
}

// The later command stores the value that the record has already, and must still fence the earlier one.
func TestAbandonedLimitDoesNotReplaceRepeatedLimit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		setLimit := func(ctx context.Context, admin *adminapi.Client, moveCount int) error {
			_, err := admin.UpdateLimits(ctx, adminapi.LimitsRequest{MovesPerNode: &moveCount})
			return err
		}
		require.NoError(s.t, setLimit(s.t.Context(), s.newAdminVia("e"), 5))
		deliver := s.abandonCommand(matchRequests(wire.MethodInstancePaxos),
			func(ctx context.Context, admin *adminapi.Client) error { return setLimit(ctx, admin, 0) })
		require.NoError(s.t, setLimit(s.t.Context(), s.newAdminVia("e"), 5))
		deliver()
		limits := directory.NewTable[adminapi.Limits](s.getMachine("e").getNode().Directory, "limits").List()[0]
		require.Equal(s.t, 5, limits.MovesPerNode)
	})
}
