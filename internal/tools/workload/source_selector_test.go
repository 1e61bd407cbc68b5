package workload

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestPipelineLeavesOnlyASourceThatIsSlowerThanAnother(t *testing.T) {
	config := &routing.Config{}
	for _, address := range []string{"a", "b", "c"} {
		config.Sources = append(config.Sources, routing.Source{Address: address, State: routing.StateActive})
	}
	for name, testCase := range map[string]struct {
		ownLatency, otherLatency time.Duration
		err                      error
		shouldLeave              bool
	}{
		"slow":          {3 * time.Second, 100 * time.Millisecond, nil, true},
		"refusing":      {time.Millisecond, 100 * time.Millisecond, wire.NewError(wire.CodeOverloaded, "overloaded"), true},
		"fast enough":   {100 * time.Millisecond, time.Millisecond, nil, false},
		"all saturated": {3 * time.Second, 2 * time.Second, nil, false},
	} {
		var latencies sync.Map
		createSelector := func() *sourceSelector {
			return newSourceSelector(config, &latencies, func(string) *client { return new(client) })
		}
		selector := createSelector()
		first := selector.selectSource()
		first.recordOutcome(testCase.ownLatency, testCase.err)
		for _, other := range selector.sources[1:] {
			other.recordOutcome(testCase.otherLatency, nil)
		}
		require.Equal(t, testCase.shouldLeave, selector.selectSource() != first, name)
		for attempt := 0; attempt < 20 && testCase.shouldLeave; attempt++ {
			require.NotEqual(t, first.address, createSelector().selectSource().address, "%s: a later pipeline must avoid the source", name)
		}
	}
}
