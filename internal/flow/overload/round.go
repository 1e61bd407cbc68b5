package overload

import "time"

const (
	// targetRoundDuration applies under overload. A read takes about three rounds, its own and its peer's.
	targetRoundDuration = 20 * time.Millisecond
	// minRoundStartCount lets the requests of a slow node share their packets to peers.
	minRoundStartCount = 8
	// minStartPeriod keeps other work, which lengthens a round whatever its quota, from starving the requests of a fast node.
	minStartPeriod = time.Millisecond
	// All three are batchingFactor times larger until the node is overloaded, since larger batches may still serve everything.
	batchingFactor = 2
	// The quota grows slowly, because the replies to a round's requests lengthen only a later one.
	maxQuotaGrowth = 1.125
	// A round without a backlog begins after this much work, so that a lightly loaded node measures few.
	idleRoundSlotCount = 16
)

// Round bounds the requests that a node starts before it has polled its sockets again. A saturated processor would
// otherwise hold its backlog in sockets, in the scheduler and in unsent replies, where peers wait as long as clients and
// nothing can be refused. The quota follows the measured duration of the rounds. The zero value is between two rounds.
type Round struct {
	isOpen       bool
	beganAt      time.Time
	startCount   int
	slotCount    int     // Since beganAt.
	quota        float64 // Of a round with a factor of 1.
	factor       int
	meanDuration time.Duration
}

// IsExhausted reports whether no further client request may start before End.
func (r *Round) IsExhausted(now time.Time) bool {
	return r.isOpen && r.hasUsedQuota() && now.Sub(r.beganAt) > time.Duration(r.factor)*minStartPeriod
}

func (r *Round) hasUsedQuota() bool { return r.startCount >= r.factor*int(r.quota) }

// RecordStart counts a request of slotCount slots. If it begins a round, the caller must call End after its next poll.
func (r *Round) RecordStart(now time.Time, slotCount int, isOverloaded bool) (hasBegun bool) {
	r.startCount, r.slotCount = r.startCount+1, r.slotCount+slotCount
	if r.isOpen || !isOverloaded && r.slotCount < idleRoundSlotCount || now.Sub(r.beganAt) < minStartPeriod {
		return false
	}
	r.isOpen, r.beganAt, r.startCount, r.slotCount, r.quota = true, now, 1, 0, max(r.quota, minRoundStartCount)
	if r.factor = batchingFactor; isOverloaded {
		r.factor = 1
	}
	return true
}

// GetMeanDuration returns about how long a reply has recently waited to be written.
func (r *Round) GetMeanDuration() time.Duration { return r.meanDuration }

// End ends the open round. One that a pause of the machine has lengthened halves the quota at most.
func (r *Round) End(now time.Time) {
	duration := max(now.Sub(r.beganAt), 1)
	r.isOpen, r.meanDuration = false, (r.meanDuration+duration)/2
	if change := float64(r.factor) * float64(targetRoundDuration) / float64(duration); change < 1 || r.hasUsedQuota() {
		r.quota *= min(max(change, 0.5), maxQuotaGrowth)
	}
}
