package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// R11: a node checks a limited number of copies at once, so a wait for the silent source would add up over its buckets.
func TestSilentSourceDoesNotDelayResumption(t *testing.T) {
	runScenario(t, func(s *scenario) {
		written := s.putOn("a", "b")
		s.network.dropMessages(matchCrossing("c"))
		s.crashMachines("a", "b")
		s.getMachine("a").startProcess()
		s.getMachine("b").startProcess()
		time.Sleep(300 * time.Millisecond) // Less than the timeout of a probe.
		require.False(s.t, s.getReplica("a").IsSuspended() || s.getReplica("b").IsSuspended())
		s.requireRead(written, "a", "b")
	})
}

// R12: for 1.5 s, f and g see what they would if the other nodes were down and no recovery had been forced.
func TestAbandonedSystemSourcesWaitForSlowNodes(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.crashMachines("f", "g")
		forced, err := s.runConfigCommand("h", func(ctx context.Context, running *node.Node) (*routing.Config, error) {
			return running.Reconfigurer.ForceRecover(ctx, routing.SystemBucketID, s.getMachine("h").getDestination(), s.listDestinations([]string{"d", "e"}))
		})
		require.NoError(s.t, err)
		time.Sleep(observationTime) // The pushes to f and g time out.
		delayed := s.network.holdMessages(matchCrossing("f", "g"))
		s.startMachines("f", "g")
		time.Sleep(1500 * time.Millisecond)
		local := s.getMachine("f").getNode().Replicas.GetReplica(routing.SystemBucketID)
		require.False(s.t, local.IsVoter(), "an abandoned source votes")
		delayed.releaseMessages()
		s.waitForCondition("f has the forced config", func() bool { return local.GetConfig().Version >= forced.Version })
	})
}
