package rpc

import "time"

const (
	// clientSampleInterval gives a busy client no more weight than two quiet ones.
	clientSampleInterval = 250 * time.Millisecond
	peerSampleInterval   = 5 * time.Millisecond
	// The requests of fewer than minSampledConnections share their packets under load, and their callers' windows limit them.
	minSampledConnections = 64
)

// takeTransitSample decides on Preview.IsTransitSample. The first request of a connection has no delay to compare with,
// and a chunk's delay shows only the chunks before it.
func (r *requestReader) takeTransitSample(now timestamp) (isSample bool) {
	interval := clientSampleInterval
	if r.session.principal.IsPeer {
		interval = peerSampleInterval
	}
	if !r.server.isSampling.Load() || now-r.sampledAt < interval || r.transit.measuredAt == 0 || r.session.isBulk {
		return false
	}
	r.sampledAt = now
	return true
}
