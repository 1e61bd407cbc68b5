package handshake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func countUntilRefusal(reserve func() bool) (count int) {
	for reserve() {
		count++
	}
	return count
}

func TestLoadLowersTheHandshakeRate(t *testing.T) {
	for load, expectedCount := range map[uint8]int{0: 1016, 100: 508, 255: 254} {
		budget, now := NewAcceptBudget(1000), time.Now()
		var delays []time.Duration
		require.Equal(t, expectedCount, countUntilRefusal(func() bool {
			delay, isReserved := budget.ReserveHandshake(now, load)
			delays = append(delays, delay)
			return isReserved
		}))
		require.Zero(t, delays[3])
		require.Equal(t, MaxDelay, delays[expectedCount-1])
		delay, isReserved := budget.ReserveHandshake(now.Add(2*MaxDelay), load)
		require.True(t, isReserved && delay == 0, "a refusal costs nothing")
	}
}

func TestAcceptBudgetBoundsPendingHandshakesAndReplacements(t *testing.T) {
	budget, now := NewAcceptBudget(2400), time.Now()
	require.Equal(t, maxPendingCount, countUntilRefusal(budget.BeginHandshake))
	budget.EndHandshake()
	budget.EndHandshake()
	require.True(t, budget.BeginHandshake())
	require.Equal(t, 101, countUntilRefusal(func() bool { return budget.ReserveReplacement(now, 6000) }))
	require.Equal(t, burstCount, countUntilRefusal(func() bool { return budget.ReserveAccept(now) == 0 }))
}

func TestDialShareFollowsTheAccepts(t *testing.T) {
	budget := NewAcceptBudget(2400)
	require.InDelta(t, 0.05, budget.AdjustDialShare(0.1, 20, true), 0.001)
	require.InDelta(t, 0.12, budget.AdjustDialShare(0.1, 0, true), 0.001)
	require.InDelta(t, 0.2, budget.AdjustDialShare(0.1, 20, false), 0.001)
	require.Equal(t, minDialShare, budget.AdjustDialShare(0.1, 1e6, true))
}

func TestDialBudgetSavesTwoHedgesAndLosesThemToAnOverload(t *testing.T) {
	var budget DialBudget
	now := time.Now()
	countHedges := func() int {
		return countUntilRefusal(func() bool {
			defer budget.RecordDial(now, budget.HasHedge(now))
			return budget.HasHedge(now)
		})
	}
	require.Equal(t, backgroundBurst, countUntilRefusal(func() bool { return budget.ReserveBackgroundDial(now) }))
	require.Equal(t, 2, countHedges())
	budget.RefundHedges()
	require.Equal(t, 2, countHedges())
	now = now.Add(time.Hour)
	budget.RecordOverload(now)
	require.Zero(t, countHedges())
	require.False(t, budget.ReserveBackgroundDial(now))
	require.False(t, budget.IsSpacing(now))
	budget.RecordRejection(now)
	budget.RecordDial(now, false)
	require.True(t, budget.IsSpacing(now))
	now = now.Add(HedgeInterval + 1)
	require.False(t, budget.IsSpacing(now) || budget.IsOverloaded(now))
	require.Equal(t, 1, countHedges())
}

func TestTimeoutFollowsTheMedianOfRecentHandshakes(t *testing.T) {
	var timeout Timeout
	now := time.Hour
	for range sampleCount / 2 {
		timeout.RecordHandshake(now-2*time.Second, now)
	}
	require.Equal(t, MinTimeout, timeout.ScaleTimeout(MinTimeout, now), "one paused node")
	timeout.RecordHandshake(now-2*time.Second, now)
	require.Equal(t, 16*time.Second, timeout.ScaleTimeout(MinTimeout, now))
	require.Equal(t, MinTimeout, timeout.ScaleTimeout(MinTimeout, now+MaxTimeout))
	for range sampleCount {
		timeout.RecordHandshake(now-time.Minute, now)
	}
	require.Equal(t, MaxTimeout, timeout.ScaleTimeout(MinTimeout, now))
	timeout.SetExtended(true)
	require.Equal(t, 12*time.Second, timeout.ScaleTimeout(2*time.Second, 2*now))
}
