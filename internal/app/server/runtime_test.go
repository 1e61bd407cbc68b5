package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbagePercentFollowsScannedMemory(t *testing.T) {
	require.Equal(t, maxGarbagePercent, computeGarbagePercent(0, 0), "before the first collection")
	require.Equal(t, maxGarbagePercent, computeGarbagePercent(20<<20, 5<<20), "idle node")
	require.Equal(t, 11, computeGarbagePercent(1600<<20, 5<<20), "large caches")
	require.Equal(t, 26, computeGarbagePercent(1600<<20, 100<<20), "large caches and many connections")
	require.Equal(t, 1, computeGarbagePercent(1<<40, 0), "a percentage of 0 would collect continuously")
}
