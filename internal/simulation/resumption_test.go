package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
