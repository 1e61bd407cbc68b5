package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDominantFlowIsLimitedFirstAndReleasedLast(t *testing.T) {
	const otherBucket = 2
	levels := newLevelTable()
	for index := range uint64(100) {
		levels.recordArrival(hotBucket, 1)
		levels.recordArrival(otherBucket+index, 1)
	}
	requireLevels := func(expectedHot, expectedOther float64) {
		t.Helper()
		require.InDelta(t, expectedHot, levels.getLevel(hotBucket), 1e-9)
		require.InDelta(t, expectedOther, levels.getLevel(otherBucket), 1e-9)
	}
	levels.lowerLevels(0.6)
	requireLevels(0.2, 1)
	levels.lowerLevels(0.5) // The flow now has a sixth of the arrivals.
	requireLevels(0.1, 0.5)
	levels.raiseLevels(3)
	requireLevels(0.2, 1)
	levels.raiseLevels(6)
	require.False(t, levels.isLimiting())
}
