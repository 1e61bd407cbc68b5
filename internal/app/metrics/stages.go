package metrics

import (
	"regexp"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/reelhouse/reelstore/internal/base/histogram"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// NewRuntimeCollector returns the usual metrics of the Go runtime, its scheduling delays and the CPU time of its collector.
func NewRuntimeCollector() prometheus.Collector {
	names := regexp.MustCompile(`^(/sched/latencies:seconds|/cpu/classes/gc/total:cpu-seconds)$`)
	return collectors.NewGoCollector(collectors.WithGoCollectorRuntimeMetrics(collectors.GoRuntimeMetricsRule{Matcher: names}))
}

// addStage adds the durations of one stage of the requests. docs/reference/metrics.md defines the stages.
func (s samples) addStage(stage string, durations histogram.Snapshot) {
	description := prometheus.NewDesc(namespace+"_request_stage_seconds", "Duration of each stage of a request.", nil, prometheus.Labels{"stage": stage})
	s <- prometheus.MustNewConstHistogram(description, durations.Count, durations.Sum.Seconds(), durations.CumulativeCounts)
}

func sampleNetworkStages(s samples, meter *rpc.TrafficMeter) {
	s.addStage("client_receive", meter.Clients.ReceiveDelays.TakeSnapshot())
	s.addStage("client_send", meter.Clients.SendDelays.TakeSnapshot())
	s.addStage("peer_receive", meter.Peers.ReceiveDelays.TakeSnapshot())
	s.addStage("peer_send", meter.Peers.SendDelays.TakeSnapshot())
	s.addStage("peer_dial", meter.DialDelays.TakeSnapshot())
	s.addStage("peer_round", meter.RoundDurations.TakeSnapshot())
}
