// Package overload decides which requests a saturated node serves, and which connections may send. It does no I/O and
// reads no clock: every method that needs the time takes it. docs/internals/load.md describes the rules.
package overload

import (
	"maps"
	"time"
)

const (
	// WindowDuration is the resolution of all measurements. It holds several rounds of a saturated node.
	WindowDuration = 50 * time.Millisecond
	// TargetDelay is the queueing delay under overload. With the three rounds that a read takes, it stays below 100 ms.
	TargetDelay = 30 * time.Millisecond
	// LongTargetDelay replaces TargetDelay for callers that prefer throughput. It is a fraction of their 10 s timeout.
	LongTargetDelay = 750 * time.Millisecond
	// minTargetLength keeps the queue of a slow node from running empty within a round.
	minTargetLength = 3 * minRoundStartCount / 2
	// refusalFactor times the target length is refused. The margin holds the requests that arrive before their callers
	// learn of a suspension.
	refusalFactor = 2
	// MaxDelay is the wait after which an overloaded node drops a request. It discards the backlog of the onset.
	MaxDelay = 8 * TargetDelay
	// recoveryDuration is how long an overload outlasts its last sign, so that it need not be detected again after a lull.
	recoveryDuration = time.Second
	// rateTimeConstant smooths the service rate over enough requests on a node that serves 300 a second.
	rateTimeConstant = 5 * WindowDuration
)

// Queue is the fair queue that a Policy guards. A flow is the requests of one bucket.
type Queue interface {
	GetLength() int
	GetFlowCount() int // Flows with queued requests.
	GetFlowLength(flow uint64) int
}

// Request describes an arrival.
type Request struct {
	Flow        uint64
	ReceivedAt  time.Time
	InputWait   time.Duration // Before the node read it.
	NetworkWait time.Duration // The part of InputWait before it reached its socket.
	IsRetry     bool
	MayWaitLong bool // LongTargetDelay applies.
}

// Scope is what a connection should stop sending.
type Scope uint8

// Scopes.
const (
	ScopeNone Scope = iota
	ScopeFlow
	ScopeAllFlows
)

// Decision is the outcome for a Request. The zero value admits it.
type Decision struct {
	IsRefused bool
	Scope     Scope
}

// Policy guards one Queue. It is not safe for concurrent use.
//
// Nothing is refused until a backlog stands. The flows that cause it then form groups: one for each dominant flow, or one
// for all the others. A request of a group that finds the queue above its target costs its connection the Credit.
type Policy struct {
	queue       Queue
	detector    detector
	congestion  congestionMeter
	arrivals    arrivalCounter
	hotGroups   map[uint64]*group // By flow.
	commonGroup *group            // Nil unless the remaining flows overload the node together.

	windowStart          time.Time
	startLength          int
	startCount, endCount int
	totalDelay           time.Duration

	meanDelay   time.Duration
	serviceRate float64 // Requests per second, as last measured under a backlog.
	recentRate  float64 // The same, with or without a backlog.
	limitedAt   time.Time
}

// NewPolicy returns a Policy for queue.
func NewPolicy(queue Queue) *Policy {
	return &Policy{queue: queue, hotGroups: map[uint64]*group{}, arrivals: arrivalCounter{weights: map[uint64]float64{}}}
}

// IsOverloaded reports whether any flow is limited.
func (p *Policy) IsOverloaded() bool { return p.commonGroup != nil || len(p.hotGroups) > 0 }

// NeedsArrivals reports whether RecordInput and DecideRequest must see every request. Otherwise they admit all whose input
// is not late.
func (p *Policy) NeedsArrivals() bool {
	return p.IsOverloaded() || p.detector.isSuspecting() || p.congestion.isCongested()
}

// HasLimitedSince reports whether a first attempt was refused, or a credit suspended, at or after start.
func (p *Policy) HasLimitedSince(start time.Time) bool {
	return !p.limitedAt.IsZero() && !p.limitedAt.Before(start)
}

// IsInputLate reports whether most requests of the last window waited for LateInputWait to be read.
func (p *Policy) IsInputLate() bool { return p.detector.isInputLate }

// GetMeanDelay returns the mean delay of the starts in the last window.
func (p *Policy) GetMeanDelay() time.Duration { return p.meanDelay }

// EstimateDuration returns how long the node takes to serve requestCount requests.
func (p *Policy) EstimateDuration(requestCount float64) time.Duration {
	return time.Duration(requestCount / max(p.serviceRate, minBacklogLength) * float64(time.Second))
}

// RecordInput counts a request that waited for inputWait to be read.
func (p *Policy) RecordInput(flow uint64, inputWait time.Duration) {
	p.detector.recordInput(inputWait >= LateInputWait && p.hotGroups[flow] == nil)
}

// RecordStart counts a request that has left the queue after delay, or bypassed it.
func (p *Policy) RecordStart(delay time.Duration, mayWaitLong bool) {
	if mayWaitLong {
		delay /= LongTargetDelay / TargetDelay
	}
	p.startCount++
	p.totalDelay += delay
}

// RecordEnd counts a request towards the service rate. Starts would overstate it while the requests in flight pile up.
func (p *Policy) RecordEnd() { p.endCount++ }

