package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/knownbug"
)

func TestRemovedSourceIsDiscardedWhileSettingsChange(t *testing.T) {
	var hasData bool
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b")
		s.beginMove("a", "d")
		s.waitForSources("bcd")
		for count := range 50 { // Ten times DiscardGrace.
			_, err := s.proposeLabel("f", fmt.Sprint(count))
			require.NoError(s.t, err)
			time.Sleep(200 * time.Millisecond)
		}
		hasData = s.getReplica("a").HasData()
		s.waitForCondition("a has discarded its copy", func() bool { return !s.getReplica("a").HasData() })
	})
	knownbug.AllowFailure(t, "A drain waits while a moved bucket's settings change", func(t require.TestingT) { require.False(t, hasData) })
}
