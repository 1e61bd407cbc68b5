package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runRounds saturates round with requests that take startCost to start and replyCost to answer, beside otherWork in each
// round. It returns the starts and the duration of the last one.
func runRounds(round *Round, now *time.Time, startCost, replyCost, otherWork time.Duration) (startCount int, duration time.Duration) {
	for range 200 {
		beganAt := *now
		for startCount = 0; !round.IsExhausted(*now); startCount++ {
			round.RecordStart(*now, 1, true)
			*now = now.Add(startCost)
		}
		*now = now.Add(time.Duration(startCount)*replyCost + otherWork)
		round.End(*now)
		duration = now.Sub(beganAt)
	}
	return startCount, duration
}

func TestRoundDurationIsIndependentOfTheCostOfARequest(t *testing.T) {
	for _, cost := range []time.Duration{5 * time.Microsecond, 100 * time.Microsecond, 2 * time.Millisecond} {
		now := time.Unix(0, 0)
		_, duration := runRounds(new(Round), &now, cost/8, cost-cost/8, 0)
		require.InEpsilon(t, targetRoundDuration, duration, 0.15, "cost %v", cost)
	}
}

func TestOtherWorkLeavesAFastNodeItsStartPeriod(t *testing.T) {
	const startCost = 5 * time.Microsecond
	now := time.Unix(0, 0)
	startCount, _ := runRounds(new(Round), &now, startCost, startCost, 2*targetRoundDuration)
	require.GreaterOrEqual(t, startCount, int(minStartPeriod/startCost))
}

func TestPauseHalvesTheQuotaAtMost(t *testing.T) {
	round, now := new(Round), time.Unix(0, 0)
	runRounds(round, &now, 10*time.Microsecond, 90*time.Microsecond, 0)
	quota := round.quota
	require.True(t, round.RecordStart(now, 1, true))
	round.End(now.Add(time.Second))
	require.InDelta(t, quota/2, round.quota, 0)
}
