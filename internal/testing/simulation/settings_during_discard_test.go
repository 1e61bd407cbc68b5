package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRemovedSourceIsDiscardedWhileSettingsChange(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b")
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		for count := range 50 { // Ten times DiscardGrace.
			_, err := s.proposeLabel("f", fmt.Sprint(count))
			require.NoError(s.t, err)
			time.Sleep(200 * time.Millisecond)
		}
		require.False(s.t, s.getReplica("a").HasData())
	})
}
