// Package congestion measures the queueing delay between clients and the nodes of one cluster, and limits what they send
// beyond first attempts. It does no I/O and reads no clock. See journal/designs/client-congestion-control.md.
package congestion

import (
	"sync"
	"time"
)

const (
	// jitterAllowance is the excess latency that does not count as a queue.
	jitterAllowance = 5 * time.Millisecond
	// The lowest latency is forgotten at 1/baseDriftDivisor seconds per second, because the route may have become longer.
	baseDriftDivisor = 1000
	// maxBaseLatency applies to a client whose first answers have all waited in a queue. A distant client hedges later anyway.
	maxBaseLatency = 25 * time.Millisecond
	// One prompt answer does not show that a busy cluster has become idle, so each lowers the peak by 1/peakDecayDivisor only.
	peakDecayDivisor = 4
	maxPeakDelay     = 25 * time.Millisecond
	// silenceLifetime is how long after the last request its silence counts.
	silenceLifetime = 3 * time.Second
	// minProbeInterval spaces the requests that find out whether a delay has ended. The interval grows with the delay.
	minProbeInterval = 50 * time.Millisecond
	maxProbeInterval = 250 * time.Millisecond
	// Dials are d*d/dialSpacingScale apart at a queueing delay of d: 2.5 ms at 50 ms, and 160 ms at 400 ms.
	dialSpacingScale = time.Second
	maxDialSpacing   = 250 * time.Millisecond
	// dialBurst dials need no spacing, so a single client never waits for it.
	dialBurst = 4
)

// path is the state of the route to one node, or to the cluster as a whole.
type path struct {
	mutex           sync.Mutex
	baseLatency     time.Duration
	queueDelay      time.Duration // Of the newest request that was answered.
	peakDelay       time.Duration // Of the last samples, up to maxPeakDelay.
	sampleSentAt    time.Time
	sampledAt       time.Time
	unansweredCount int // Requests since the last answer, of which the first was sent at silentSince.
	silentSince     time.Time
	lastSentAt      time.Time
	probedAt        time.Time
	dialBacklogEnd  time.Time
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
func (p *path) recordSample(sentAt, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unansweredCount = 0; sentAt.Before(p.sampleSentAt) {
		return
	}
	latency := now.Sub(sentAt)
	p.baseLatency = min(latency, p.baseLatency+now.Sub(p.sampledAt)/baseDriftDivisor, maxBaseLatency)
	p.queueDelay, p.sampleSentAt, p.sampledAt = max(latency-2*p.baseLatency-jitterAllowance, 0), sentAt, now
	p.peakDelay = max(min(p.queueDelay, maxPeakDelay), p.peakDelay-p.peakDelay/peakDecayDivisor)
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

// getPeakDelay returns the last queueing delay or the peak of those before it, or 0 if the last sample is older than lifetime.
func (p *path) getPeakDelay(now time.Time, lifetime time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.sampledAt) > lifetime {
		return 0
	}
	return max(p.queueDelay, p.peakDelay)
}

// measureSilence returns for how long the requests since the last answer are overdue, or 0 if there are fewer than minCount.
func (p *path) measureSilence(now time.Time, minCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unansweredCount < minCount || now.Sub(p.lastSentAt) > silenceLifetime {
		return 0
	}
	return max(now.Sub(p.silentSince)-2*p.baseLatency-jitterAllowance, 0)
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

func squareDelay(delay, scale time.Duration) time.Duration {
	return time.Duration(float64(delay) * float64(delay) / float64(scale))
}

func computeDialSpacing(delay time.Duration) time.Duration {
	return min(squareDelay(delay, dialSpacingScale), maxDialSpacing)
}

func (p *path) isDialDue(now time.Time, delay time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return delay == 0 || p.dialBacklogEnd.Sub(now) <= (dialBurst-1)*computeDialSpacing(delay)
}

func (p *path) recordDial(now time.Time, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delay == 0 || p.dialBacklogEnd.Before(now) {
		p.dialBacklogEnd = now
	}
	p.dialBacklogEnd = p.dialBacklogEnd.Add(computeDialSpacing(delay))
}
