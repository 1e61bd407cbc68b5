package dispatch

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/flow/handshake"

	"github.com/reelhouse/reelstore/internal/flow/health"
)

// stepWallClock returns what time.Now would have returned instead of instant after a step of the wall clock. Package time
// has no function that changes one of the two readings, so this relies on the layout of time.Time, which it checks.
func stepWallClock(t *testing.T, instant time.Time, step time.Duration) time.Time {
	const secondsShift = 30
	stepped := instant
	*(*int64)(unsafe.Pointer(&stepped)) += int64(step/time.Second) << secondsShift
	require.Equal(t, step, time.Duration(stepped.UnixNano()-instant.UnixNano()))
	require.Zero(t, stepped.Sub(instant))
	return stepped
}

func TestStepsOfWallClockChangeNoDuration(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		start := time.Now()
		getTimeAfter := func(elapsed time.Duration) time.Time { return stepWallClock(t, start.Add(elapsed), step) }

		var nextDialAt atomicTime
		require.True(t, nextDialAt.isBefore(getTimeAfter(0)))
		nextDialAt.store(start.Add(time.Second))
		require.False(t, nextDialAt.isBefore(getTimeAfter(0)))
		require.True(t, nextDialAt.isBefore(getTimeAfter(2*time.Second)))
		require.Equal(t, time.Second, nextDialAt.load().Sub(getTimeAfter(0)))

		var budget handshake.DialBudget
		budget.RecordDial(start, true)
		budget.RecordDial(start, true)
		require.False(t, budget.HasHedge(getTimeAfter(0)))
		require.True(t, budget.HasHedge(getTimeAfter(2*handshake.HedgeInterval)))

		var usage usageMeter
		for range 2 * frequentBurst {
			usage.recordRequest(start, time.Second)
		}
		require.True(t, usage.recordRequest(getTimeAfter(0), time.Second))
		require.False(t, usage.recordRequest(getTimeAfter(time.Minute), time.Second))

		var estimate health.Estimate
		estimate.AddSample(start, 100*time.Millisecond)
		estimate.AddSample(getTimeAfter(5*time.Second), 200*time.Millisecond)
		require.Equal(t, 150*time.Millisecond, estimate.GetLatency())
	}
}
