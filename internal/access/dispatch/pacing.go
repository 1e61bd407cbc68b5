package dispatch

import (
	"math"
	"sync"
	"sync/atomic"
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

// requestClass groups requests of similar duration.
type requestClass uint8

const (
	classRead requestClass = iota
	classPut
	classLookup
	classList
	classGetChunk
	classPutChunk
	requestClassCount
)

// minHedgeDelays are also the delays of a client that has measured nothing.
var minHedgeDelays = [requestClassCount]time.Duration{
	classRead:     3 * time.Millisecond,
	classPut:      8 * time.Millisecond,
	classLookup:   3 * time.Millisecond,
	classList:     5 * time.Millisecond,
	classGetChunk: 20 * time.Millisecond,
	classPutChunk: 100 * time.Millisecond,
}

// maxHedgeDelayRatio is how far above a measured latency the hedge delay may stay.
const maxHedgeDelayRatio = 8

// hedgeDelay tracks the 98th percentile of one class's latency. It moves by bounded steps, so that, unlike a mean and a
// deviation, it is not inflated by the few slow answers that hedging exists to hide.
//
// Those steps take a client that sends little a minute to reach a slower network's latency, so the delay is also at
// least typicalLatencyFactor times a low estimate of the median, which the first answer sets.
type hedgeDelay struct{ nanoseconds, typicalNanoseconds atomic.Int64 }

const (
	typicalLatencyFactor = 3
	maxTypicalLatency    = 20 * time.Millisecond
)

func (h *hedgeDelay) getDelay(class requestClass) time.Duration {
	return max(h.getPercentile(class), typicalLatencyFactor*time.Duration(h.typicalNanoseconds.Load()))
}

func (h *hedgeDelay) getPercentile(class requestClass) time.Duration {
	return max(time.Duration(h.nanoseconds.Load()), minHedgeDelays[class])
}

func (h *hedgeDelay) updateTypicalLatency(latency time.Duration) {
	switch typical := time.Duration(h.typicalNanoseconds.Load()); {
	case typical == 0:
	case latency < typical:
		latency = (typical + latency) / 2
	default:
		latency = typical + min(latency-typical, typical)/8
	}
	h.typicalNanoseconds.Store(int64(min(latency, maxTypicalLatency)))
}

// recordLatency may lose a concurrent update, which only delays convergence.
func (h *hedgeDelay) recordLatency(class requestClass, latency time.Duration) {
	h.updateTypicalLatency(latency)
	switch delay := h.getPercentile(class); {
	case latency > delay:
		h.nanoseconds.Store(int64(delay + delay/8))
	case delay == minHedgeDelays[class]:
	case delay > maxHedgeDelayRatio*latency:
		// The delay dates from a slow period. At three requests a second, small steps would take minutes to forget it.
		h.nanoseconds.Store(int64(max(delay/2, maxHedgeDelayRatio*latency)))
	default:
		h.nanoseconds.Store(int64(delay - delay/400))
	}
}
