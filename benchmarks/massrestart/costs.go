package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

const (
	scrapeConcurrency = 300
	scrapeTimeout     = 15 * time.Second
	callsPrefix       = `reelstore_peer_calls_total{method="`
)

var (
	samplePattern = regexp.MustCompile(`(?m)^([^#\s]\S*) (\S+)$`)
	costSeries    = []struct{ title, name string }{
		{"CPU seconds", "process_cpu_seconds_total"},
		{"resident bytes", "process_resident_memory_bytes"},
		{"handshakes accepted", `reelstore_handshakes_total{result="ok"}`},
		{"handshakes failed", `reelstore_handshakes_total{result="failed"}`},
		{"messages to peers", `reelstore_messages_sent_total{party="peer"}`},
		{"fsyncs", "reelstore_storage_syncs_total"},
	}
)

// printCosts prints the counters of nodes since their start.
func printCosts(nodes []clusterfile.Node) error {
	samples := make([]map[string]float64, len(nodes))
	var scrapes errgroup.Group
	scrapes.SetLimit(scrapeConcurrency)
	for index, node := range nodes {
		scrapes.Go(func() (err error) {
			samples[index], err = scrapeMetrics(node.AdminEndpoint)
			return err
		})
	}
	if err := scrapes.Wait(); err != nil {
		return err
	}
	for _, series := range costSeries {
		var values []float64
		for _, sample := range samples {
			values = append(values, sample[series.name])
		}
		slices.Sort(values)
		fmt.Printf("  %-20s median %.6g, highest %.6g\n", series.title, values[len(values)/2], slices.Max(values))
	}
	callCounts := map[string]float64{}
	for _, sample := range samples {
		for name, value := range sample {
			if method, isCall := strings.CutPrefix(name, callsPrefix); isCall {
				callCounts[strings.TrimSuffix(method, `"}`)] += value / float64(len(nodes))
			}
		}
	}
	fmt.Print("  mean calls by method:")
	for _, method := range slices.SortedFunc(maps.Keys(callCounts), func(left, right string) int { return cmp.Compare(callCounts[right], callCounts[left]) }) {
		fmt.Printf(" %s=%.0f", method, callCounts[method])
	}
	fmt.Println()
	return nil
}

// scrapeMetrics returns a node's samples by their name and labels.
func scrapeMetrics(adminEndpoint string) (map[string]float64, error) {
	response, err := (&http.Client{Timeout: scrapeTimeout}).Get(adminEndpoint + "/metrics")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	samples := map[string]float64{}
	for _, match := range samplePattern.FindAllSubmatch(text, -1) {
		samples[string(match[1])], _ = strconv.ParseFloat(string(match[2]), 64) // The exposition format has numbers only.
	}
	return samples, err
}
