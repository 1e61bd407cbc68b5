package dispatch

import (
	"math"
	"sync"
	"time"
)

const (
	budgetReserve    = 4.0 // Retries that an idle client may make in a burst.
	budgetPerRequest = 0.1 // Retries earned by each request.
	budgetHalfLife   = 5 * time.Second
	budgetDecayDelay = 100 * time.Millisecond
	// busySurplus is the surplus of a client that sends about 15 requests a second.
	busySurplus = 10.0
)

// retryBudget limits retries to a fraction of recent requests. The zero value holds the reserve.
type retryBudget struct {
	mutex     sync.Mutex
	surplus   float64 // Balance minus budgetReserve. It decays towards 0, so savings expire and the reserve refills.
	decayedAt time.Time
}

func (b *retryBudget) applyDecay(now time.Time) {
	if elapsed := now.Sub(b.decayedAt); elapsed >= budgetDecayDelay {
		b.surplus *= math.Exp2(-float64(elapsed) / float64(budgetHalfLife))
		b.decayedAt = now
	}
}

// recordRequest adds to the budget, and reports whether the client sends enough to justify a connection to every source.
func (b *retryBudget) recordRequest(now time.Time) (isBusy bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.applyDecay(now)
	b.surplus += budgetPerRequest
	return b.surplus > busySurplus
}

func (b *retryBudget) withdrawRetry(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.applyDecay(now)
	if budgetReserve+b.surplus < 1 {
		return false
	}
	b.surplus--
	return true
}
