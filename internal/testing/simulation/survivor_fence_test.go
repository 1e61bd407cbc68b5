package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// syncSurvivorFrom runs only the sync of a forced recovery, like a command that is interrupted after it.
func (s *scenario) syncSurvivorFrom(survivor string, sources ...string) {
	s.t.Helper()
	require.NoError(s.t, s.runCommand(survivor, func(ctx context.Context, running *node.Node) error {
		return running.Reconfigurer.SyncSurvivor(ctx, wire.NewFence(s.getConfig()), s.listDestinations(sources))
	}))
}

// R19: a accepts the write and is destroyed. The fsync on b, which coordinates, ends after c has synced from b.
func TestWriteThatAbandonedCopyStoresAfterSyncIsNotAcknowledged(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		earlier := s.putOn("a", "b", "c")
		s.crashMachines("c")
		disk := &s.getMachine("b").diskFaults
		disk.pauseEnd.Store(time.Now().Add(1500 * time.Millisecond).UnixNano())
		disk.extraLatency.Store(int64(time.Hour))
		time.AfterFunc(1400*time.Millisecond, func() { disk.extraLatency.Store(0) })
		late, writer := s.newPut(testKey), s.newClientVia(observationTime, "b")
		waitForWrite := startCall(func() error { return writer.writeObject(late) })
		time.Sleep(10 * time.Millisecond)
		s.requireUncommitted(s.partitionID, "a")
		require.Nil(t, s.getReplica("b").FindAccepted(testKey))
		s.crashMachines("a")
		s.network.rejectMessages(matchReceiver("a"))
		s.startMachines("c")
		_, err := s.runForceRecoverCommand("c")
		require.NoError(t, err)
		s.requireHolder("c", earlier)
		require.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(waitForWrite()))
		s.requireRead(earlier, "c")
	})
}

// R19: a has only been slow, and continues with b after the sync. They must not serve under the version that c has synced.
func TestFencedSourceVotesOnlyUnderLaterConfig(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written, synced := s.putOn("a", "b"), s.getConfig()
		proposals := s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchBucket(s.partitionID))
		s.syncSurvivorFrom("c", "b")
		s.crashMachines("c")
		s.requireReadRefused("a")
		s.requireReadRefused("b")
		proposals.releaseMessages()
		s.waitForCondition("a later config ends the fence", func() bool { return s.getReplica("b").GetConfig().Version > synced.Version })
		s.requireRead(written, "b")
	})
}

// R19: the survivor of an interrupted command is destroyed, so no config can end the fence of b. Another command must be accepted.
func TestFencedSourceBesideDestroyedSurvivorIsRecoveredAgain(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		written := s.putOn("a", "b")
		s.crashMachines("a", "c")
		s.startMachines("c")
		offers := s.network.dropMessages(matchForcedOffer())
		_, err := s.runForceRecoverCommand("c")
		require.Error(t, err)
		s.crashMachines("c")
		offers.releaseMessages()
		s.resumeMachines("a")
		time.Sleep(observationTime)
		s.requireReadRefused()
		status, err := s.newAdminVia("f").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.NoError(t, err)
		require.Contains(t, status.Buckets[0].Command, "force-recover main --destroyed c")
		reply, err := s.runForceRecoverCommand("")
		require.NoError(t, err)
		require.NotEqual(t, routing.NodeID("c"), reply.Survivor)
		s.requireRead(written)
	})
}

// R19: a source of a split's child is fenced like one of the parent, and its fence ends in the same way.
func TestFenceOfChildSourceEndsWithLaterConfig(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.stopSplitBefore(routing.SplitJoint)
		synced := s.getConfig()
		s.network.rejectMessages(matchRequests(wire.MethodConfigPaxos), matchSender("a", "b", "c"))
		probes := s.network.rejectMessages(matchRequests(wire.MethodProbe), matchSender("i"))
		s.syncSurvivorFrom("c", "i")
		child := s.getMachine("i").getNode().Replicas.GetReplica(synced.Split.ChildID)
		require.True(t, child.GetStanding().IsFenced)
		probes.releaseMessages()
		s.waitForCondition("the fence has ended", func() bool { return !child.GetStanding().IsFenced })
	})
}
