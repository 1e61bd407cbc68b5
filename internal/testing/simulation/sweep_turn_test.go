package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/lifecycle"
)

// The turn is that of one of the three sources.
func TestNextSourceTakesSweepOfSourceThatIsDown(t *testing.T) {
	for _, name := range []string{"a", "b", "c"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.writeUnrecordedEntry("a", false)
				s.crashMachines(name)
				s.setRules(lifecycle.Rule{ExpirationDate: time.Now().Truncate(lifecycle.Day).Add(-lifecycle.Day).UTC()})
				time.Sleep(70 * time.Second)
				require.Empty(t, s.listKeys())
			})
		})
	}
}
