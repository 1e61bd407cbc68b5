// Package congestion measures the queueing delay between clients and the nodes of one cluster, and limits what they send
// beyond first attempts. It does no I/O and reads no clock. See journal/designs/client-congestion-control.md.
package congestion

import (
	"math"
	"sync"
	"time"
)

const (
	// An idle node answers within two round trips of the client's network plus serviceAllowance.
	serviceAllowance = 2 * time.Millisecond
	// A request that needs a handshake passes the queues three times.
	dialRoundTripCount = 3
	// A phone sends too little to see a queue grow. A busy node can have one at any time, so its load stands for a delay.
	delayPerLoad = 750 * time.Microsecond
	maxLoadDelay = 15 * time.Millisecond
	// silenceLifetime is how long after the last request its silence counts.
	silenceLifetime = 3 * time.Second
	// minProbeInterval spaces the requests that find out whether a delay has ended. The interval grows with the delay.
	minProbeInterval = 50 * time.Millisecond
	maxProbeInterval = 250 * time.Millisecond
	// Dials are d*d/dialSpacingScale apart at a queueing delay of d: 2.5 ms at 50 ms, and 160 ms at 400 ms.
	dialSpacingScale = time.Second
	maxDialSpacing   = 250 * time.Millisecond
	// The spacing falls gradually. All waiting dials would otherwise start at the first prompt answer, before any answer can show their queue.
	dialSpacingHalfLife = 250 * time.Millisecond
	// A spacing below minDialSpacing is not applied.
	minDialSpacing = 100 * time.Microsecond
	// dialBurst dials need no spacing, so a single client never waits for it.
	dialBurst = 4
)

// path is the state of the route to one node, or to the cluster as a whole.
type path struct {
	mutex           sync.Mutex
	idleLatency     time.Duration
	lastDelay       time.Duration // Of the newest request that was answered.
	queueDelay      time.Duration // The smaller of the last two values of lastDelay. One late answer may come from a stalled host.
	loadDelay       time.Duration // What the load in that answer stands for.
	sampleSentAt    time.Time
	sampledAt       time.Time
	unansweredCount int // Requests since the last answer, of which the first was sent at silentSince.
	silentSince     time.Time
	lastSentAt      time.Time
	probedAt        time.Time
	dialedAt        time.Time
	dialSpacing     time.Duration // At dialedAt.
	dialLevel       float64       // Of the leaky bucket, at dialedAt.
}

func (p *path) recordRequest(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unansweredCount == 0 || now.Sub(p.lastSentAt) > silenceLifetime {
		p.unansweredCount, p.silentSince = 0, now
	}
	p.unansweredCount, p.lastSentAt = p.unansweredCount+1, now
}

func (p *path) cancelRequest() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unansweredCount = max(p.unansweredCount-1, 0)
}

func (p *path) endSilence() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unansweredCount = 0
}

// recordSample ignores an answer that a later request's has overtaken: it has waited for something other than a FIFO queue.
func (p *path) recordSample(sample Sample, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unansweredCount = 0; sample.SentAt.Before(p.sampleSentAt) {
		return
	}
	latency := now.Sub(sample.SentAt)
	if sample.IsDial {
		latency /= dialRoundTripCount
	}
	p.idleLatency = 2*sample.RoundTrip + serviceAllowance
	delay := max(latency-p.idleLatency, 0)
	p.queueDelay, p.lastDelay = min(delay, p.lastDelay), delay
	p.loadDelay = min(time.Duration(sample.Load)*delayPerLoad, maxLoadDelay)
	p.sampleSentAt, p.sampledAt = sample.SentAt, now
}

// getQueueDelay returns isKnown if the last sample is at most lifetime old.
func (p *path) getQueueDelay(now time.Time, lifetime time.Duration) (delay time.Duration, isKnown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.sampledAt) > lifetime {
		return 0, false
	}
	return p.queueDelay, true
}

// predictDelay returns the larger of queueDelay and loadDelay, or 0 if the last sample is older than clusterSampleLifetime.
func (p *path) predictDelay(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.sampledAt) > clusterSampleLifetime {
		return 0
	}
	return max(p.queueDelay, p.loadDelay)
}

// measureSilence returns for how long the requests since the last answer are overdue, or 0 if there are fewer than minCount.
func (p *path) measureSilence(now time.Time, minCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unansweredCount < minCount || now.Sub(p.lastSentAt) > silenceLifetime {
		return 0
	}
	return max(now.Sub(p.silentSince)-max(p.idleLatency, serviceAllowance), 0)
}

func (p *path) isProbeDue(now time.Time, delay time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return now.Sub(p.probedAt) >= min(max(delay, minProbeInterval), maxProbeInterval)
}

func (p *path) recordProbe(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.probedAt = now
}

// computeDialSpacing requires the mutex.
func (p *path) computeDialSpacing(now time.Time, delay time.Duration) time.Duration {
	previous := time.Duration(float64(p.dialSpacing) * math.Exp2(-float64(now.Sub(p.dialedAt))/float64(dialSpacingHalfLife)))
	spacing := time.Duration(float64(delay) * float64(delay) / float64(dialSpacingScale))
	return max(min(spacing, maxDialSpacing), previous)
}

func (p *path) isDialDue(now time.Time, delay time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.drainDials(now, p.computeDialSpacing(now, delay)) <= dialBurst-1
}

func (p *path) recordDial(now time.Time, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialSpacing = p.computeDialSpacing(now, delay)
	p.dialLevel, p.dialedAt = p.drainDials(now, p.dialSpacing)+1, now
}

// drainDials returns the level of a leaky bucket that loses one dial per spacing. It requires the mutex.
func (p *path) drainDials(now time.Time, spacing time.Duration) float64 {
	if spacing < minDialSpacing {
		return 0
	}
	return max(p.dialLevel-float64(now.Sub(p.dialedAt))/float64(spacing), 0)
}
