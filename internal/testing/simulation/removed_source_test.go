package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// d misses its drain, and cannot reach the system bucket when a placer with an old view starts a move to it.
func TestCutOffDrainedNodeCompletesNoMove(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.blockDirectoryFeed("d", "e")
		cut := s.cutOffFromDirectory("d")
		s.requireDrained("d")
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender(systemNames...)) // The placer cannot abort it.
		s.beginMove("a", "d")
		time.Sleep(2 * observationTime)
		require.Equal(s.t, routing.StatePending, s.getConfig().FindSource("d").State)
		cut.releaseMessages()
		s.waitForCondition("the move has ended", func() bool { return !s.getConfig().IsMoving() })
		require.Equal(s.t, "abc", formatSources(s.getConfig()))
	})
}

func TestForcedRecoveryRefusesDrainedDestination(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.blockDirectoryFeed("c", "e")
		s.requireDrained("d")
		s.crashMachines("a", "b")
		require.ErrorContains(s.t, s.forceRecovery("c", "d", "e"), "nodes [d] are draining or removed")
	})
}

// d is drained after the command has checked it, and before the forced config reaches the survivor.
func TestRebuildDoesNotCommitOnDrainedNode(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		written := s.putOn("a", "b", "c")
		s.crashMachines("a", "b")
		held := s.network.holdMessages(matchRequests(wire.MethodExchangeConfig), matchReceiver("c"), func(m *message) bool {
			return m.decodeRequest().(*wire.ExchangeConfigRequest).Config.WasForced()
		})
		waitForCommand := startCall(func() error {
			_, err := s.forceRecoveryVia("e", "c", []string{"d", "e"})
			return err
		})
		s.waitForCapture(held)
		s.requireDrained("d")
		placerProposals := s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender(systemNames...))
		held.releaseMessages()
		_ = waitForCommand() // Its request may have timed out, and is delivered all the same.
		time.Sleep(2 * observationTime)
		require.True(s.t, s.getConfig().IsJoint(), "config %v", s.getConfig())
		placerProposals.releaseMessages()
		s.waitForCondition("the rebuild has ended", func() bool { return !s.getConfig().IsMoving() })
		require.Nil(s.t, s.getConfig().FindSource("d"))
		s.requireRead(written, "c")
	})
}

// A release that did not fence creations has left a bucket on nodes whose records say that they are removed.
func TestBucketOnRemovedNodesIsNotHealthy(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("a", "b")
		for _, name := range []string{"a", "b"} {
			require.NoError(s.t, s.getMachine("f").getNode().Directory.Nodes.Update(s.t.Context(), name, func(record *directory.NodeRecord) (*directory.NodeRecord, error) {
				record.IsRemoved = true
				return record, nil
			}))
		}
		time.Sleep(2 * observationTime)
		s.requireReadRefused()
		bucket, err := s.newAdminVia("d").ShowBucket(s.t.Context(), adminapi.ShowBucketRequest{Name: mainBucket})
		require.NoError(s.t, err)
		status, err := s.newAdminVia("d").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.NoError(s.t, err)
		require.Equal(s.t, []adminapi.Health{adminapi.HealthWaiting, adminapi.HealthWaiting}, []adminapi.Health{bucket.Health, status.Health})
	})
}

// The destination's copy of the directory has the pending config from f, but a drain could read g and h.
func TestMoveSwitchesOnlyOnceQuorumHasRecordedIt(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodReplicate), matchBucket(routing.SystemBucketID), matchReceiver("g", "h"))
		s.network.rejectMessages(matchRequests(wire.MethodReplicate), matchBucket(routing.SystemBucketID), matchSender("g", "h"))
		pending := s.beginMove("a", "d")
		s.waitForCondition("d has seen the record", func() bool { return s.getMachine("d").getNode().Directory.IsRecorded(pending) })
		time.Sleep(observationTime)
		require.Equal(s.t, routing.StatePending, s.getConfig().FindSource("d").State)
		s.healCluster()
		s.waitForSources("bcd")
	})
}

func TestRebuildCommitsAfterLaterFault(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"the system bucket fails":               func(s *scenario) { s.crashMachines(systemNames...) },
		"a drain of a destination is scheduled": func(s *scenario) { s.markDraining("d") },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				written := s.putOn("a", "b", "c")
				s.crashMachines("a", "b")
				verification := s.network.rejectMessages(matchRequests(wire.MethodVerify))
				require.NoError(s.t, s.forceRecovery("c", "d", "e"))
				s.waitForCapture(verification)
				time.Sleep(time.Second)
				injectFault(s)
				verification.releaseMessages()
				s.waitForSources("cde")
				s.crashMachines("c")
				s.requireRead(written, "d")
			})
		})
	}
}

// The survivor c and the destination d drain before the rebuild has confirmed d. The survivor cannot leave before the commit.
func TestRebuildEndsWhileSurvivorAndDestinationDrain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		written := s.putOn("a", "b", "c")
		s.crashMachines("a", "b")
		confirmations := s.network.rejectMessages(matchBucket(routing.SystemBucketID), matchSender("c", "d", "e"))
		_, err := s.forceRecoveryVia("f", "c", []string{"d", "e"})
		require.NoError(s.t, err)
		for _, nodeID := range []routing.NodeID{"c", "d"} {
			_, err := s.newAdminVia("f").DrainNode(s.t.Context(), adminapi.DrainRequest{NodeID: nodeID})
			require.NoError(s.t, err)
		}
		confirmations.releaseMessages()
		s.requireDrained("d")
		s.requireDrained("c")
		s.requireRead(written, "e")
	})
}
