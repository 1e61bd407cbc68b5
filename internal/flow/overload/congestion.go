package overload

import (
	"slices"
	"time"
)

// Where packets saturate a machine, the backlog forms in its network stack, and only the transit delay of requests shows it.
// journal/designs/network-congestion.md has the measurements behind these constants.

const (
	// TargetNetworkDelay applies to a packet's way out of one node and into another. Above it, quiet clients ping and dial
	// for most requests, which doubles their packets.
	TargetNetworkDelay = 30 * time.Millisecond
	// From maxNetworkDelay on, requests are refused. That costs nearly as many packets as an answer, but ends the caller's
	// wait before it hedges, and stops its pings and dials for 10 s.
	maxNetworkDelay = refusalFactor * TargetNetworkDelay
	// standingCongestionDuration outlasts the late input that follows one pause of the machine.
	standingCongestionDuration = 2 * WindowDuration
	// minCongestionSuspension covers a quiet client's next request. Once that is refused, the client stops pinging and dialing.
	minCongestionSuspension = 5 * time.Second
	// Suspensions for congestion leave minCongestedRateShare of the rate at its onset, since its cause may be other
	// traffic. From LateInputWait on, no share is left.
	minCongestedRateShare = 0.5

	// A returned credit costs two packets, and a request at least three.
	returnsPerRequest = 1.5
	// limitedReturnDuration ends that limit, in case the node has never shown its capacity.
	limitedReturnDuration = 3 * recoveryDuration

	transitSampleCount = 16
	// transitSampleLifetime is how long a client's sample counts.
	transitSampleLifetime = 500 * time.Millisecond
	// A client's request crosses one node's network stack, and a peer's crosses two.
	stacksPerPeerRequest = 2
)

type transitSample struct {
	delay      time.Duration
	receivedAt time.Time
}

// transitHistory holds the latest samples.
type transitHistory struct {
	samples   [transitSampleCount]transitSample
	nextIndex int
}

func (h *transitHistory) addSample(sample transitSample) {
	h.samples[h.nextIndex], h.nextIndex = sample, (h.nextIndex+1)%transitSampleCount
}

// computeQuantile returns the delay that more than lateCount samples reach. A sample before start has no delay.
func (h *transitHistory) computeQuantile(lateCount int, start time.Time) time.Duration {
	var delays [transitSampleCount]time.Duration
	for index, sample := range h.samples {
		if !sample.receivedAt.Before(start) {
			delays[index] = sample.delay
		}
	}
	slices.Sort(delays[:])
	return delays[transitSampleCount-1-lateCount]
}

// congestionMeter measures the transit delay that clients and peers share. Slow links of clients delay no peer, and a
// slow peer delays no client.
type congestionMeter struct {
	clients, peers       transitHistory
	delay                time.Duration
	clearAt, congestedAt time.Time // When delay was last within TargetNetworkDelay, and above it.
}

func (m *congestionMeter) updateDelay(now time.Time) {
	// A connection that was opened behind the backlog takes that for its usual delay, so a quarter of the clients suffice.
	// Peers' samples do not expire, because a node that refuses everything gets few.
	m.delay = stacksPerPeerRequest * m.clients.computeQuantile(transitSampleCount/4, now.Add(-transitSampleLifetime))
	if m.delay = min(m.delay, m.peers.computeQuantile(transitSampleCount/2, time.Time{})); m.isCongested() {
		m.congestedAt = now
	} else {
		m.clearAt = now
	}
}

func (m *congestionMeter) isCongested() bool { return m.delay > TargetNetworkDelay }

func (m *congestionMeter) isStanding(now time.Time) bool {
	return m.isCongested() && now.Sub(m.clearAt) >= standingCongestionDuration
}

// RecordTransit counts a request that took delay longer than usual to arrive. The samples must be spread over the connections.
func (p *Policy) RecordTransit(now time.Time, delay time.Duration, isPeer bool) {
	history := &p.congestion.clients
	if isPeer {
		history = &p.congestion.peers
	}
	history.addSample(transitSample{delay, now})
	p.congestion.updateDelay(now)
}

// GetCongestion returns the delay in the node's network stack as a multiple of TargetNetworkDelay.
func (p *Policy) GetCongestion() float64 {
	return float64(p.congestion.delay) / float64(TargetNetworkDelay)
}

// getReducibleCongestion is GetCongestion, or 0 if suspensions in limited have already taken their share of the rate.
func (p *Policy) getReducibleCongestion(limited *group) float64 {
	if p.congestion.delay < LateInputWait && p.recentRate < minCongestedRateShare*limited.onsetRate {
		return 0
	}
	return p.GetCongestion()
}

// limitReturnCount bounds the credits that return in a window, so that their packets do not renew a congestion of limited.
func (p *Policy) limitReturnCount(limited *group, count float64, now time.Time) float64 {
	switch clearDuration := now.Sub(p.congestion.congestedAt); {
	case clearDuration < recoveryDuration:
		return 0
	case clearDuration >= limitedReturnDuration:
		return count
	}
	return min(count, (returnsPerRequest*max(p.serviceRate, limited.onsetRate)-p.recentRate)*WindowDuration.Seconds())
}
