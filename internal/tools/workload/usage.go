package workload

import (
	"context"
	"fmt"
	"net"
	"os"
	"runtime/metrics"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const (
	processPollInterval = 250 * time.Millisecond
	metricsPollInterval = 10 * time.Second
	// localMetricsTimeout bounds how long a paused node delays the end of a run on a cluster that it has started.
	localMetricsTimeout = 2 * time.Second
)

// coreSecondsCounter is the key of usage.counters that every usage has.
const coreSecondsCounter = "process_cpu_seconds_total"

// usage is a process's CPU time, resident memory and traffic.
type usage struct {
	counters    map[string]float64 // By the name and labels of their metric.
	memoryBytes int64
	peerCount   float64
	// The connections that a node has accepted, and those that it has dialed. sampleUsage returns the highest.
	acceptedCount, dialedCount float64
	peakCores                  float64 // Over metricsPollInterval. Set only by sampleUsage.
}

func readProcessUsage(pid int) (read usage, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return read, err
	}
	status, err := process.Stat()
	read.counters, read.memoryBytes = map[string]float64{coreSecondsCounter: status.CPUTime()}, int64(status.ResidentMemory())
	return read, err
}

// sampleUsage returns the rise of a process's counters during the measured load, across restarts, its peak memory and its
// mean number of peers.
func (r *run) sampleUsage(ctx context.Context, interval time.Duration, read func() (usage, error)) (total usage) {
	var previous *usage
	total.counters = map[string]float64{}
	windowStart, windowCoreSeconds, sampleCount := time.Duration(0), 0.0, 0.0
	for offset, end := time.Duration(0), r.workload.Duration.Duration; r.sleepUntil(ctx, offset) == nil; offset = min(offset+interval, end) {
		if current, err := read(); err == nil {
			for name, value := range current.counters {
				if previous != nil && value > previous.counters[name] {
					total.counters[name] += value - previous.counters[name]
				} else if previous != nil && value < previous.counters[name] {
					total.counters[name] += value
				}
			}
			sampleCount++
			total.peerCount += (current.peerCount - total.peerCount) / sampleCount
			total.acceptedCount, total.dialedCount = max(total.acceptedCount, current.acceptedCount), max(total.dialedCount, current.dialedCount)
			previous, total.memoryBytes = &current, max(total.memoryBytes, current.memoryBytes)
			if elapsed, coreSeconds := offset-windowStart, total.counters[coreSecondsCounter]; elapsed >= min(metricsPollInterval, end) {
				total.peakCores = max(total.peakCores, (coreSeconds-windowCoreSeconds)/elapsed.Seconds())
				windowStart, windowCoreSeconds = offset, coreSeconds
			}
		}
		if offset == end {
			break
		}
	}
	return total
}

// usageSamplers add the usage of servers to load at the end of the measured load.
type usageSamplers struct {
	*run
	sync.WaitGroup
	mutex sync.Mutex
	load  *report.Load
}

// startSampler passes the result of sampleUsage to each of recorders, unless read has always failed.
func (s *usageSamplers) startSampler(ctx context.Context, interval time.Duration, read func() (usage, error), recorders ...func(usage)) {
	s.Go(func() {
		if total := s.sampleUsage(ctx, interval, read); total.memoryBytes > 0 {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			for _, record := range recorders {
				record(total)
			}
		}
	})
}

func (s *usageSamplers) createProcessRecorder(name string) func(usage) {
	return func(total usage) {
		coreSeconds := total.counters[coreSecondsCounter]
		cores := coreSeconds / s.workload.Duration.Seconds()
		s.load.AddUsage(&report.ServerUsage{SampledServerCount: 1, ServerCoreSeconds: coreSeconds, ServerCores: []float64{cores},
			BusiestServer: name, BusiestServerCores: cores, PeakServerCores: total.peakCores,
			LargestServer: name, MaxServerMemoryBytes: total.memoryBytes})
	}
}

