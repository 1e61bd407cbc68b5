package rpc

import (
	"sync/atomic"
	"time"
)

// Where the network stack is the bottleneck, the backlog is outside the process. Each packet then wakes the loop for one
// request, and batches never form. Like interrupt moderation in a network card, a busy loop therefore leaves an interval
// between its polls. See journal/measurements/real-machines.md.

const (
	// The interval rises from 0 to its limit between these utilizations. Below them it only adds latency (journal/measurements/tail-latency.md).
	minModeratedUtilization = 0.75
	maxModeratedUtilization = 0.95
	// The limit is roundTripsPerInterval round trips between nodes, so that it adds little to a request on any network.
	roundTripsPerInterval = 4
	maxPollInterval       = 4 * time.Millisecond
	// minPollInterval is the resolution of the timers of an idle Go process.
	minPollInterval = time.Millisecond
)

// moderator decides when a poller may next collect events. The zero value never delays.
type moderator struct {
	roundTrip  atomic.Int64 // Moving average over new peer connections, in nanoseconds.
	interval   atomic.Int64
	nextPollAt atomicTimestamp
}

func computePollInterval(utilization float64, roundTrip time.Duration) time.Duration {
	share := min((utilization-minModeratedUtilization)/(maxModeratedUtilization-minModeratedUtilization), 1)
	if interval := time.Duration(share * float64(min(roundTripsPerInterval*roundTrip, maxPollInterval))); interval >= minPollInterval {
		return interval
	}
	return 0
}

// SetUtilization tells the loop how busy the node's processors are, from 0 to 1.
func (l *EventLoop) SetUtilization(utilization float64) {
	m := &l.poller.moderator
	m.interval.Store(int64(computePollInterval(utilization, time.Duration(m.roundTrip.Load()))))
}

// recordRoundTrip may lose a concurrent update.
func (m *moderator) recordRoundTrip(roundTrip time.Duration) {
	average := m.roundTrip.Load()
	m.roundTrip.Store(average + (int64(min(roundTrip, maxPollInterval))-average)/4)
}

// recordEvents follows a poll that returned events.
func (m *moderator) recordEvents() {
	if interval := time.Duration(m.interval.Load()); interval > 0 {
		m.nextPollAt.store(getTimestamp() + interval)
	}
}

// getPollDelay returns the time until the next poll is due, or at most 0 if it is.
func (m *moderator) getPollDelay() time.Duration {
	if m.interval.Load() == 0 {
		return 0
	}
	return m.nextPollAt.load() - getTimestamp()
}
