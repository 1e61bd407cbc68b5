package metrics

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// NewNetworkCollector returns the metrics of one node's messages and calls to peers.
func NewNetworkCollector(meter *rpc.TrafficMeter, peerPool *rpc.Pool, loop *rpc.EventLoop) prometheus.Collector {
	return sampler(func(s samples) {
		s.addGauge("active_peers", "Nodes that this node has called in the last second.", float64(peerPool.CountActiveServers()))
		s.addGauge("peer_write_interval_seconds", "Time between two writes to a busy peer; 0 without pacing.", loop.GetWriteInterval().Seconds())
		sampleNetworkStages(s, meter)
		sampleSockets(s, "client", &meter.Clients)
		sampleSockets(s, "peer", &meter.Peers)
		for method := range meter.Calls {
			samplePeerCalls(s, method, &meter.Calls[method])
		}
	})
}

func sampleSockets(s samples, party string, counters *rpc.TrafficCounters) {
	labels := prometheus.Labels{"party": party}
	s.addSample(prometheus.CounterValue, "socket_writes_total", "Writes to sockets of the native protocol.", float64(counters.WriteCount.Load()), labels)
	s.addSample(prometheus.CounterValue, "socket_reads_total", "Reads from sockets of the native protocol.", float64(counters.ReadCount.Load()), labels)
	s.addSample(prometheus.CounterValue, "messages_sent_total", "Frames of the native protocol.", float64(counters.SentFrameCount.Load()), labels)
}

func samplePeerCalls(s samples, method int, counters *rpc.CallCounters) {
	callCount := counters.Count.Load()
	if callCount == 0 {
		return
	}
	labels := prometheus.Labels{"method": strconv.Itoa(method)}
	s.addSample(prometheus.CounterValue, "peer_calls_total", "Answered calls to other nodes, except bulk ones.", float64(callCount), labels)
	s.addSample(prometheus.CounterValue, "peer_call_seconds_total", "Duration of the calls in peer_calls_total.",
		time.Duration(counters.TotalTime.Load()).Seconds(), labels)
	s.addSample(prometheus.CounterValue, "peer_dial_seconds_total", "Time for which calls to other nodes waited for a connection.",
		time.Duration(counters.DialTime.Load()).Seconds(), labels)
	s.addSample(prometheus.CounterValue, "peer_queue_seconds_total", "Time for which calls to other nodes waited in the send queue of an open connection.",
		time.Duration(counters.QueueTime.Load()).Seconds(), labels)
}
