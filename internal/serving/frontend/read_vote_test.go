package frontend

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALoadedNodeWithFrequentReadsIsTooBusyForVotes(t *testing.T) {
	var gauge offerGauge
	addSamples := func(count int, load uint8, readRate uint32) (isBusy bool) {
		for range count {
			gauge.addSample(load, readRate)
		}
		return gauge.isBusy.Load()
	}
	require.False(t, addSamples(50, 0, 20_000), "a large machine with spare CPU time")
	require.False(t, addSamples(100, 40, 300), "a small machine with few reads")
	require.True(t, addSamples(50, 40, 800))
	require.True(t, addSamples(1, 0, 0), "one idle sample")
	require.False(t, addSamples(50, 0, 0))
}
