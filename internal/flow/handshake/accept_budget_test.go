package handshake

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDialShareFollowsTheCongestion(t *testing.T) {
	budget := NewAcceptBudget(2400) // The limit is 10 accepts per FilterInterval.
	for name, test := range map[string]struct {
		acceptedCount        int64
		congestion, expected float64
	}{
		"clear, few accepts":      {0, 0, 0.2},
		"clear, many accepts":     {100, 1, 0.12},
		"congested":               {100, 1.25, 0.04},
		"severely congested":      {100, 50, 0.025},
		"congested, at the floor": {5, 50, 0.1},
		"congested, no accepts":   {0, 50, 0.12},
	} {
		require.InDelta(t, test.expected, budget.AdjustCongestedDialShare(0.1, test.acceptedCount, test.congestion), 0.001, name)
	}
}
