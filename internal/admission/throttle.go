package admission

import (
	"math/rand/v2"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/rpc"
)

const (
	maxThrottle = 1500 * time.Millisecond
	// Throttled connections resume one after another. Per processor, they are resumeSpacing apart, plus refusalSpacing
	// for each refusal that the connection drew the last time. Both are about 40 times the CPU time that they stand
	// for, which limits refusals to a few percent of the processor.
	resumeSpacing  = 800 * time.Microsecond
	refusalSpacing = 100 * time.Microsecond
	// maxSpacing is below targetDelay, so that the queue cannot run empty between two connections.
	maxSpacing = 8 * time.Millisecond
	// throttleGrace is how long requests may still arrive from a caller that obeys a throttle.
	throttleGrace = 100 * time.Millisecond
	// violationMemory is how long a caller that has ignored a throttle is treated as ignoring the next.
	violationMemory = maxThrottle + 3*throttleGrace
	// maxAnsweredRefusals bounds the responses to such a caller per throttle, since each one provokes a retry.
	maxAnsweredRefusals = 4
	// A caller without a retry budget sends two or more retries for each refused request, and one with a budget a tenth.
	maxRetryShare    = 0.45
	retryShareWeight = 1.0 / 16
	// Paused connections are read one after another, one per startsPerRead requests that the node serves. A read costs
	// about a fifth of a request.
	startsPerRead = 2.5
	maxPause      = time.Second
	// A connection is paused when a first attempt that is younger than maxPausingBacklog is refused, or after
	// maxUnpausedRefusals in one period. A pause provokes hedges, so refused retries alone must not prolong it.
	maxPausingBacklog   = 300 * time.Millisecond
	maxUnpausedRefusals = 1024
)

// resumeSchedule spaces the ends of throttles. A throttle therefore grows with the number of connections that are
// refused, and their total cost stays constant.
type resumeSchedule struct {
	processorCount int
	lastResumeAt   time.Time
	lastReadAt     time.Time // The end of the last pause.
}

// reservePause returns how long a connection stays unread, so that the cost of reading is independent of their number.
func (s *resumeSchedule) reservePause(now time.Time, serviceRate float64) time.Duration {
	duration := max(s.lastReadAt.Sub(now), 0) + time.Duration(startsPerRead/max(serviceRate, minQueueLimit)*float64(time.Second))
	if duration > maxPause {
		return maxPause/2 + rand.N(maxPause/2)
	}
	s.lastReadAt = now.Add(duration)
	return duration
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

// throttlePeriod is a time during which a connection is throttled. All throttles of a connection end together.
type throttlePeriod struct {
	endsAt     time.Time
	observedAt time.Time // The start, or when the last late request was sent.
	lateCount  int
	scope      uint64 // Identifies the first request that was throttled for all attempts, or is 0.
}

// recordRequest reports whether a request shows that its caller ignores the throttle. One late request proves nothing:
// sentAt omits the time that the connection waited for the poller, so the request may precede the throttle.
func (p *throttlePeriod) recordRequest(scope uint64, sentAt time.Time) bool {
	if scope != p.scope || sentAt.Sub(p.observedAt) <= throttleGrace || !sentAt.Before(p.endsAt) {
		return false
	}
	p.observedAt = sentAt
	p.lateCount++
	return p.lateCount > 1
}

// connectionThrottle is the state of a connection that has been refused.
type connectionThrottle struct {
	current, previous throttlePeriod // The backlog of a paused connection was sent during the previous period.
	refusalCount      int            // In the current period.
	violatedAt        time.Time
	retryShare        float64 // Moving average over the connection's screened requests.
	pausedUntil       time.Time
}

func (t *connectionThrottle) recordAttempt(isRetry bool) {
	if t.retryShare *= 1 - retryShareWeight; isRetry {
		t.retryShare += retryShareWeight
	}
}

// recordRefusal returns the verdict for a refused request, without its Refusal and ScopeSize. A caller that ignores
// throttles, or sends mostly retries, does not back off, so the server enforces the wait itself.
func (t *connectionThrottle) recordRefusal(schedule *resumeSchedule, preview *rpc.Preview, scope uint64, outcome decision,
	serviceRate float64,
) rpc.Verdict {
	now, sentAt := preview.ReceivedAt, preview.ReceivedAt.Add(-preview.Backlog)
	if t.current.recordRequest(scope, sentAt) || t.previous.recordRequest(scope, sentAt) {
		t.violatedAt = now
	}
	isEnforced := !preview.IsPeer && (t.retryShare > maxRetryShare || now.Sub(t.violatedAt) < violationMemory)
	if !now.Before(t.current.endsAt) {
		duration := schedule.reserveThrottle(now, t.refusalCount)
		if isEnforced {
			duration = max(duration, clock.AddJitter(4*throttleGrace)) // Long enough to observe the next violation.
		}
		t.previous, t.current, t.refusalCount = t.current, throttlePeriod{observedAt: now, endsAt: now.Add(duration)}, 0
	}
	t.refusalCount++
	verdict := rpc.Verdict{Throttle: t.current.endsAt.Sub(now), IsRetryOnly: outcome == decisionRefuseRetry}
	if isEnforced {
		verdict.Delay, verdict.IsSilent = verdict.Throttle, t.refusalCount > maxAnsweredRefusals
	}
	isPausing := !preview.IsRetry && preview.Backlog < maxPausingBacklog || t.refusalCount > maxUnpausedRefusals
	if isEnforced && isPausing && !now.Before(t.pausedUntil) {
		verdict.Pause = schedule.reservePause(now, serviceRate)
		t.pausedUntil = now.Add(verdict.Pause)
	}
	if t.current.scope == 0 && !verdict.IsRetryOnly {
		t.current.scope, t.current.observedAt = scope, now
	}
	return verdict
}
