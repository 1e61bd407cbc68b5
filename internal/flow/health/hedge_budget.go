package health

import (
	"sync/atomic"
	"time"
)

const (
	// lateShare of the requests may be hedged although their server then answers. Each costs the CPU time of a request.
	lateShare = 0.02
	// Each late answer raises the hedge delay by delayGrowth, and 1/lateShare timely ones undo that.
	delayGrowth = 0.25
	// An answer that takes stallFactor times the hedge delay was worth its hedge.
	stallFactor = 4
	// maxBudgetDelay bounds what the budget adds to the first requests that meet a silent server.
	maxBudgetDelay = 120 * time.Millisecond
)

// HedgeBudget delays a caller's hedges until few of them duplicate a request that is only late. On busy machines those
// would take the CPU time whose lack has caused them. A silent or much slower server spends none of the budget.
// See journal/designs/busy-hosts.md. The zero value delays nothing. It is safe for concurrent use, and may lose a concurrent answer.
type HedgeBudget struct{ minDelay atomic.Int64 }

// GetMinDelay returns the shortest hedge delay that the budget allows.
func (b *HedgeBudget) GetMinDelay() time.Duration { return time.Duration(b.minDelay.Load()) }

// RecordAnswer counts a request that was answered after latency, even if a hedge has overtaken it, and that had hedgeDelay.
func (b *HedgeBudget) RecordAnswer(latency, hedgeDelay time.Duration) {
	minDelay := float64(b.minDelay.Load())
	switch {
	case latency <= hedgeDelay:
		minDelay *= 1 - lateShare*delayGrowth
	case latency < stallFactor*hedgeDelay:
		minDelay = max(minDelay, float64(hedgeDelay)*(1+delayGrowth))
	}
	b.minDelay.Store(min(int64(minDelay), int64(maxBudgetDelay)))
}
