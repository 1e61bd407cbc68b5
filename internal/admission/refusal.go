package admission

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	minRetryAfter = 25 * time.Millisecond
	// Retry-after values form a geometric series with stepsPerDoubling steps per factor of two.
	stepsPerDoubling = 8
	refusalCount     = 7 * stepsPerDoubling

	minPause = 2 * time.Millisecond
	maxPause = time.Second
	// pauseSpacing is the interval, per processor, at which paused connections resume. Resuming one and refusing it
	// again costs about 20 µs, so this limits refusals to about 5% of the processor.
	pauseSpacing = 400 * time.Microsecond
	// admissionsPerPause is how many admitted requests justify the cost of resuming a connection out of turn.
	admissionsPerPause = 16
)

// refusal is an encoded response, so that refusing allocates nothing.
type refusal struct {
	retryAfter time.Duration
	header     []byte
}

type refusalTable [refusalCount]refusal

func newRefusalTable() *refusalTable {
	table := new(refusalTable)
	for index := range table {
		retryAfter := time.Duration(float64(minRetryAfter) * math.Exp2(float64(index)/stepsPerDoubling))
		status := wire.Status{Code: wire.CodeOverloaded, RetryAfterMicros: uint32(retryAfter.Microseconds())}
		table[index] = refusal{retryAfter, wire.Encode(&status)}
	}
	return table
}

// choose returns a refusal whose retry-after is between about one and two times minimum.
func (t *refusalTable) choose(minimum time.Duration) refusal {
	first := sort.Search(refusalCount-stepsPerDoubling, func(index int) bool { return t[index].retryAfter >= minimum })
	return t[first+rand.N(stepsPerDoubling)]
}

// pauseSchedule spaces the times at which paused connections resume. A pause therefore grows with the number of
// connections that do not back off, and their total cost stays constant.
type pauseSchedule struct {
	spacing      time.Duration
	lastResumeAt time.Time
}

func (s *pauseSchedule) getBacklog(now time.Time) time.Duration {
	if s.lastResumeAt.Before(now) {
		return 0
	}
	return s.lastResumeAt.Sub(now)
}

// reservePause returns the pause of a connection on which admittedRate requests per second are admitted. A connection
// that also carries much admitted traffic pauses only briefly, so that its other buckets keep their share.
func (s *pauseSchedule) reservePause(now time.Time, admittedRate int) time.Duration {
	pause := min(s.getBacklog(now)+s.spacing, maxPause)
	if limit := admissionsPerPause * time.Second / time.Duration(max(admittedRate, 1)); limit < pause {
		return max(limit, minPause)
	}
	s.lastResumeAt = now.Add(pause)
	if pause == maxPause {
		return maxPause/2 + rand.N(maxPause/2) // Keeps connections from resuming together.
	}
	return max(pause, minPause)
}
