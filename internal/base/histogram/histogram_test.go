package histogram

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBoundsAreInclusiveAndCumulative(t *testing.T) {
	t.Parallel()
	var durations Durations
	for _, duration := range []time.Duration{-time.Second, 0, time.Millisecond, time.Millisecond + 1, time.Hour} {
		durations.Record(duration)
	}
	snapshot := durations.TakeSnapshot()
	require.EqualValues(t, 5, snapshot.Count)
	require.Equal(t, time.Hour+2*time.Millisecond+1, snapshot.Sum)
	for bound, expectedCount := range map[float64]uint64{0.000125: 2, 0.0005: 2, 0.001: 3, 0.002: 4, 2.048: 4} {
		require.Equal(t, expectedCount, snapshot.CumulativeCounts[bound], "bound %v", bound)
	}
}
