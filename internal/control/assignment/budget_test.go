package assignment

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// acquireAll takes single units for owner until budget refuses one, and returns the functions that release them.
func acquireAll(budget *Budget, owner Owner) (releases []func()) {
	for {
		release, isAcquired := budget.TryAcquire(owner, 1)
		if !isAcquired {
			return releases
		}
		releases = append(releases, release)
	}
}

func TestStalledJobsLeaveUnitsForOthers(t *testing.T) {
	budget := NewBudget(Limits{Capacity: 300})
	require.Len(t, acquireAll(budget, Owner{Remote: "silent"}), 200)
	require.NotEmpty(t, acquireAll(budget, Owner{Remote: "silent", JobID: 1}))
	for jobID := range uint64(1000) {
		acquireAll(budget, Owner{Remote: "silent", JobID: jobID})
	}
	require.EqualValues(t, 240, budget.heldUnits)
	require.Len(t, acquireAll(budget, Owner{Remote: "healthy"}), 40)
}

func TestRemoteLimitAndJobMinimum(t *testing.T) {
	budget := NewBudget(Limits{Capacity: 300, JobMinimum: 2})
	require.Len(t, acquireAll(budget, Owner{JobID: 1, MaxRemoteUnits: 10}), 10)
	require.Len(t, acquireAll(budget, Owner{JobID: 2, MaxRemoteUnits: 10}), 2)
	require.Len(t, acquireAll(budget, Owner{Remote: "other", MaxRemoteUnits: 10}), 10)
}

func TestRemoteMinimumAdmitsOneJobOfEachRemote(t *testing.T) {
	budget := NewBudget(Limits{Capacity: 128, RemoteMinimum: 1})
	for index := range 10 {
		acquireAll(budget, Owner{Remote: fmt.Sprint("stalled-", index)})
	}
	require.Len(t, acquireAll(budget, Owner{Remote: "healthy"}), 1)
	require.Empty(t, acquireAll(budget, Owner{Remote: "healthy", JobID: 1}))
}

func TestWaitingJobsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, admittedIDs := NewBudget(Limits{Capacity: 1}), make(chan uint64)
		releaseFirst := acquireAll(budget, Owner{})[0]
		for _, jobID := range []uint64{1, 1, 1, 2, 2, 3} {
			go func() {
				release, _ := budget.Acquire(t.Context(), Owner{JobID: jobID}, int64(jobID))
				admittedIDs <- jobID
				release()
			}()
			synctest.Wait()
		}
		releaseFirst()
		for _, expectedID := range []uint64{1, 2, 3, 1, 2, 1} {
			require.Equal(t, expectedID, <-admittedIDs)
		}
	})
}

func TestBudgetHoldsCapacityThroughCancellations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, maxWeight = 20, 5
		budget := NewBudget(Limits{Capacity: capacity})
		var heldUnits atomic.Int64
		var steps sync.WaitGroup
		for index := range uint64(1000) {
			steps.Go(func() {
				ctx, weight := t.Context(), 1+rand.Int64N(maxWeight)
				if index%2 == 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, rand.N[time.Duration](100)*time.Second)
					defer cancel()
				}
				if release, err := budget.Acquire(ctx, Owner{Remote: fmt.Sprint(index % 3), JobID: index % 50}, weight); err == nil {
					assert.Less(t, heldUnits.Add(weight), int64(capacity+maxWeight))
					time.Sleep(time.Second)
					heldUnits.Add(-weight)
					release()
					release()
				}
			})
		}
		steps.Wait()
		require.Zero(t, budget.heldUnits)
		require.Empty(t, budget.jobs)
		require.Empty(t, budget.remotes)
		require.Empty(t, budget.waitingJobs)
	})
}
