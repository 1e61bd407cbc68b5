package overload

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// requestsPerTurn are served for each credit that returns, so that suspensions cost a fixed share of the node.
	requestsPerTurn = 8
	// minSuspension lets the queue shrink, but not run empty, if a few connections are all suspended.
	minSuspension = TargetDelay / 2
	// MaxSuspension bounds the outage of a caller, and of one that misses the early return of its credit.
	MaxSuspension = 30 * time.Second
	// While the node has spare capacity, credits return early: firstReturnShare of them in the first window, and
	// returnGrowth times more in each further one. That returns all in 0.6 s, and overshoots a new limit by at most half.
	firstReturnShare = 1.0 / 256
	returnGrowth     = 1.5
)

// Credit is the permission of one connection to send. The zero value is valid, and permits it.
type Credit struct {
	// Owner is for the caller of ReturnCredits.
	Owner     any
	returnsAt time.Time
	group     *group // That lists it, or nil.
}

// GetReturnTime returns when the last suspension ends or has ended.
func (c *Credit) GetReturnTime() time.Time { return c.returnsAt }

// group is the state of flows that overload the node.
type group struct {
	createdAt, excessAt time.Time
	hasExcess           bool // Since the last ReturnCredits.
	suspended           []*Credit
	pressure            float64       // A credit is suspended each time that it reaches 1.
	meanTurn            time.Duration // For which connections could send before a suspension.
	returnCount         float64       // Of the last window.
	onsetRate           float64       // Requests per second that the node served at createdAt.
}

func newGroup(now time.Time, rate float64) *group {
	return &group{createdAt: now, excessAt: now, hasExcess: true, onsetRate: rate}
}

func (g *group) recordExcess(now time.Time) { g.excessAt, g.hasExcess, g.pressure = now, true, 0 }

func (g *group) hasRecovered(now time.Time) bool {
	return len(g.suspended) == 0 && now.Sub(g.excessAt) >= recoveryDuration
}

// SuspendCredit follows a Decision with a Scope for flow. It leaves the end of a current suspension unchanged.
//
// By Little's law, the mean duration returns one credit per requestsPerTurn. Each connection's is in proportion to its
// last turn. A busy one, which loses its credit sooner, can therefore send for the same share of the time as a quiet one.
func (p *Policy) SuspendCredit(credit *Credit, flow uint64, now time.Time) {
	g, scope := p.findGroup(flow)
	isSuspended := now.Before(credit.returnsAt)
	if credit.group != g && (!isSuspended || scope == ScopeAllFlows) {
		credit.group, g.suspended = g, append(g.suspended, credit)
	}
	if isSuspended {
		return
	}
	turn := max(min(now.Sub(credit.returnsAt), now.Sub(g.createdAt)), time.Millisecond)
	g.meanTurn += (turn - g.meanTurn) / time.Duration(min(len(g.suspended), requestsPerTurn*requestsPerTurn))
	duration := p.EstimateDuration(requestsPerTurn * float64(len(g.suspended)) * float64(turn) / float64(g.meanTurn))
	if p.congestion.isCongested() {
		duration = max(duration, minCongestionSuspension+rand.N(minCongestionSuspension))
	}
	if duration > MaxSuspension {
		duration = MaxSuspension - rand.N(MaxSuspension/2) // They must not end together.
	}
	credit.returnsAt = now.Add(max(duration, minSuspension))
}

// ReturnCredits ends suspensions early where the node has spare capacity, and returns their credits. The caller must tell
// the connections. It calls ReturnCredits once per WindowDuration while IsOverloaded.
func (p *Policy) ReturnCredits(now time.Time) (returned []*Credit) {
	if p.commonGroup != nil {
		returned = p.returnGroupCredits(returned, p.commonGroup, now, p.getCommonLength())
	}
	for flow, hot := range p.hotGroups {
		returned = p.returnGroupCredits(returned, hot, now, p.queue.GetFlowLength(flow))
	}
	return returned
}

func (p *Policy) returnGroupCredits(returned []*Credit, g *group, now time.Time, queueLength int) []*Credit {
	g.suspended = slices.DeleteFunc(g.suspended, func(credit *Credit) bool {
		if credit.group == g && !now.Before(credit.returnsAt) {
			credit.group = nil
		}
		return credit.group != g
	})
	switch {
	case g.hasExcess:
		g.hasExcess, g.returnCount = false, g.returnCount/2 // One burst during a recovery must not restart it.
		return returned
	case queueLength >= minTargetLength/2 || p.getReducibleCongestion(g) > 0.5:
		return returned
	}
	g.returnCount = max(p.limitReturnCount(g, g.returnCount*returnGrowth, now), 1+firstReturnShare*float64(len(g.suspended)))
	count := int(min(g.returnCount, float64(len(g.suspended))))
	slices.SortFunc(g.suspended, func(a, b *Credit) int { return a.returnsAt.Compare(b.returnsAt) })
	for _, credit := range g.suspended[:count] {
		credit.returnsAt, credit.group = now, nil
	}
	returned = append(returned, g.suspended[:count]...)
	g.suspended = slices.Delete(g.suspended, 0, count)
	return returned
}

// HasSuspensions reports whether a connection is waiting for its credit.
func (p *Policy) HasSuspensions() bool {
	for _, hot := range p.hotGroups {
		if len(hot.suspended) > 0 {
			return true
		}
	}
	return p.commonGroup != nil && len(p.commonGroup.suspended) > 0
}