// ObserveQueue samples the queue's length, and reports whether a window has ended.
func (p *Policy) ObserveQueue(now time.Time) bool {
	p.detector.recordLength(p.getCommonLength())
	elapsed := now.Sub(p.windowStart)
	if elapsed < WindowDuration {
		return false
	}
	rate, weight := float64(p.endCount)/elapsed.Seconds(), min(float64(elapsed)/float64(rateTimeConstant), 0.5)
	if rate > p.serviceRate || (p.queue.GetLength() > 0 || p.detector.isInputLate) && p.endCount > 0 {
		p.serviceRate += (rate - p.serviceRate) * weight
	}
	p.recentRate += (rate - p.recentRate) * weight
	p.congestion.updateDelay(now)
	backlogLength := max(refusalFactor*p.getTargetLength(false), minBacklogLength)
	isStanding := p.detector.endWindow(elapsed, p.getCommonLength(), backlogLength, p.startCount > 0) || p.congestion.isStanding(now)
	p.removeRecoveredGroups(now)
	if isStanding || p.commonGroup != nil {
		if p.addHotGroups(now) && p.getCommonLength() <= backlogLength {
			p.detector, p.congestion.clearAt = detector{}, now // The dominant flows explain the backlog.
		} else if p.commonGroup == nil {
			p.commonGroup = newGroup(now, p.recentRate)
		}
	}
	if !p.NeedsArrivals() {
		p.arrivals.reset()
	}
	p.meanDelay = p.totalDelay / time.Duration(max(p.startCount, 1))
	p.windowStart, p.startLength, p.startCount, p.endCount, p.totalDelay = now, p.queue.GetLength(), 0, 0, 0
	return true
}

// getCommonLength counts the queued requests outside the hot groups.
func (p *Policy) getCommonLength() int {
	length := p.queue.GetLength()
	if len(p.hotGroups) > 0 { // Even an empty map is slow to iterate.
		for flow := range p.hotGroups {
			length -= p.queue.GetFlowLength(flow)
		}
	}
	return length
}

func (p *Policy) addHotGroups(now time.Time) (hasAdded bool) {
	for len(p.hotGroups) < MaxHotFlowCount {
		flow, isFound := p.arrivals.removeDominantFlow()
		if !isFound {
			break
		}
		p.hotGroups[flow], hasAdded = newGroup(now, p.recentRate), true
	}
	return hasAdded
}

func (p *Policy) removeRecoveredGroups(now time.Time) {
	maps.DeleteFunc(p.hotGroups, func(_ uint64, hot *group) bool { return hot.hasRecovered(now) })
	if p.commonGroup != nil && p.commonGroup.hasRecovered(now) {
		p.commonGroup = nil
	}
}

func (p *Policy) findGroup(flow uint64) (*group, Scope) {
	if hot := p.hotGroups[flow]; hot != nil {
		return hot, ScopeFlow
	}
	return p.commonGroup, ScopeAllFlows
}

func (p *Policy) getTargetLength(mayWaitLong bool) int {
	delay := TargetDelay
	if mayWaitLong {
		delay = LongTargetDelay
	}
	return max(int(p.serviceRate*delay.Seconds()), minTargetLength)
}

// DecideRequest decides on an arrival. If the Decision has a Scope, the caller should pass it on with SuspendCredit.
func (p *Policy) DecideRequest(request *Request) (outcome Decision) {
	if !p.NeedsArrivals() {
		return outcome
	}
	flowLength, length := p.queue.GetFlowLength(request.Flow), p.queue.GetLength()
	limited, scope := p.findGroup(request.Flow)
	if scope == ScopeAllFlows && !request.IsRetry {
		p.arrivals.recordArrival(request.Flow, float64(flowLength)/float64(max(length, minBacklogLength)))
	}
	if limited == nil {
		return outcome
	}
	aheadCount, targetLength := min((flowLength+1)*p.queue.GetFlowCount(), length), p.getTargetLength(request.MayWaitLong)
	isLate := request.InputWait >= LateInputWait && (!request.MayWaitLong || request.InputWait >= LongTargetDelay)
	congestion := p.getReducibleCongestion(limited)
	if p.congestion.isCongested() { // The meter accounts for the wait in the network.
		isLate = isLate && request.InputWait-request.NetworkWait >= LateInputWait
	}
	switch {
	case request.IsRetry:
		return Decision{IsRefused: isLate || congestion > 1 || aheadCount > targetLength/2}
	case congestion > 0 && p.congestion.delay >= maxNetworkDelay:
		outcome.IsRefused = true
	case isLate:
		// A refusal reaches the caller sooner and costs fewer packets than an answer, so the queue stays short. A backlog in
		// the network stack also delays the packets of peers, so nothing would be served in time.
		outcome.IsRefused = aheadCount > targetLength/2 || p.detector.isInputLate && request.NetworkWait >= LateInputWait
	case aheadCount > refusalFactor*targetLength:
		outcome.IsRefused = true
	case congestion > 1:
		if limited.pressure += max(congestion-1, float64(aheadCount-targetLength)/float64(targetLength)); limited.pressure < 1 {
			return outcome
		}
	case aheadCount <= targetLength || length < p.startLength: // A queue that is shrinking needs no further suspension.
		return outcome
	default:
		// The share of the requests that cost a credit rises with the queue. A threshold would suspend too many.
		if limited.pressure += float64(aheadCount-targetLength) / float64(targetLength); limited.pressure < 1 {
			return outcome
		}
	}
	limited.recordExcess(request.ReceivedAt)
	p.limitedAt, outcome.Scope = request.ReceivedAt, scope
	return outcome
}

// IsTooLate reports whether a request of flow that has queued for delay should be dropped.
func (p *Policy) IsTooLate(flow uint64, delay time.Duration, mayWaitLong bool) bool {
	if delay <= MaxDelay || mayWaitLong && delay <= refusalFactor*LongTargetDelay+MaxDelay {
		return false
	}
	limited, _ := p.findGroup(flow)
	// The full queue of a slow node may take longer than MaxDelay.
	return limited != nil && delay > p.EstimateDuration(2*refusalFactor*minTargetLength)
}
