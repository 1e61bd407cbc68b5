package health

import (
	"slices"
	"sync/atomic"
	"time"
)

// RequestKind groups requests whose latencies are comparable between servers.
type RequestKind uint8

// A server that is sent only writes would look slower than one that is also sent queries.
const (
	KindQuery RequestKind = iota // Usually answered from memory.
	KindWrite                    // Includes an fsync.
	kindCount
)

const (
	// A latency is high if it is above minSlowLatency, and slowFactor times that of the other servers.
	minSlowLatency = 15 * time.Millisecond
	slowFactor     = 4
	// Each comparison moves a server's score towards 1 or 0 by scoreWeight, or by idleScoreWeight if it has no samples.
	// Three high latencies in a row take it above slowScore, and six normal ones below recoveredScore.
	scoreWeight, idleScoreWeight = 0.25, 0.05
	slowScore, recoveredScore    = 0.55, 0.2
)

// isLatencyHigh reports whether a server with latency is worth avoiding, given the reference of the others.
func isLatencyHigh(latency, reference time.Duration) bool {
	return latency > max(minSlowLatency, slowFactor*reference)
}

// latencyRecord holds one kind of a server's samples since the last comparison.
type latencyRecord struct {
	totalNanoseconds, sampleCount atomic.Int64
	score                         float64
	isSlow                        bool
}

// RecordSample adds the duration of a request that was answered or timed out to the next call of Tracker.CompareServers.
func (e *Endpoint) RecordSample(kind RequestKind, latency time.Duration) {
	e.records[kind].totalNanoseconds.Add(int64(latency))
	e.records[kind].sampleCount.Add(1)
}

func (r *latencyRecord) updateScore(isHigh bool, weight float64) {
	if r.score -= weight * r.score; isHigh {
		r.score += weight
	}
	r.isSlow = r.score > slowScore || r.isSlow && r.score > recoveredScore
}

// CompareServers returns the names of the servers that have been much slower than the median one for several calls.
// A single stall, or a slowness that all share, marks none. One goroutine calls it at a fixed interval.
func (t *Tracker) CompareServers(ownName string) (slowNames []string) {
	endpoints := map[string]*Endpoint{}
	for name, endpoint := range t.endpoints.Range {
		endpoints[name.(string)] = endpoint.(*Endpoint) //nolint:forcetypeassert // The map holds these types.
	}
	delete(endpoints, ownName) // Its requests cross no network.
	for kind := range kindCount {
		compareRecords(endpoints, kind)
	}
	for name, endpoint := range endpoints {
		isSlow := endpoint.records[KindQuery].isSlow || endpoint.records[KindWrite].isSlow
		if endpoint.isSlow.Store(isSlow); isSlow {
			slowNames = append(slowNames, name)
		}
	}
	return slowNames
}

func compareRecords(endpoints map[string]*Endpoint, kind RequestKind) {
	var sampled []*latencyRecord
	var means []time.Duration
	for _, endpoint := range endpoints {
		record := &endpoint.records[kind]
		if count := record.sampleCount.Swap(0); count > 0 {
			sampled, means = append(sampled, record), append(means, time.Duration(record.totalNanoseconds.Swap(0)/count))
		} else {
			record.updateScore(false, idleScoreWeight)
		}
	}
	sorted := slices.Sorted(slices.Values(means))
	for index, record := range sampled {
		record.updateScore(isLatencyHigh(means[index], sorted[(len(sorted)-1)/2]), scoreWeight)
	}
}

// IsSlow reports whether the last call of Tracker.CompareServers returned the server.
func (e *Endpoint) IsSlow() bool { return e.isSlow.Load() }
