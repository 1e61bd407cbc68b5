package admission

import (
	"math/rand/v2"
	"time"
)

const (
	maxThrottle = time.Second
	// Throttled connections resume one after another. Per processor, they are resumeSpacing apart, plus refusalSpacing
	// for each refusal that the connection drew the last time. Both are about 20 times the CPU time that they stand
	// for, which limits refusals to about 5% of the processor.
	resumeSpacing  = 400 * time.Microsecond
	refusalSpacing = 50 * time.Microsecond
	// maxSpacing is below targetDelay, so that the queue cannot run empty between two connections.
	maxSpacing = 8 * time.Millisecond
	// throttleGrace is how long requests may still arrive from a caller that obeys a throttle.
	throttleGrace = 150 * time.Millisecond
)

// resumeSchedule spaces the ends of throttles. A throttle therefore grows with the number of connections that are
// refused, and their total cost stays constant.
type resumeSchedule struct {
	processorCount int
	lastResumeAt   time.Time
}

// reserveThrottle returns the duration of a new throttle for a connection that last drew refusalCount refusals.
func (s *resumeSchedule) reserveThrottle(now time.Time, refusalCount int) time.Duration {
	spacing := min((resumeSpacing+time.Duration(refusalCount)*refusalSpacing)/time.Duration(s.processorCount), maxSpacing)
	duration := max(s.lastResumeAt.Sub(now), 0) + spacing
	if duration > maxThrottle {
		return maxThrottle/2 + rand.N(maxThrottle/2) // Keeps the excess connections from resuming together.
	}
	s.lastResumeAt = now.Add(duration)
	return duration
}

// connectionThrottle is the state of a connection that has been refused. All its throttles end together.
type connectionThrottle struct {
	startedAt, endsAt time.Time
	scope             uint64 // Identifies the first request that was throttled.
	refusalCount      int
}

// recordRefusal returns how long the connection's throttles still last, and whether its caller ignores them.
func (t *connectionThrottle) recordRefusal(schedule *resumeSchedule, now time.Time, backlog time.Duration, scope uint64) (time.Duration, bool) {
	if !now.Before(t.endsAt) {
		*t = connectionThrottle{startedAt: now, endsAt: now.Add(schedule.reserveThrottle(now, t.refusalCount)), scope: scope}
	}
	t.refusalCount++
	return t.endsAt.Sub(now), scope == t.scope && now.Sub(t.startedAt)-backlog > throttleGrace
}
