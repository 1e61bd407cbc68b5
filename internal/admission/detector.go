package admission

import "time"

const (
	windowDuration = 50 * time.Millisecond
	// overloadWindowCount is how many windows a queue must stand before anything is refused. A stall of the process
	// counts as one window, however long it lasts.
	overloadWindowCount = 6
	// recoveryDuration is how long the overloaded state outlasts the last refusal.
	recoveryDuration = time.Second
	// minQueueLimit is the queue length that is never refused, whatever the service rate.
	minQueueLimit = 64
	// A request that has waited long in its connection, and a retry, are admitted only into these parts of the queue.
	staleDivisor = 2
	retryDivisor = 8
	// sheddingDuration is how long all retries are refused after a first attempt was. Most duplicate a request that
	// another node serves.
	sheddingDuration = 200 * time.Millisecond
	// maxDelayFactor times the expected delay is the longest that a task waits under overload.
	maxDelayFactor = 4
)

// overloadDetector tells a standing queue from a burst, and converts a target delay into a queue length.
type overloadDetector struct {
	targetDelay time.Duration

	// The current window.
	windowStart            time.Time
	startLength, minLength int
	startCount             int
	totalDelay             time.Duration

	serviceRate    float64       // Tasks started per second.
	meanDelay      time.Duration // Of the last window.
	queueLimit     int
	congestedCount int
	isOverloaded   bool
	refusedAt      time.Time
	shedAt         time.Time // Of the last refusal of a first attempt.
}

func newOverloadDetector(targetDelay time.Duration) *overloadDetector {
	return &overloadDetector{targetDelay: targetDelay, queueLimit: minQueueLimit}
}

// observe records the queue's length and reports whether a window has ended.
func (d *overloadDetector) observe(now time.Time, length int) bool {
	d.minLength = min(d.minLength, length)
	elapsed := now.Sub(d.windowStart)
	if elapsed < windowDuration {
		return false
	}
	d.serviceRate = (d.serviceRate + float64(d.startCount)/elapsed.Seconds()) / 2
	d.queueLimit = max(minQueueLimit, int(d.serviceRate*d.targetDelay.Seconds()))
	d.meanDelay = d.totalDelay / time.Duration(max(d.startCount, 1))
	switch isDraining := length < d.startLength*9/10; {
	case d.minLength <= d.queueLimit:
		d.congestedCount = 0
	case length > d.startLength+d.queueLimit && d.startCount > 0:
		d.congestedCount += 2 // Arrivals outpace a working node. The backlog after a stall only shrinks.
	case !isDraining:
		d.congestedCount++
	}
	d.isOverloaded = d.congestedCount >= overloadWindowCount || d.isOverloaded && now.Sub(d.refusedAt) < recoveryDuration
	d.windowStart, d.startLength, d.minLength, d.startCount, d.totalDelay = now, length, length, 0, 0
	return true
}

func (d *overloadDetector) recordStart(delay time.Duration) {
	d.startCount++
	d.totalDelay += delay
}

// getMaxDelay returns how long a task may have waited under overload, and still start.
func (d *overloadDetector) getMaxDelay() time.Duration {
	return maxDelayFactor * time.Duration(float64(d.queueLimit)/max(d.serviceRate, 1)*float64(time.Second))
}

func (d *overloadDetector) isShedding(now time.Time) bool {
	return now.Sub(d.shedAt) < sheddingDuration
}

// decision is the outcome for a new request.
type decision uint8

const (
	decisionAdmit       decision = iota
	decisionRefuseRetry          // A first attempt might have been admitted.
	decisionRefuse
)

// decideRequest decides, under overload, on a request that would queue behind aheadCount tasks.
func (d *overloadDetector) decideRequest(request *arrival, aheadCount int) decision {
	switch {
	case aheadCount > d.queueLimit, aheadCount > d.queueLimit/staleDivisor && request.backlog > d.getMaxDelay():
		if d.refusedAt = request.receivedAt; !request.isRetry {
			d.shedAt = request.receivedAt
		}
		return decisionRefuse
	case request.isRetry && aheadCount > d.queueLimit/retryDivisor:
		d.refusedAt = request.receivedAt
		return decisionRefuseRetry
	}
	return decisionAdmit
}
