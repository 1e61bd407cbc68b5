package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// compareLatencies runs count comparisons, before each of which servers a, b and c answer in the given milliseconds.
func compareLatencies(tracker *Tracker, count int, kind RequestKind, milliseconds ...time.Duration) (slowAddresses []string) {
	for range count {
		for index, latency := range milliseconds {
			tracker.GetEndpoint(string(rune('a'+index))).RecordSample(kind, latency*time.Millisecond)
		}
		slowAddresses = tracker.CompareServers("own")
	}
	return slowAddresses
}

func TestServerIsSlowFromItsThirdHighLatencyUntilItRecovers(t *testing.T) {
	tracker := new(Tracker)
	require.Empty(t, compareLatencies(tracker, 2, KindWrite, 400, 2, 3))
	require.Equal(t, []string{"a"}, compareLatencies(tracker, 1, KindWrite, 400, 2, 3))
	require.Equal(t, []string{"a"}, compareLatencies(tracker, 2, KindWrite, 2, 2, 3))
	require.Empty(t, compareLatencies(tracker, 4, KindWrite, 2, 2, 3))
}

func TestSlowServerThatIsSentNothingIsForgotten(t *testing.T) {
	tracker := new(Tracker)
	compareLatencies(tracker, 10, KindQuery, 50, 1)
	require.True(t, tracker.GetEndpoint("a").IsSlow())
	require.Empty(t, compareLatencies(tracker, 40, KindQuery))
}

func TestSlownessThatAllServersShareMarksNone(t *testing.T) {
	tracker := new(Tracker)
	for range 10 {
		tracker.GetEndpoint("b").RecordSample(KindQuery, time.Millisecond)
		tracker.GetEndpoint("own").RecordSample(KindWrite, time.Millisecond)
		require.Empty(t, compareLatencies(tracker, 1, KindWrite, 40, 30))
	}
}
