package admission

import (
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	windowDuration = 50 * time.Millisecond
	// overloadWindowCount is how many windows a queue must stand before anything is refused. A stall of the process
	// counts as at most half of them, however long it lasts.
	overloadWindowCount = 6
	// recoveryDuration is how long the overloaded state outlasts the last refusal.
	recoveryDuration = time.Second
	// minQueueLimit is the queue length that is no overload, whatever the service rate.
	minQueueLimit = 64
	// Input is late if most requests of a window, and at least minLateInputCount, waited for lateInputWait and the target delay.
	lateInputWait     = 40 * time.Millisecond
	minLateInputCount = 16
	// maxTransitDelay bounds the weight of a caller whose clock has jumped.
	maxTransitDelay = 500 * time.Millisecond
	// sheddingDuration is how long all retries are refused after a first attempt was. Most duplicate a request that
	// another node serves.
	sheddingDuration = 500 * time.Millisecond
	// A request with wire.LongTimeout or more may wait for maxLongDelay.
	maxLongDelay = time.Second
	// Under overload, a request within its level is refused behind queueLimitFactor times the target delay, and dropped
	// when it has waited for maxDelayFactor times the base delay.
	queueLimitFactor = 3
	maxDelayFactor   = 12
	// A request is not dropped if its flow stalled for minStallDuration while it was queued.
	minStallDuration = maxDelayFactor * minBaseDelay
)

// overloadDetector tells a standing queue from a burst, and decides on the requests that arrive under overload.
type overloadDetector struct {
	regulator

	// The current window.
	windowStart            time.Time
	startLength, minLength int
	startCount             int
	readCount              int // Arrivals that have passed the gate.
	lateInputCount         int
	totalDelay             time.Duration

	meanDelay      time.Duration // In the queue, of the last window.
	isInputLate    bool          // In the last window.
	congestedCount int
	isOverloaded   bool
	overloadedAt   time.Time
	refusedAt      time.Time
	shedAt         time.Time // When first attempts were last refused.
}

func newOverloadDetector() *overloadDetector {
	return &overloadDetector{regulator: regulator{targetDelay: minBaseDelay, levels: newLevelTable()}}
}

// observeDelay records the queue's length and reports whether a window has ended.
func (d *overloadDetector) observeDelay(now time.Time, length int) bool {
	d.minLength = min(d.minLength, length)
	elapsed := now.Sub(d.windowStart)
	if elapsed < windowDuration {
		return false
	}
	d.meanDelay = d.totalDelay / time.Duration(max(d.startCount, 1))
	if isWorkPeriod := d.startCount > 0 && d.readCount+d.lateInputCount == 0 && length > 0; !isWorkPeriod {
		d.isInputLate = d.lateInputCount > d.readCount/2 && (d.isInputLate || d.lateInputCount > minLateInputCount)
	}
	d.updateState(now, elapsed, length)
	d.endWindow(now, d.congestedCount > 0, d.isOverloaded)
	if d.levels.isLimiting() {
		d.refusedAt, d.shedAt = now, now
	}
	d.windowStart, d.startLength, d.minLength = now, length, length
	d.startCount, d.readCount, d.lateInputCount, d.totalDelay = 0, 0, 0, 0
	return true
}

func (d *overloadDetector) updateState(now time.Time, elapsed time.Duration, length int) {
	windowCount, limit := min(int(elapsed/windowDuration), overloadWindowCount/2), max(d.getTargetLength(), minQueueLimit)
	switch isDraining := length < d.startLength*9/10; {
	case d.isInputLate:
		d.congestedCount += windowCount
	case d.minLength <= limit:
		d.congestedCount = 0
	case length > d.startLength+limit && d.startCount > 0:
		d.congestedCount += max(windowCount, 2) // Arrivals outpace a working node. The backlog after a stall only shrinks.
	case !isDraining:
		d.congestedCount += windowCount
	}
	if !d.isOverloaded {
		d.overloadedAt = now
	}
	d.isOverloaded = d.congestedCount >= overloadWindowCount || d.isOverloaded && now.Sub(d.refusedAt) < recoveryDuration
}

// recordStart counts a task that has waited for delay. One with a long timeout reaches the target at maxLongDelay.
func (d *overloadDetector) recordStart(delay, timeout time.Duration) {
	if timeout >= wire.LongTimeout {
		delay /= maxLongDelay / d.targetDelay
	}
	d.startCount++
	d.totalDelay += delay
	d.interval.startCount++
	d.interval.totalDelay += delay
}

// isTooLate reports whether a task with timeout that has waited for delay is dropped.
func (d *overloadDetector) isTooLate(delay, timeout time.Duration) bool {
	if timeout >= wire.LongTimeout && delay <= 2*maxLongDelay {
		return false
	}
	return d.isOverloaded && delay > maxDelayFactor*d.getBaseDelay()
}

func (d *overloadDetector) isShedding(now time.Time) bool {
	return now.Sub(d.shedAt) < sheddingDuration
}

// decision is the outcome for a new request. The zero value admits it.
type decision struct {
	isRefused bool
	scope     throttleScope // What the connection should stop sending.
}

type throttleScope uint8

const (
	scopeNone throttleScope = iota
	scopeFlow
	scopeAllFlows
)

// decideRequest decides on a request for queue.
func (d *overloadDetector) decideRequest(request *arrival, queue *fairQueue) (outcome decision) {
	targetLength, flowLength := d.getTargetLength(), queue.getFlowLength(request.key)
	aheadCount := min((flowLength+1)*queue.activeCount, queue.length)
	limit := queueLimitFactor * targetLength
	switch {
	case request.class == ClassNew:
		outcome.scope = d.levels.findScope(request.key, request.position)
	case 2*flowLength > queue.length: // Continuations have no levels. This limit keeps the forwarders' windows equal.
		limit = max(targetLength/fullLevelDelayFactor, minTargetLength)
	default:
		limit = max(targetLength, 2*minQueueLimit)
	}
	if request.timeout >= wire.LongTimeout {
		limit = max(limit, int(1.5*d.capacity*maxLongDelay.Seconds()))
	}
	switch {
	case !d.isOverloaded && request.isRetry:
		return outcome
	case !d.isOverloaded:
	case request.isRetry || outcome.scope != scopeNone:
		// A queue that may run empty takes these too. The throttle then travels with the answer, and costs no packet.
		outcome.isRefused = aheadCount > targetLength/2 || request.inputWait > d.targetDelay/2
		if outcome.isRefused {
			d.refusedAt = request.receivedAt
		}
		return outcome
	case aheadCount > limit:
		outcome.isRefused, d.refusedAt, d.shedAt = true, request.receivedAt, request.receivedAt
	}
	if request.class == ClassNew {
		d.recordArrival(request, float64(flowLength)/float64(max(queue.length, minTargetLength)))
	}
	return outcome
}
