package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCPULoadDoesNotOutweighAShortLatency(t *testing.T) {
	const latency = 400 * time.Microsecond
	require.Less(t, computeLoadCost(127, latency), costJitter)
	require.Equal(t, fullLoadCost, computeLoadCost(255, latency), "queueing delay counts in full")
	require.Equal(t, fullLoadCost/5, computeLoadCost(51, 0), "unmeasured server")
	require.Equal(t, fullLoadCost/5, computeLoadCost(51, 5*time.Millisecond))
}
