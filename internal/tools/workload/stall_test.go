package workload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallThatALaterRequestEndsCountsFromTheEarlierRequest(t *testing.T) {
	var tracker stallTracker
	require.EqualValues(t, 1, tracker.measureStall(interval{90, 91}))
	tracker.recordCompletion(91)
	require.EqualValues(t, 91, tracker.measureStall(interval{0, 100}))
}

func TestStallMatchesAScanOfAllCompletions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var tracker stallTracker
	var completions []time.Duration
	for end := time.Duration(0); len(completions) < 2000; end += time.Duration(random.IntN(1 + random.IntN(50))) {
		span := interval{max(end-time.Duration(random.IntN(500)), 0), end}
		previous, expected := span.start, time.Duration(0)
		for _, completion := range completions {
			previous, expected = max(previous, completion), max(expected, completion-previous)
		}
		require.Equal(t, max(expected, end-previous), tracker.measureStall(span))
		if isSuccess := random.IntN(4) > 0; isSuccess {
			tracker.recordCompletion(end)
			completions = append(completions, end)
		}
	}
}
