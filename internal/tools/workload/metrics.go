package workload

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// counterPattern matches the names of counters, and of the sums and counts of histograms.
var counterPattern = regexp.MustCompile(`^\w+_(total|sum|count)$`)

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
	read.counters = map[string]float64{}
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		line := lines.Text()
		separator := strings.LastIndexByte(line, ' ')
		series := line[:max(separator, 0)]
		name, _, _ := strings.Cut(series, "{")
		switch value, _ := strconv.ParseFloat(line[separator+1:], 64); {
		case name == "process_resident_memory_bytes":
			read.memoryBytes = int64(value)
		case name == "reelstore_active_peers":
			read.peerCount = value
		case name == "reelstore_connections":
			read.acceptedCount = value
		case name == "reelstore_peer_connections":
			read.dialedCount = value
		case counterPattern.MatchString(name):
			read.counters[series] = value
		}
	}
	if read.memoryBytes == 0 {
		return read, errors.New("the response has no process metrics")
	}
	return read, nil
}
