package reconfig

import (
	"sync/atomic"
	"time"
)

const (
	// phasesPerRecovery is the number of round trips, most with an fsync, from a probe to the end of a recovery.
	phasesPerRecovery = 12
	// maxPaceFactor bounds the scaling of a duration.
	maxPaceFactor = 100
)

// recoveryPace measures how fast this node's configs advance. When all nodes start at once, a round trip can take seconds.
// It may lose a concurrent update.
type recoveryPace struct {
	phaseDuration atomic.Int64 // A moving average of the Paxos phases that have succeeded.
	progressAt    atomic.Pointer[time.Time]
}

func (p *recoveryPace) recordPhase(duration time.Duration) {
	average := p.phaseDuration.Load()
	p.phaseDuration.Store(average + (int64(duration)-average)/4)
}

func (p *recoveryPace) recordProgress() { p.progressAt.Store(new(time.Now())) }

// measureIdleTime returns the time since recordProgress.
func (p *recoveryPace) measureIdleTime() time.Duration { return time.Since(*p.progressAt.Load()) }

// computeRemainingActivity is positive while recoveries are making progress. Work that can wait for them then should.
func (p *recoveryPace) computeRemainingActivity() time.Duration {
	return p.scaleDuration(0) - p.measureIdleTime()
}

// scaleDuration returns how long the recovery of one bucket takes at present, or minDuration if that is longer.
func (p *recoveryPace) scaleDuration(minDuration time.Duration) time.Duration {
	return min(max(phasesPerRecovery*time.Duration(p.phaseDuration.Load()), minDuration), maxPaceFactor*proposalStagger)
}
