package rpc

import (
	"sync/atomic"
	"time"
)

// A node that its host, or other work, keeps from running reads its requests late. It measures that on the requests of all
// its peers, and reports it in each response, so that even a caller with few samples can prefer another source.
// See journal/tail-latency.md.

const (
	// inputDelayWindow is the number of requests that the average covers. A node with few requests forgets within inputDelayLifetime.
	inputDelayWindow   = 1024
	inputDelayLifetime = 20 * time.Second
	// maxInputDelay keeps one outage from dominating the average.
	maxInputDelay = 50 * time.Millisecond
)

// inputDelayMeter holds a moving average. It may lose a concurrent update.
type inputDelayMeter struct {
	average    atomic.Int64
	recordedAt atomicTimestamp
}

func (m *inputDelayMeter) recordDelay(delay time.Duration, now timestamp) {
	average := m.getAverage(now)
	m.average.Store(int64(average + (min(delay, maxInputDelay)-average)/inputDelayWindow))
	m.recordedAt.store(now)
}

func (m *inputDelayMeter) getAverage(now timestamp) time.Duration {
	average := time.Duration(m.average.Load())
	return average - average*min(max(now-m.recordedAt.load(), 0), inputDelayLifetime)/inputDelayLifetime
}

// GetInputDelay returns the value that the Server reports as Response.InputDelay.
func (s *Server) GetInputDelay() time.Duration { return s.inputDelays.getAverage(getTimestamp()) }
