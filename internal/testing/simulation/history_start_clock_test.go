package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Node a is a source of the bucket, and node e is not.
func TestOneWrongClockDoesNotShiftHistoryStart(t *testing.T) {
	for _, name := range []string{"a", "e"} {
		for _, clockError := range []time.Duration{-time.Hour, time.Hour} {
			runScenario(t, func(s *scenario) {
				s.advanceClocks(clockError, name)
				require.NoError(s.t, s.setVersioning(name, mainBucket, routing.VersioningEnabled))
				require.WithinDuration(s.t, time.Now(), time.Unix(0, s.getConfig().Settings.HistoryStart), time.Minute, "through node %s", name)
			})
		}
	}
}
