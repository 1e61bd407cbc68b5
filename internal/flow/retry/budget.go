// Package retry bounds the retries and hedges of one client, so that they cannot multiply an overload. It reads no clock.
package retry

import (
	"math"
	"sync"
	"time"
)

const (
	// reserve lets an idle client try each of three sources once more, and a forwarder.
	reserve = 4.0
	// retriesPerRequest adds at most a tenth to the load of a cluster that fails every request.
	retriesPerRequest = 0.1
	// halfLife outlasts a request's timeout of 3 s, so that one outage cannot spend the reserve twice.
	halfLife = 5 * time.Second
	// decayInterval saves a busy client an exponential per request.
	decayInterval = halfLife / 50
	// busySurplus is the surplus of a client that sends about 15 requests a second.
	busySurplus = 10.0
)

// Budget limits retries to a fraction of the recent requests. The zero value holds the reserve. It is safe for
// concurrent use.
type Budget struct {
	mutex     sync.Mutex
	surplus   float64 // Balance minus reserve. It decays towards 0, so savings expire and the reserve refills.
	decayedAt time.Time
}

func (b *Budget) applyDecay(now time.Time) {
	if elapsed := now.Sub(b.decayedAt); elapsed >= decayInterval {
		b.surplus *= math.Exp2(-float64(elapsed) / float64(halfLife))
		b.decayedAt = now
	}
}

// RecordRequest adds to the budget, and reports whether the client sends enough to justify a connection to every source.
func (b *Budget) RecordRequest(now time.Time) (isBusy bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.applyDecay(now)
	b.surplus += retriesPerRequest
	return b.surplus > busySurplus
}

// WithdrawRetry reports whether the budget allows a retry, and if so charges it.
func (b *Budget) WithdrawRetry(now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.applyDecay(now)
	if reserve+b.surplus < 1 {
		return false
	}
	b.surplus--
	return true
}
