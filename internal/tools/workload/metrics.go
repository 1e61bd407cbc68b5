package workload

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// readMetricsUsage reads the usage of a node from its admin endpoint.
func readMetricsUsage(ctx context.Context, endpoint string, timeout time.Duration) (read usage, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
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
			read.counters[coreSecondsCounter] = value
		case "process_resident_memory_bytes":
			read.memoryBytes = int64(value)
		case `reelstore_network_packets_total{direction="received"}`, `reelstore_network_packets_total{direction="sent"}`:
			read.counters[packetCounter] += value
		case `reelstore_socket_writes_total{party="client"}`:
			read.counters[clientWriteCounter] = value
		case `reelstore_socket_writes_total{party="peer"}`:
			read.counters[peerWriteCounter] = value
		case `reelstore_messages_sent_total{party="peer"}`:
			read.counters[peerMessageCounter] = value
		case "reelstore_active_peers":
			read.peerCount = value
		}
	}
	if read.memoryBytes == 0 {
		return read, errors.New("the response has no process metrics")
	}
	return read, nil
}
