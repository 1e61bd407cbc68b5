package admission

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// An interval ends with the window in which it reaches minSampleCount starts and arrivals, or maxInterval. One pass of
	// a slow node's event loop outlasts several windows.
	minSampleCount = 512
	maxInterval    = 250 * time.Millisecond
	// The base delay is the time for minTargetLength starts, within these bounds. Shorter queues run empty.
	minTargetLength = 40
	minBaseDelay    = 20 * time.Millisecond
	maxBaseDelay    = 80 * time.Millisecond
	// The target delay falls with the level, from fullLevelDelayFactor times the base delay to the base delay. Near the
	// capacity, the larger batches of a longer queue can serve all requests.
	fullLevelDelayFactor = 3
	// maxTargetDelay is below the delay at which clients shrink their windows, which they do unequally.
	maxTargetDelay = 120 * time.Millisecond
	// The levels aim to remove a deviation from the target delay within settlingFactor times that delay. They drain a
	// queue over at least minDrainIntervals, since faster would oscillate, and admit minCapacityShare of the capacity.
	settlingFactor    = 5
	minCapacityShare  = 0.6
	minDrainIntervals = 3
	// The node is idle at times below idleDelayShare of the target delay, and levels below 1 fall from busyDelayShare.
	idleDelayShare = 0.2
	busyDelayShare = 0.5
	// If requests wait backlogDelayFactor times the target delay to be read, the node counts only a part of the arrivals.
	// The wait alone then lowers the levels, until they reach minBacklogLevel.
	backlogDelayFactor = 2
	minBacklogLevel    = 0.2
	// queueShareWeight makes a flow whose requests are slow dominant, although it has few arrivals.
	queueShareWeight = 8
	// Weights of one interval in the capacity. It falls slowly, so that it outlasts the onset and the end of an overload.
	risingCapacityWeight  = 0.4
	fallingCapacityWeight = 0.15
	// A correction by less than dampedFactor is halved, because the counts of one interval are noisy.
	dampedFactor = 2.0
	// The levels double at most once per doublingTime, and from saturatedUtilization on rise by at most
	// maxSaturatedFactor per interval.
	doublingTime         = 80 * time.Millisecond
	saturatedUtilization = 0.85
	maxSaturatedFactor   = 1.25
)

// intervalTotals describe the time since the levels were last adjusted.
type intervalTotals struct {
	startedAt                  time.Time
	startCount, arrivalCount   int
	endCount                   int // Starts would overstate the capacity while the slots fill.
	totalDelay, totalInputWait time.Duration
}

// getMeanDelay includes the wait to be read.
func (t *intervalTotals) getMeanDelay() time.Duration {
	return t.totalDelay/time.Duration(max(t.startCount, 1)) + t.getMeanInputWait()
}

func (t *intervalTotals) getMeanInputWait() time.Duration {
	return t.totalInputWait / time.Duration(max(t.arrivalCount, 1))
}

// regulator sets the admission levels so that requests arrive as fast as the node starts them, and wait for the target delay.
type regulator struct {
	isSaturated atomic.Bool // The CPU has no idle time. It changes without the Controller's mutex.

	interval      intervalTotals
	levels        levelTable
	capacity      float64 // Tasks per second.
	targetDelay   time.Duration
	isActive      bool // The interval began under congestion or overload, so its arrivals are counted.
	wasOverloaded bool
}

// convertToDuration returns how long the node takes to start startCount tasks.
func (r *regulator) convertToDuration(startCount float64) time.Duration {
	return time.Duration(startCount / max(r.capacity, minQueueLimit) * float64(time.Second))
}

func (r *regulator) getBaseDelay() time.Duration {
	return max(minBaseDelay, min(r.convertToDuration(minTargetLength), maxBaseDelay))
}

// getTargetLength returns the queue length that causes the target delay.
func (r *regulator) getTargetLength() int {
	return max(int(r.capacity*r.targetDelay.Seconds()), minTargetLength)
}

// recordArrival counts a first attempt within the levels, whose flow holds queueShare of the queue.
func (r *regulator) recordArrival(request *arrival, queueShare float64) {
	r.interval.arrivalCount++
	r.interval.totalInputWait += request.inputWait
	r.levels.recordArrival(request.key, 1+queueShareWeight*queueShare)
}

// endWindow ends the interval if it is due, or if congestion or overload has just begun.
func (r *regulator) endWindow(now time.Time, isCongested, isOverloaded bool) {
	elapsed, isActive := now.Sub(r.interval.startedAt), isCongested || isOverloaded
	isDue := elapsed >= maxInterval || r.interval.startCount+r.interval.arrivalCount >= minSampleCount
	if !isDue && isActive == r.isActive && isOverloaded == r.wasOverloaded {
		return
	}
	delayShare := float64(r.interval.getMeanDelay()) / float64(r.targetDelay)
	if r.updateCapacity(elapsed, delayShare); r.isActive && isOverloaded {
		r.adjustLevels(elapsed, delayShare)
	}
	r.targetDelay = min(time.Duration(float64(r.getBaseDelay())*(1+(fullLevelDelayFactor-1)*r.levels.getLowestLevel())), maxTargetDelay)
	r.interval, r.isActive, r.wasOverloaded = intervalTotals{startedAt: now}, isActive, isOverloaded
}

func (r *regulator) updateCapacity(elapsed time.Duration, delayShare float64) {
	rate, weight := float64(r.interval.endCount)/elapsed.Seconds(), risingCapacityWeight
	switch {
	case rate > r.capacity:
	case r.levels.isLimiting() && delayShare < idleDelayShare:
		weight = 0 // The levels limited the rate.
	default:
		weight = fallingCapacityWeight
	}
	r.capacity += (rate - r.capacity) * weight
}

// adjustLevels compares rates instead of reacting to the delay alone. The delay stays high while the node refuses the
// connections that do not yet know of their throttles, and would drive the levels far too low.
func (r *regulator) adjustLevels(elapsed time.Duration, delayShare float64) {
	totals := &r.interval
	correction := (1 - delayShare) / settlingFactor
	if delayShare > 1 {
		correction = (1 - delayShare) / max(settlingFactor, minDrainIntervals*float64(elapsed)/float64(r.targetDelay))
	}
	capacityShare := max(1+correction, minCapacityShare)
	factor := capacityShare * max(r.capacity*elapsed.Seconds(), float64(totals.endCount), 1) / float64(totals.arrivalCount)
	if factor > 1/dampedFactor && factor < dampedFactor && delayShare > idleDelayShare {
		factor = math.Sqrt(factor)
	}
	if inputWait := totals.getMeanInputWait(); inputWait > backlogDelayFactor*r.targetDelay && r.levels.getLowestLevel() > minBacklogLevel {
		factor = min(factor, float64(r.targetDelay)/float64(inputWait))
	}
	switch {
	case factor < 1 && (delayShare > 1 || delayShare > busyDelayShare && r.levels.isLimiting()):
		r.levels.lowerLevels(factor)
	case factor <= 1 || delayShare > 1 && factor < dampedFactor:
	case r.isSaturated.Load(): // Requests may be waiting in the network stack.
		r.levels.raiseLevels(min(factor, maxSaturatedFactor))
	default:
		r.levels.raiseLevels(min(factor, math.Exp2(float64(elapsed)/float64(doublingTime))))
	}
}
