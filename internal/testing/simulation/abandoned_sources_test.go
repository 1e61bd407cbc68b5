package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R11: the survivor has lost the forced config with its disk, and learns the abandoned one from a and b.
func TestWipedSurvivorDoesNotResumeAbandonedSources(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.crashMachines("a", "b")
		require.NoError(s.t, s.forceRecovery("c", "d", "e"))
		s.waitForSources("cde")
		written := s.putOn("c", "d", "e")
		time.Sleep(observationTime) // The pushes to a and b time out.
		s.getMachine("c").wipeDisk()
		s.isolateMachines("a", "b", "c")
		s.startMachines("a", "b", "c")
		time.Sleep(observationTime)
		require.False(s.t, s.getReplica("a").IsVoter() || s.getReplica("b").IsVoter())
		s.healCluster()
		s.requireRead(written)
	})
}

func TestForcedRecoveryRefusesQuorumThatIsOnlyCutOff(t *testing.T) {
	for name, cutOff := range map[string][]string{
		"the client reaches it":   {"c", "d", "e", "f", "g", "h"},
		"another node reaches it": {"c", "e", "f", "g", "h", accessKeyID},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.waitForRegistration()
				both := slices.Concat(cutOff, []string{"a", "b"})
				s.network.rejectMessages(matchCrossing("a", "b"), matchSender(both...), matchReceiver(both...))
				time.Sleep(observationTime)
				admin, request := adminapi.NewClient(s.newKeyTransport(accessKeyID), []string{"f"}), adminapi.ForceRecoverRequest{Name: mainBucket, Destroyed: []routing.NodeID{"a", "b"}, IsConfirmed: true}
				_, err := admin.ForceRecover(s.t.Context(), request)
				require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
				require.ErrorContains(s.t, err, "still acknowledges writes")
				require.False(s.t, s.getConfig().WasForced())
				s.crashMachines("a", "b")
				reply, err := admin.ForceRecover(s.t.Context(), request)
				require.NoError(s.t, err)
				require.True(s.t, reply.IsStarted)
			})
		})
	}
}

// a and b are cut off from the cluster, but not from the client, whose key is newer than their copies of the directory.
func TestForcedRecoveryRefusesSourcesThatDoNotKnowTheKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.isolateMachines("a", "b")
		key, err := s.newAdminVia("e").CreateKey(s.t.Context(), "", map[string]adminapi.Right{adminapi.AllBuckets: adminapi.RightAdmin})
		require.NoError(s.t, err)
		time.Sleep(observationTime)
		admin, request := adminapi.NewClient(s.newKeyTransport(key.AccessKey), []string{"f"}), adminapi.ForceRecoverRequest{Name: mainBucket, Destroyed: []routing.NodeID{"a", "b"}, IsConfirmed: true}
		_, err = admin.ForceRecover(s.t.Context(), request)
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(err), "%v", err)
		require.ErrorContains(s.t, err, "nodes at [a b] are running")
		require.False(s.t, s.getConfig().WasForced())
		s.crashMachines("a", "b")
		reply, err := admin.ForceRecover(s.t.Context(), request)
		require.NoError(s.t, err)
		require.True(s.t, reply.IsStarted)
	})
}

// R12: for 1.5 s, f and g see what they would if the other nodes were down and no recovery had been forced.
func TestAbandonedSystemSourcesWaitForSlowNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("f", "g")
		_, err := s.forceRecover("h", routing.SystemBucketID, "h", []string{"d", "e"}, s.listStoppedSources(routing.SystemBucketID)...)
		require.NoError(s.t, err)
		time.Sleep(observationTime) // The pushes to f and g time out.
		delayed := s.network.holdMessages(matchCrossing("f", "g"))
		s.startMachines("f", "g")
		time.Sleep(1500 * time.Millisecond)
		local := s.getMachine("f").getNode().Replicas.GetReplica(routing.SystemBucketID)
		require.False(s.t, local.IsVoter(), "an abandoned source votes")
		delayed.releaseMessages()
		s.waitForCondition("f has exited", func() bool { return s.getMachine("f").getNode() == nil })
		require.False(s.t, local.IsVoter(), "an abandoned source has voted")
		require.Contains(s.t, s.trace.String(), "f fails: "+node.ErrExcluded.Error())
	})
}
