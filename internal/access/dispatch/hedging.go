package dispatch

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// A hedge timer that fires more than maxTimerLateness late shows that this process was stalled.
	maxTimerLateness = 1500 * time.Microsecond
	maxPostponement  = 50 * time.Millisecond
	// A quiet client allows for quietHopCount round trips between nodes, each as long as its own or maxHopDuration,
	// and for peakLatencyFactor times its recent peak latency.
	quietHopCount     = 6
	maxHopDuration    = 2500 * time.Microsecond
	peakLatencyFactor = 3
	maxPeakLatency    = 300 * time.Millisecond
	peakHalfLife      = time.Second
	// pingLeadTime shortens the delay of a quiet client, whose hedge normally waits for a ping too.
	pingLeadTime = time.Millisecond
)

// peakLatency rises at once, and falls with each faster answer and with age. It may lose a concurrent update.
type peakLatency struct{ nanoseconds, recordedAt atomic.Int64 }

func (p *peakLatency) recordLatency(latency time.Duration, now time.Time) {
	p.nanoseconds.Store(int64(max(min(latency, maxPeakLatency), p.getLatency(now)*3/4)))
	p.recordedAt.Store(clock.ToMonotonic(now))
}

func (p *peakLatency) getLatency(now time.Time) time.Duration {
	return time.Duration(p.nanoseconds.Load() >> (max(clock.ToMonotonic(now)-p.recordedAt.Load(), 0) / int64(peakHalfLife)))
}

// getHedgeDelays returns the estimate that the operation's latency feeds.
func (o *operation) getHedgeDelays() *hedgeDelay {
	if len(o.cacheNodes) > 0 {
		return &o.dispatcher.hotHedgeDelays[o.call.class]
	}
	return &o.dispatcher.hedgeDelays[o.call.class]
}

func (o *operation) getHedgeDelay() time.Duration {
	class := o.call.class
	if o.isQuietClient() && class < classGetChunk {
		// The few samples of a quiet client say little, and may date from a storm that has ended.
		if roundTrip := o.dispatcher.getRoundTrip(); roundTrip > 0 {
			hopCount := time.Duration(quietHopCount)
			if len(o.cacheNodes) > 0 || class == classPut {
				hopCount *= 2
			}
			return minHedgeDelays[class] - pingLeadTime + max(roundTrip*3/2+hopCount*min(roundTrip, maxHopDuration),
				peakLatencyFactor*o.dispatcher.peakLatency.getLatency(time.Now())-minHedgeDelays[classRead])
		}
	}
	return max(o.dispatcher.hedgeDelays[class].getDelay(class), o.getHedgeDelays().getDelay(class))
}

// postponeLateHedge delays, once, a hedge that became due while this process was stalled. The answer is probably
// unread in its socket, and the hedges of all such requests would prolong the stall.
func (o *operation) postponeLateHedge(now time.Time) (isPostponed bool) {
	lateness := now.Sub(o.nextAttemptAt)
	if lateness <= maxTimerLateness || len(o.outstanding) == 0 || o.isHedgePostponed {
		return false
	}
	o.isHedgePostponed, o.nextAttemptAt = true, now.Add(min(lateness, maxPostponement))
	return true
}
