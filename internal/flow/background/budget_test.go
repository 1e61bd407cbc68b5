package background

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

const stepDuration = 100 * time.Microsecond

func newTestBudget(utilization float64, yield func()) *Budget {
	budget := NewBudget(Options{ProcessorCount: 1, Now: time.Now, Yield: yield})
	budget.SetUtilization(utilization)
	return budget
}

// runTask works for duration, and returns the time of its steps.
func runTask(budget *Budget, mayWait bool, duration time.Duration) (worked time.Duration) {
	task := budget.StartTask(func() bool { return mayWait })
	defer task.EndSlice()
	for start := time.Now(); time.Since(start) < duration; worked += stepDuration {
		time.Sleep(stepDuration)
		task.YieldIfDue()
	}
	return worked
}

func TestAllTasksTogetherUseWhatRequestsLeave(t *testing.T) {
	for utilization, expected := range map[float64]float64{0.25: 0.7, 0.5: 0.4, 0.9: minShare, 1: minShare} {
		for _, taskCount := range []int{1, 16} {
			bubble.Run(t, func(t *testing.T) {
				budget, worked := newTestBudget(utilization, nil), make([]time.Duration, taskCount)
				var tasks sync.WaitGroup
				for index := range worked {
					tasks.Go(func() { worked[index] = runTask(budget, true, time.Second) })
				}
				tasks.Wait()
				for _, duration := range worked {
					require.InEpsilon(t, expected/float64(taskCount), duration.Seconds(), 0.1, "utilization %v, %d tasks", utilization, taskCount)
				}
				require.InEpsilon(t, expected, budget.GetUsedTime().Seconds(), 0.1)
			})
		}
	}
}

func TestTaskOnIdleNodeYieldsAfterEachSliceWithoutWaiting(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var yieldCount atomic.Int64
		require.Equal(t, time.Second, runTask(newTestBudget(0, func() { yieldCount.Add(1) }), true, time.Second))
		require.EqualValues(t, time.Second/minSlice, yieldCount.Load())
	})
}

func TestTaskKeepsItsShareOfASaturatedProcessor(t *testing.T) {
	for _, mayWait := range []bool{false, true} {
		bubble.Run(t, func(t *testing.T) {
			budget := newTestBudget(1, func() { time.Sleep(20 * time.Millisecond) })
			require.InDelta(t, minShare, runTask(budget, mayWait, 10*time.Second).Seconds()/10, 0.03, "mayWait %v", mayWait)
		})
	}
}

func TestUrgentTaskDelaysOthersByABoundedTime(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		budget := newTestBudget(1, nil)
		require.Equal(t, time.Second, runTask(budget, false, time.Second))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		start := time.Now()
		require.ErrorIs(t, budget.Wait(ctx), context.DeadlineExceeded)
		require.NoError(t, budget.Wait(t.Context()))
		require.Equal(t, maxDebt, time.Since(start))
	})
}

func TestTimeOnTheDiskTakesNoBudget(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		budget := NewBudget(Options{ProcessorCount: 1, Now: time.Now, ReadThreadTime: func() (int, time.Duration) { return 1, 0 }})
		budget.SetUtilization(1)
		require.Equal(t, time.Second, runTask(budget, true, time.Second))
		require.Zero(t, budget.GetUsedTime())
	})
}

func TestRefundedEstimateLeavesNoDebt(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		budget := newTestBudget(1, nil)
		budget.Charge(5 * time.Millisecond)
		require.Positive(t, budget.getDebt())
		budget.Charge(-5 * time.Millisecond)
		require.LessOrEqual(t, budget.getDebt(), time.Duration(0))
		require.Zero(t, budget.GetUsedTime())
	})
}
