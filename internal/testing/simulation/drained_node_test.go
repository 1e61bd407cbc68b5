package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const secondBucket = "second"

func (s *scenario) requireDrained(nodeID routing.NodeID) {
	s.t.Helper()
	s.waitForCondition("the drain is done", func() bool {
		drain, err := s.newAdminVia("f").DrainNode(s.t.Context(), adminapi.DrainRequest{NodeID: nodeID})
		return err == nil && drain.IsDone
	})
}

func (s *scenario) createSecondBucket(ctx context.Context, via string, nodeIDs ...routing.NodeID) error {
	_, err := s.newAdminVia(via).CreateBucket(ctx, adminapi.CreateBucketRequest{Name: secondBucket, NodeIDs: nodeIDs})
	return err
}

func (s *scenario) requireNoSecondBucket() {
	s.t.Helper()
	config, err := s.getMachine("f").getNode().Directory.ReadName(s.t.Context(), secondBucket)
	require.Equal(s.t, wire.CodeNoSuchBucket, wire.GetCode(err), "the name has config %v", config)
}

func TestStaleNodeCreatesNoBucketOnDrainedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.blockDirectoryFeed("d")
		s.requireDrained("e")
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(s.createSecondBucket(s.t.Context(), "d", "a", "b", "e")))
		s.requireNoSecondBucket()
	})
}

// The creation has found e usable before the drain begins.
func TestDrainFencesCreationInProgress(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		held := s.network.holdMessages(matchRequests(wire.MethodInstancePaxos), matchSender("d"))
		wait := startCall(func() error { return s.createSecondBucket(s.t.Context(), "d", "a", "b", "e") })
		s.waitForCapture(held)
		s.requireDrained("e")
		held.releaseMessages()
		require.Error(s.t, wait())
		s.requireNoSecondBucket()
	})
}

func TestRemovalOfStoppedNodeFencesCreationInProgress(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.getMachine("d").crashProcess()
		time.Sleep(2 * observationTime) // The leader finds d down for long enough.
		held := s.network.holdMessages(matchRequests(wire.MethodInstancePaxos), matchSender("c"))
		wait := startCall(func() error { return s.createSecondBucket(s.t.Context(), "c", "a", "b", "d") })
		s.waitForCapture(held)
		require.NoError(s.t, s.newAdminVia("f").RemoveNode(s.t.Context(), "d"))
		held.releaseMessages()
		require.Error(s.t, wait())
		s.requireNoSecondBucket()
	})
}

// Neither the proposer nor the destination has learned of the drain from its copy of the directory.
func TestMoveToDrainedNodeIsAborted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.blockDirectoryFeed("d", "e")
		s.requireDrained("d")
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender(systemNames...)) // The placer cannot abort it.
		s.beginMove("a", "d")
		s.waitForCondition("the move has ended", func() bool { return !s.getConfig().IsMoving() })
		require.Equal(s.t, "abc", formatSources(s.getConfig()))
		require.Contains(s.t, s.getConfig().Move.AbortReason, "[d] are draining or removed")
	})
}

func TestSplitToDrainedNodeIsAborted(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.blockDirectoryFeed("d", "e")
		s.requireDrained("e")
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender(systemNames...)) // The placer cannot abort it.
		_, err := s.startSplit("e", s.partitionID, "m", []string{"d", "e", "f"})
		require.NoError(s.t, err)
		s.waitForCondition("the split has ended", func() bool { return !s.getConfig().IsSplitting() })
		require.Contains(s.t, s.getConfig().Split.Record.AbortReason, "[e] are draining or removed")
	})
}

func TestNewBucketNamesCurrentIncarnations(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.network.rejectMessages(matchRequests(wire.MethodInstancePaxos), matchSender("d", "e")) // They cannot register.
		s.getMachine("d").wipeDisk()
		s.getMachine("e").wipeDisk()
		s.startMachines("d", "e")
		client := adminapi.NewClient(s.getMachine("a").getNode().Reconfigurer.Caller.Transport, []string{"a"})
		_, err := client.CreateBucket(s.t.Context(), adminapi.CreateBucketRequest{Name: secondBucket, NodeIDs: []routing.NodeID{"c", "d", "e"}})
		require.NoError(s.t, err)
		for _, source := range s.getMachine("a").getNode().Directory.GetConfigByName(secondBucket).Sources {
			require.Equal(s.t, s.getMachine(source.Address).getDestination().Incarnation, source.Incarnation, "node %s", source.NodeID)
		}
	})
}

// The leader reaches every node, so e has no advice to avoid any.
func TestCreationChoosesAgainIfNodesDoNotAnswer(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		unreachable := []string{"a", "b", "c", "d"}
		s.network.rejectMessages(matchSender("e"), matchReceiver(unreachable...))
		require.Error(s.t, s.createSecondBucket(s.t.Context(), "e", "c", "d", "e"))
		s.requireNoSecondBucket()
		require.NoError(s.t, s.createSecondBucket(s.t.Context(), "e"))
		config := s.getMachine("e").getNode().Directory.GetConfigByName(secondBucket)
		require.True(s.t, config.HasQuorum(config.SelectSources(func(source *routing.Source) bool { return !slices.Contains(unreachable, source.Address) })), "%v", config)
	})
}
