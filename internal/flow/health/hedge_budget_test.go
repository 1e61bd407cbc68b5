package health

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const usualHedgeDelay = 10 * time.Millisecond

// countLateAnswers returns how many of count answers came after their hedge delay.
func countLateAnswers(budget *HedgeBudget, count int, drawLatency func() time.Duration) (lateCount int) {
	for range count {
		latency, delay := drawLatency(), max(usualHedgeDelay, budget.GetMinDelay())
		if budget.RecordAnswer(latency, delay); latency > delay {
			lateCount++
		}
	}
	return lateCount
}

func TestBudgetBoundsTheShareOfHedgesAndThenRecovers(t *testing.T) {
	const count = 10_000
	random, budget := rand.New(rand.NewPCG(1, 2)), new(HedgeBudget)
	lateCount := countLateAnswers(budget, count, func() time.Duration { return time.Duration(random.ExpFloat64() * float64(usualHedgeDelay)) })
	require.InDelta(t, lateShare*count, lateCount, count/100, "37% exceed usualHedgeDelay")
	countLateAnswers(budget, 500, func() time.Duration { return time.Millisecond })
	require.Less(t, budget.GetMinDelay(), usualHedgeDelay)
}

func TestMuchSlowerServerSpendsNoBudget(t *testing.T) {
	budget := new(HedgeBudget)
	countLateAnswers(budget, 100, func() time.Duration { return stallFactor * usualHedgeDelay })
	require.Zero(t, budget.GetMinDelay())
}

func TestBudgetDelaysNoHedgeBeyondItsMaximum(t *testing.T) {
	budget := new(HedgeBudget)
	countLateAnswers(budget, 100, func() time.Duration { return 2 * max(usualHedgeDelay, budget.GetMinDelay()) })
	require.Equal(t, maxBudgetDelay, budget.GetMinDelay())
}
