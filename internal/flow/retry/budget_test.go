package retry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func withdrawAll(budget *Budget, now time.Time) (retryCount int) {
	for budget.WithdrawRetry(now) {
		retryCount++
	}
	return retryCount
}

func TestClientWhoseRequestsAllFailAddsATenth(t *testing.T) {
	const requestCount = 10_000
	budget, now, retryCount := new(Budget), time.Unix(0, 0), 0
	for range requestCount {
		now = now.Add(time.Millisecond)
		budget.RecordRequest(now)
		retryCount += withdrawAll(budget, now)
	}
	require.InEpsilon(t, requestCount/10, retryCount, 0.02)
}

func TestSavingsExpireAndTheReserveRefills(t *testing.T) {
	budget, now := new(Budget), time.Unix(0, 0)
	for range 1000 {
		budget.RecordRequest(now)
	}
	now = now.Add(time.Minute)
	require.EqualValues(t, reserve, withdrawAll(budget, now))
	require.EqualValues(t, reserve-1, withdrawAll(budget, now.Add(3*halfLife)))
}
