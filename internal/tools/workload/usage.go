package workload

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const (
	processPollInterval = 250 * time.Millisecond
	metricsPollInterval = 10 * time.Second
)

// usage is a process's CPU time and resident memory.
type usage struct {
	coreSeconds float64
	memoryBytes int64
	peakCores   float64 // Over metricsPollInterval. Set only by sampleUsage.
}

func readProcessUsage(pid int) (usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage{}, err
	}
	status, err := process.Stat()
	return usage{coreSeconds: status.CPUTime(), memoryBytes: int64(status.ResidentMemory())}, err
}

// readMetricsUsage reads the standard process metrics from a node's admin endpoint.
func readMetricsUsage(ctx context.Context, endpoint string) (read usage, err error) {
	ctx, cancel := context.WithTimeout(ctx, metricsPollInterval/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint+"/metrics", nil)
	if err != nil {
		return read, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return read, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		switch value, _ := strconv.ParseFloat(text, 64); name {
		case "process_cpu_seconds_total":
			read.coreSeconds = value
		case "process_resident_memory_bytes":
			read.memoryBytes = int64(value)
		}
	}
	if read.memoryBytes == 0 {
		return read, errors.New("the response has no process metrics")
	}
	return read, nil
}

// sampleUsage returns the CPU time that a process used during the measured load, across restarts, and its peak memory.
func (r *run) sampleUsage(ctx context.Context, interval time.Duration, read func() (usage, error)) (total usage) {
	var previous *usage
	windowStart, windowCoreSeconds := time.Duration(0), 0.0
	for offset, end := time.Duration(0), r.workload.Duration.Duration; r.sleepUntil(ctx, offset) == nil; offset = min(offset+interval, end) {
		if current, err := read(); err == nil {
			if previous != nil && current.coreSeconds >= previous.coreSeconds {
				total.coreSeconds += current.coreSeconds - previous.coreSeconds
			} else if previous != nil {
				total.coreSeconds += current.coreSeconds
			}
			previous, total.memoryBytes = &current, max(total.memoryBytes, current.memoryBytes)
			if elapsed := offset - windowStart; elapsed >= min(metricsPollInterval, end) {
				total.peakCores = max(total.peakCores, (total.coreSeconds-windowCoreSeconds)/elapsed.Seconds())
				windowStart, windowCoreSeconds = offset, total.coreSeconds
			}
		}
		if offset == end {
			break
		}
	}
	return total
}

// measureUsage sets the usage fields of load, and returns at the end of the measured load.
func (r *run) measureUsage(ctx context.Context, load *report.Load) {
	var mutex sync.Mutex
	var samplers sync.WaitGroup
	sampleServer := func(name string, interval time.Duration, read func() (usage, error)) {
		samplers.Go(func() {
			total := r.sampleUsage(ctx, interval, read)
			mutex.Lock()
			defer mutex.Unlock()
			if total.memoryBytes == 0 {
				return
			}
			cores := total.coreSeconds / r.workload.Duration.Seconds()
			load.AddUsage(&report.ServerUsage{SampledServerCount: 1, ServerCoreSeconds: total.coreSeconds, ServerCores: []float64{cores},
				BusiestServer: name, BusiestServerCores: cores, PeakServerCores: total.peakCores,
				LargestServer: name, MaxServerMemoryBytes: total.memoryBytes})
		})
	}
	switch {
	case len(r.Target.ServerPIDs) > 0 && r.Shard.Index > 0:
	case len(r.Target.ServerPIDs) > 0:
		for _, pid := range r.Target.ServerPIDs {
			sampleServer(fmt.Sprintf("PID %d", pid), processPollInterval, func() (usage, error) { return readProcessUsage(pid) })
		}
	default:
		for index := r.Shard.Index; index < len(r.nodes); index += r.Shard.Count {
			node := r.nodes[index]
			if host, _, err := net.SplitHostPort(node.Address); err == nil && node.AdminEndpoint == "" && r.Target.AdminPort != 0 {
				node.AdminEndpoint = "http://" + net.JoinHostPort(host, strconv.Itoa(int(r.Target.AdminPort)))
			}
			if local := r.Target.Local; local != nil {
				sampleServer(node.ID, processPollInterval, func() (usage, error) {
					if !local.IsNodeRunning(node.ID) {
						return usage{}, fmt.Errorf("node %s is down", node.ID)
					}
					return readProcessUsage(findNode(local.GetFile().Nodes, node.ID).PID)
				})
			} else if node.AdminEndpoint != "" {
				sampleServer(node.ID, metricsPollInterval, func() (usage, error) { return readMetricsUsage(ctx, node.AdminEndpoint) })
			}
		}
	}
	load.GeneratorCoreSeconds = r.sampleUsage(ctx, r.workload.Duration.Duration, func() (usage, error) { return readProcessUsage(os.Getpid()) }).coreSeconds
	samplers.Wait()
}
