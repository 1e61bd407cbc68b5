package rpc

import (
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/histogram"
)

// activePeerWindow is how recently a Pool must have called a server for it to count as active.
const activePeerWindow = time.Second

// TrafficMeter counts the traffic of one node's Server and Pools. A nil *TrafficMeter counts nothing.
type TrafficMeter struct {
	Clients, Peers TrafficCounters
	// Calls holds the answered calls to peers, except bulk ones. It is indexed by Method.
	Calls [1 << 8]CallCounters
	// Of those calls, DialDelays holds the waits for a connection, if any, and RoundDurations the times from the write to the response.
	DialDelays, RoundDurations histogram.Durations
}

// TrafficCounters cover established connections.
type TrafficCounters struct {
	WriteCount, ReadCount atomic.Uint64 // System calls that have transferred bytes.
	SentFrameCount        atomic.Uint64
	// ReceiveDelays holds how much longer than the fastest of its connection each request took from its sender to this process.
	ReceiveDelays histogram.Durations
	// SendDelays holds, for each write, how long its first frame was queued.
	SendDelays histogram.Durations
}

// CallCounters hold sums in nanoseconds.
type CallCounters struct {
	Count     atomic.Uint64
	TotalTime atomic.Int64 // From Send to the response.
	DialTime  atomic.Int64 // The part of TotalTime before the connection was established.
	QueueTime atomic.Int64 // The part of TotalTime between then and the request's write.
}

func (m *TrafficMeter) getCounters(isPeer bool) *TrafficCounters {
	switch {
	case m == nil:
		return nil
	case isPeer:
		return &m.Peers
	}
	return &m.Clients
}

// recordCall adds a call whose response has arrived.
func (c *callerConnection) recordCall(call *outstandingCall) {
	if meter := c.pool.options.TrafficMeter; meter != nil && !c.route.isBulk {
		counters, queuedAt := &meter.Calls[call.method], max(call.sentAt, c.establishedAt)
		counters.Count.Add(1)
		counters.TotalTime.Add(int64(c.link.socket.receivedAt.load() - call.sentAt))
		counters.DialTime.Add(int64(queuedAt - call.sentAt))
		counters.QueueTime.Add(int64(call.writtenAt - queuedAt))
		if meter.RoundDurations.Record(c.link.socket.receivedAt.load() - call.writtenAt); queuedAt > call.sentAt {
			meter.DialDelays.Record(queuedAt - call.sentAt)
		}
	}
}

// CountActiveServers returns the number of servers to which the pool has sent a request, other than a bulk one, in the
// last activePeerWindow.
func (p *Pool) CountActiveServers() (serverCount int) {
	since := getTimestamp() - activePeerWindow
	for _, connection := range p.listConnections() {
		if usedAt, _ := connection.getLastUse(); !connection.route.isBulk && usedAt > since {
			serverCount++
		}
	}
	return serverCount
}
