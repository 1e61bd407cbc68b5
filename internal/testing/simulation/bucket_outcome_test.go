package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// d answers probes, but cannot recover without b. The old set has a quorum, so an abort ends the outage.
func TestMoveAbortsIfRebootedDestinationBlocksQuorum(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b", "c")
		evidence := s.network.dropMessages(matchRequests(wire.MethodSync))
		s.beginMove("a", "d")
		s.waitForCapture(evidence)
		s.getMachine("b").crashProcess()
		s.getMachine("d").cutPower()
		s.startMachines("d")
		time.Sleep(2 * node.DefaultAbortTimeout)
		s.waitForSources("abc")
		s.requireRead(written, "c")
	})
}

// The seal is chosen in a joint config, whose new set then loses its majority. The listing needs the abort.
func TestSealedBucketAbortsMoveThatBlocksQuorum(t *testing.T) {
	runScenario(t, func(s *scenario) {
		evidence := s.network.dropMessages(matchRequests(wire.MethodSync))
		s.beginMove("a", "d")
		s.waitForCapture(evidence)
		_, err := s.proposeConfig("e", s.partitionID, func(current *routing.Config, _ int64) (*routing.Config, error) {
			return current.ChangeStatus(routing.StatusSealed), nil
		})
		require.NoError(t, err)
		s.getMachine("b").crashProcess()
		s.getMachine("d").crashProcess()
		time.Sleep(2 * node.DefaultAbortTimeout)
		require.Equal(t, routing.StatusDeleted, s.getConfig().Status)
	})
}

// R13: the sources finish a deletion whose proposer has lost contact, so that proposer must not report a refusal.
func TestInterruptedDeletionHasUnknownOutcome(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchSender("e"), matchProposal(func(config *routing.Config) bool { return config.Status == routing.StatusDeleted }))
		err := s.deleteBucket("e", s.partitionID)
		s.waitForCondition("the bucket is deleted", func() bool { return s.getConfig().Status == routing.StatusDeleted })
		require.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(err))
	})
}

// The client has seen the deletion. The node that it asks has seen neither that nor the re-creation, and cannot reach
// the system bucket.
func TestStaleDirectoryDoesNotDenyRecreatedBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForCondition("d knows the bucket", func() bool { return s.getMachine("d").getNode().Directory.GetConfig(s.partitionID) != nil })
		s.isolateMachines("d")
		require.NoError(t, s.deleteBucket("e", s.partitionID))
		reader := s.newClient(dispatch.Options{}, true)
		s.network.rejectMessages(matchSender(reader.name), matchReceiver("a", "b", "c", "e", "f", "g", "h"))
		reader.dispatcher.AdvanceConfig(s.getConfig())
		_, err := s.createBucket("e", mainBucket, []string{"a", "b", "c"})
		require.NoError(t, err)
		_, err = reader.dispatcher.GetConfig(s.t.Context(), mainBucket)
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
	})
}

// recreateBucketUnknownToD returns d, which knows only the previous bucket of the name, and the new bucket's config.
func (s *scenario) recreateBucketUnknownToD() (stale *node.Node, recreated *routing.Config) {
	stale = s.getMachine("d").getNode()
	s.waitForCondition("d knows the bucket", func() bool { return stale.Directory.GetConfig(s.partitionID) != nil })
	s.blockDirectoryFeed("d")
	require.NoError(s.t, s.deleteBucket("e", s.partitionID))
	recreated, err := s.createBucket("e", mainBucket, []string{"a", "b", "c"})
	require.NoError(s.t, err)
	return stale, recreated
}

// rejectFirstRequests fails the first request with method from d to each source.
func (s *scenario) rejectFirstRequests(method rpc.Method) {
	for _, source := range []string{"a", "b", "c"} {
		s.network.rejectMessages(matchSender("d"), matchReceiver(source), matchRequests(method), matchFirst())
	}
}

func (s *scenario) newAdminVia(names ...string) *adminapi.Client {
	return adminapi.NewClient(s.getMachine("e").getNode().Reconfigurer.Caller.Transport, names)
}

func TestStaleDirectoryDoesNotConfirmDeletionOfRecreatedBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		stale, _ := s.recreateBucketUnknownToD()
		entry := dispatch.DescribeInlineBody([]byte("body"))
		entry.Key = "key"
		_, err := s.getMachine("e").getNode().Dispatcher.Write(s.t.Context(), mainBucket, &entry, []byte("body"), dispatch.WriteOptions{})
		require.NoError(t, err)
		s.rejectFirstRequests(wire.MethodProbe)
		require.Equal(t, wire.CodeNotEmpty, wire.GetCode(stale.Admin.DeleteBucket(s.t.Context(), mainBucket)))
	})
}

func TestStaleDirectoryChangesSettingsOfRecreatedBucket(t *testing.T) {
	for _, expected := range []bool{false, true} { // The previous bucket's setting is false.
		runScenario(t, func(s *scenario) {
			stale, recreated := s.recreateBucketUnknownToD()
			setPublicRead := func(via *node.Node, isPublic bool) error {
				return via.Admin.UpdateSettings(s.t.Context(), mainBucket, func(settings *routing.Settings) { settings.IsPublicRead = isPublic })
			}
			require.NoError(s.t, setPublicRead(s.getMachine("e").getNode(), !expected))
			s.rejectFirstRequests(wire.MethodProbe)
			require.NoError(s.t, setPublicRead(stale, expected))
			s.observeMachines()
			require.Equal(s.t, expected, s.monitor.getNewestByID(recreated.PartitionID).Settings.IsPublicRead)
		})
	}
}

func TestStaleDirectoryAbortsMoveOfRecreatedBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, recreated := s.recreateBucketUnknownToD()
		_, err := s.startMove("e", recreated.PartitionID, "a", "e", time.Hour)
		require.NoError(t, err)
		s.rejectFirstRequests(wire.MethodProbe)
		aborted, err := s.newAdminVia("d").AbortMove(s.t.Context(), mainBucket)
		require.NoError(t, err)
		require.Equal(t, recreated.PartitionID, aborted.PartitionID)
	})
}

func TestStaleDirectoryShowsRecreatedBucket(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, recreated := s.recreateBucketUnknownToD()
		s.rejectFirstRequests(wire.MethodReportLoad)
		shown, err := s.newAdminVia("d").ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
		require.NoError(t, err)
		require.Equal(t, recreated.PartitionID, shown.PartitionID)
	})
}

// Clients already get "no such bucket" from the sources, so a creation must not answer that the bucket exists.
func TestCreationFollowsUnrecordedDeletion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodReplicate), matchBucket(routing.SystemBucketID), matchSender("a", "b", "c", "e"))
		require.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(s.deleteBucket("e", s.partitionID)))
		require.Equal(t, routing.StatusDeleted, s.getConfig().Status)
		recreated, err := s.createBucket("d", mainBucket, []string{"a", "b", "c"})
		require.NoError(t, err)
		require.Equal(t, s.getConfig().Version+1, recreated.Version)
	})
}
