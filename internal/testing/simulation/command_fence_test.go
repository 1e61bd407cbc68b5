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

// overtakeProposal lets g's proposal reach only the first source of the partition, lets h finish it and choose a
// further version, and requires that g then proposes nothing more.
func (s *scenario) overtakeProposal(config *routing.Config) {
	advanceConfig := func(via string) (*routing.Config, error) {
		return s.proposeConfig(via, config.PartitionID, func(current *routing.Config, _ int64) (*routing.Config, error) {
			successor := current.CreateSuccessor()
			successor.Move.AbortReason = via
			return successor, nil
		})
	}
	others := []string{config.Sources[1].Address, config.Sources[2].Address}
	held := s.network.holdMessages(matchProposal(func(*routing.Config) bool { return true }), matchSender("g"), matchReceiver(others...))
	wait := startCall(func() error {
		_, err := advanceConfig("g")
		return err
	})
	s.waitForCapture(held)
	held.stopCapturing()
	s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender("h"), matchReceiver(others[1]))
	second, err := advanceConfig("h")
	require.NoError(s.t, err)
	require.Equal(s.t, config.Version+2, second.Version, "h has finished the first proposal")
	held.releaseMessages()
	require.NoError(s.t, wait())
	require.Equal(s.t, second.Version, s.getMachine("g").getNode().Directory.GetConfig(config.PartitionID).Version)
}

func TestProposalThatAnotherNodeHasFinishedIsNotRepeated(t *testing.T) {
	runScenario(t, func(s *scenario) { s.overtakeProposal(s.getConfig()) })
	runScenario(t, func(s *scenario) {
		started, err := s.startSplit("e", s.partitionID, "m", []string{"d", "e", "f"})
		require.NoError(s.t, err)
		s.waitForCondition("the split has settled", func() bool { return s.getConfig().GetSplitStep() == routing.SplitNone })
		s.overtakeProposal(s.monitor.getNewestByID(started.Split.ChildID))
	})
}

// acceptOnOneSource fails command after only a has accepted its proposal, and stops a. The returned function starts a,
// and waits until it has had the time to finish the proposal.
func (s *scenario) acceptOnOneSource(command func(context.Context, *adminapi.Client) error) (resume func()) {
	s.waitForRegistration()
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	dropped := s.network.dropMessages(matchProposal(func(*routing.Config) bool { return true }), matchReceiver("b", "c"))
	wait := startCall(func() error { return command(ctx, s.newAdminVia("d")) })
	s.waitForCapture(dropped)
	cancel()
	require.Error(s.t, wait())
	_, accepted := s.getReplica("a").GetAcceptedSuccessor()
	require.NotNil(s.t, accepted)
	s.getMachine("a").crashProcess()
	time.Sleep(observationTime)
	dropped.releaseMessages()
	return func() {
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender("a"), matchReceiver("c"))
		s.startMachines("a")
		time.Sleep(3 * observationTime)
	}
}

func TestAcceptedDeletionDoesNotFollowRepeatedCreation(t *testing.T) {
	runScenario(t, func(s *scenario) {
		resume := s.acceptOnOneSource(func(ctx context.Context, admin *adminapi.Client) error { return admin.DeleteBucket(ctx, mainBucket) })
		for range 2 {
			_, err := s.newAdminVia("e").CreateBucket(s.t.Context(), adminapi.CreateBucketRequest{Name: mainBucket})
			require.Equal(s.t, wire.CodeAlreadyExists, wire.GetCode(err))
		}
		resume()
		require.Equal(s.t, routing.StatusOpen, s.getConfig().Status)
		require.EqualValues(s.t, 2, s.getConfig().Version, "only the first creation needs a fence")
	})
}

func TestAcceptedAbortDoesNotFollowRepeatedMove(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		request := adminapi.MoveRequest{Name: mainBucket, From: "b", To: "e", At: time.Now().Add(time.Hour)}
		_, err := s.newAdminVia("e").MoveBucket(s.t.Context(), request)
		require.NoError(s.t, err)
		resume := s.acceptOnOneSource(func(ctx context.Context, admin *adminapi.Client) error {
			_, err := admin.AbortMove(ctx, mainBucket)
			return err
		})
		_, err = s.newAdminVia("e").MoveBucket(s.t.Context(), request)
		require.NoError(s.t, err)
		resume()
		require.True(s.t, s.getConfig().IsMoving(), "the move was aborted: %s", s.getConfig().Move.AbortReason)
	})
}

func TestAcceptedMoveDoesNotFollowAbortOfIdleBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		resume := s.acceptOnOneSource(func(ctx context.Context, admin *adminapi.Client) error {
			_, err := admin.MoveBucket(ctx, adminapi.MoveRequest{Name: mainBucket, From: "b", To: "e"})
			return err
		})
		_, err := s.newAdminVia("e").AbortMove(s.t.Context(), mainBucket)
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err))
		resume()
		require.Zero(s.t, s.getConfig().Move)
	})
}

func TestDelayedCreationDoesNotFollowDeletionOfFreeName(t *testing.T) {
	runScenario(t, func(s *scenario) {
		deliver := s.abandonCommand(matchAll(matchRequests(wire.MethodInstancePaxos), matchSender("d")), func(ctx context.Context, admin *adminapi.Client) error {
			_, err := admin.CreateBucket(ctx, adminapi.CreateBucketRequest{Name: secondBucket})
			return err
		})
		require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(s.newAdminVia("e").DeleteBucket(s.t.Context(), secondBucket)))
		deliver()
		s.requireNoSecondBucket()
	})
}

func TestDelayedSplitDoesNotFollowAbortOfIdleBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		time.Sleep(observationTime) // A leader is known afterwards.
		deliver := s.abandonCommand(matchAll(matchRequests(wire.MethodInstancePaxos), matchSender(systemNames...)), func(ctx context.Context, admin *adminapi.Client) error {
			_, err := admin.SplitBucket(ctx, adminapi.SplitRequest{Name: mainBucket, Key: "m"}, func(*adminapi.SplitProgress) {})
			return err
		})
		_, _ = s.newAdminVia("e").AbortMove(s.t.Context(), mainBucket) // It succeeds only if it has met the request's write.
		deliver()
		require.True(s.t, s.getConfig().Interval.IsWhole() && !s.getConfig().IsSplitting(), "%v", s.getConfig())
	})
}

func TestRepeatedKeyCreationCreatesOneKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		keys := s.getMachine("d").getNode().Directory.AccessKeys
		initialCount := len(keys.List())
		lost := s.network.rejectMessages(func(m *message) bool {
			return m.response != nil && m.request.Method == wire.MethodAdmin && len(keys.List()) > initialCount
		}, matchFirst())
		key, err := s.newAdminVia("d").CreateKey(s.t.Context(), "", map[string]adminapi.Right{directory.AllBuckets: adminapi.RightAdmin})
		require.NoError(s.t, err)
		require.True(s.t, lost.hasCaptured())
		require.Len(s.t, keys.List(), initialCount+1)
		stored, _ := keys.Get(key.AccessKey)
		require.Equal(s.t, stored.Secret, key.SecretKey)
	})
}
