package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// R11: only sources that recover together stagger their proposals. The bound is one stagger, in simulated time.
func TestSourceThatRestartsAloneProposesWithoutDelay(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		for _, name := range []string{"a", "b", "c"} {
			s.getMachine(name).cutPower()
			s.startMachines(name)
			startedAt := time.Now()
			s.waitForVoter(name)
			require.Less(t, time.Since(startedAt), 150*time.Millisecond, "the recovery of node %s", name)
			time.Sleep(observationTime)
		}
	})
}