// createNetworkRecorder counts the packets of a machine only for the first of its nodes.
func (s *usageSamplers) createNetworkRecorder(index int) func(usage) {
	host := getHost(s.nodes[index].Address)
	isFirstOnHost := !slices.ContainsFunc(s.nodes[:index], func(node clusterfile.Node) bool {
		other := getHost(node.Address)
		return other == host || net.ParseIP(other).IsLoopback() && net.ParseIP(host).IsLoopback()
	})
	return func(total usage) {
		packetCount := total.counters[`reelstore_network_packets_total{direction="received"}`] + total.counters[`reelstore_network_packets_total{direction="sent"}`]
		s.load.AddUsage(&report.ServerUsage{Counters: total.counters, Network: report.NetworkUsage{PacketCount: convertBool(isFirstOnHost) * packetCount,
			ClientWriteCount: total.counters[`reelstore_socket_writes_total{party="client"}`], PeerWriteCount: total.counters[`reelstore_socket_writes_total{party="peer"}`],
			PeerMessageCount: total.counters[`reelstore_messages_sent_total{party="peer"}`], PeerCounts: []float64{total.peerCount},
			AcceptedCounts: []float64{total.acceptedCount}, DialedCounts: []float64{total.dialedCount}}})
	}
}

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address) // The cluster has validated it.
	return host
}

func (s *usageSamplers) startNodeSamplers(ctx context.Context, index int) {
	node, local := s.nodes[index], s.Target.Local
	if node.AdminEndpoint == "" && s.Target.AdminPort != 0 {
		node.AdminEndpoint = "http://" + net.JoinHostPort(getHost(node.Address), strconv.Itoa(int(s.Target.AdminPort)))
	}
	recorders, timeout := []func(usage){s.createNetworkRecorder(index), s.createProcessRecorder(node.ID)}, metricsPollInterval/2
	if local != nil {
		s.startSampler(ctx, processPollInterval, func() (usage, error) {
			if !local.IsNodeRunning(node.ID) {
				return usage{}, fmt.Errorf("node %s is down", node.ID)
			}
			return readProcessUsage(findNode(local.GetFile().Nodes, node.ID).PID)
		}, recorders[1])
		recorders, timeout = recorders[:1], localMetricsTimeout
	}
	if node.AdminEndpoint != "" {
		s.startSampler(ctx, metricsPollInterval, func() (usage, error) { return readMetricsUsage(ctx, node.AdminEndpoint, timeout) }, recorders...)
	}
}

// measureUsage sets the usage fields of load, and returns at the end of the measured load.
func (r *run) measureUsage(ctx context.Context, load *report.Load) {
	samplers := &usageSamplers{run: r, load: load}
	switch {
	case len(r.Target.ServerPIDs) > 0 && r.Shard.Index > 0:
	case len(r.Target.ServerPIDs) > 0:
		for _, pid := range r.Target.ServerPIDs {
			samplers.startSampler(ctx, processPollInterval, func() (usage, error) { return readProcessUsage(pid) }, samplers.createProcessRecorder(fmt.Sprintf("PID %d", pid)))
		}
	default:
		for index := r.Shard.Index; index < len(r.nodes); index += r.Shard.Count {
			samplers.startNodeSamplers(ctx, index)
		}
	}
	const collectionCounter = "/gc/cycles/total:gc-cycles"
	generator := r.sampleUsage(ctx, r.workload.Duration.Duration, func() (usage, error) {
		read, err := readProcessUsage(os.Getpid())
		if collections := []metrics.Sample{{Name: collectionCounter}}; err == nil {
			metrics.Read(collections)
			read.counters[collectionCounter] = float64(collections[0].Value.Uint64())
		}
		return read, err
	})
	samplers.Wait()
	load.GeneratorCoreSeconds = generator.counters[coreSecondsCounter]
	load.Shards = []report.ShardLoad{{Index: r.Shard.Index, CollectionCount: int64(generator.counters[collectionCounter])}}
}
