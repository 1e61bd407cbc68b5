package main

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const (
	listedMachineCount = 8
	groupCount         = 5
	// minMillisPerOperation keeps negligible counters out of the table.
	minMillisPerOperation = 0.002
)

func (r *run) printRequests() {
	total := &r.Load.Total
	countSlow := func(traffic *report.Traffic) float64 {
		return float64(traffic.Reads.CountAbove(total.Reads.GetQuantile(0.99)) + traffic.Writes.CountAbove(total.Writes.GetQuantile(0.99)))
	}
	printTraffic := func(name string, traffic *report.Traffic) {
		formatQuantile := func(fraction float64) string {
			return formatMillis(traffic.Reads.GetQuantile(fraction)) + " / " + formatMillis(traffic.Writes.GetQuantile(fraction))
		}
		if traffic.GetCount() > 0 {
			r.printRow(name, formatPercent(float64(traffic.GetCount())/float64(total.GetCount())), formatQuantile(0.5), formatQuantile(0.99),
				formatPercent(countSlow(traffic)/countSlow(total)), traffic.GetCount()-traffic.GetSuccessCount())
		}
	}
	packetCount := sumActivity(r.servers, r.loadSpan).rises[packetCount]
	r.startTable("Requests", fmt.Sprintf("Latencies are of reads / writes, in ms. The servers' interfaces counted %.1f packets per operation.", packetCount/float64(total.GetCount())),
		"requests | share of all | median | p99 | share of the slowest 1% | failures")
	printTraffic("all", total)
	for index := range r.Load.ClientGroups {
		printTraffic(r.Load.ClientGroups[index].Name, &r.Load.ClientGroups[index].Traffic)
	}
	for index := range r.Load.Events {
		printTraffic("affected: "+r.Load.Events[index].Name, &r.Load.Events[index].Affected)
	}
	printTraffic("during a split", &r.Load.Splitting)
}

// durationPattern matches the series of a counter of seconds, and captures its stem and its labels.
var durationPattern = regexp.MustCompile(`^reelstore_(\w+)_seconds_(?:total|sum)(\{.*\})?$`)

// countSeries names the counter of events for the stems of those durations that are no histograms.
var countSeries = map[string]string{"peer_call": "peer_calls", "peer_dial": "peer_calls", "peer_queue": "peer_calls",
	"storage_sync": "storage_syncs", "admission_delay": "admission_admitted"}

func (r *run) printRequestTimes() {
	r.startTable("What requests wait for", "The servers' counters of time during the load. They overlap: a request's duration includes its calls to peers.",
		"counter | events per operation | mean, ms | ms per operation")
	operationCount := float64(r.Load.Total.GetCount())
	for _, series := range slices.Sorted(maps.Keys(r.Load.Counters)) {
		match, millis := durationPattern.FindStringSubmatch(series), 1000*r.Load.Counters[series]
		if match == nil || millis/operationCount < minMillisPerOperation {
			continue
		}
		rate, mean := "-", "-"
		if count := r.Load.Counters["reelstore_"+match[1]+"_seconds_count"+match[2]] + r.Load.Counters["reelstore_"+countSeries[match[1]]+"_total"+match[2]]; count > 0 {
			rate, mean = fmt.Sprintf("%.3f", count/operationCount), fmt.Sprintf("%.2f", millis/count)
		}
		r.printRow("`"+match[1]+match[2]+"`", rate, mean, fmt.Sprintf("%.3f", millis/operationCount))
	}
}

func (r *run) sumSlowRequests(machines []*machine) (sum report.SlowRequests) {
	for _, m := range machines {
		sum = sum.Add(r.Load.SlowRequests[m.Name])
	}
	return sum
}

func (r *run) printSlowServers() {
	total := r.sumSlowRequests(r.servers)
	formatSlowRate := func(counts report.SlowRequests) string {
		return formatPercent(float64(counts.SlowCount) / float64(counts.Count))
	}
	ranked := selectHighest(r.servers, len(r.servers), func(m *machine) float64 { return float64(r.Load.SlowRequests[m.Name].SlowCount) })
	worstTenth := r.sumSlowRequests(ranked[:(len(ranked)+9)/10])
	r.startTable("Servers of the slowest 1%", fmt.Sprintf("A request counts for the copies that clients prefer for its partition, and is slow if it exceeds its shard's p99.\n"+
		"The worst tenth of the servers had %s of the slow requests, and %s of all.", formatPercent(float64(worstTenth.SlowCount)/float64(total.SlowCount)),
		formatPercent(float64(worstTenth.Count)/float64(total.Count))), "server | share of the slow requests | share of all | slow among its own")
	for _, server := range ranked[:min(listedMachineCount, len(ranked))] {
		counts := r.Load.SlowRequests[server.Name]
		r.printRow(r.describeMachine(server, r.loadSpan), formatPercent(float64(counts.SlowCount)/float64(total.SlowCount)),
			formatPercent(float64(counts.Count)/float64(total.Count)), formatSlowRate(counts))
	}

	healthy := slices.DeleteFunc(slices.Clone(r.servers), func(m *machine) bool {
		return len(r.listEventNames(m, r.loadSpan)) > 0 || r.Load.SlowRequests[m.Name].Count == 0
	})
	if len(healthy) < groupCount {
		return
	}
	r.startTable("What makes a server slow", "The servers without a fault or a drain, in fifths by one property. A cell has the fifth's median of it, and the slow among its requests.",
		"property | lowest fifth | second | third | fourth | highest fifth")
	medianSpeed, meanCount := computeQuantile(r.servers, 0.5, getSpeed), float64(r.sumSlowRequests(healthy).Count)/float64(len(healthy))
	for _, property := range []struct {
		name     string
		getValue func(*machine) float64
	}{
		{"speed against the median", func(m *machine) float64 { return getSpeed(m) / medianSpeed }},
		{"steal", func(m *machine) float64 { return m.measureActivity(r.loadSpan).getShare(stealTicks) }},
		{"busy", func(m *machine) float64 { return m.measureActivity(r.loadSpan).getBusyShare() }},
		{"requests against the mean", func(m *machine) float64 { return float64(r.Load.SlowRequests[m.Name].Count) / meanCount }},
	} {
		sorted, cells := sortByValue(healthy, property.getValue), []string{property.name}
		for index := range groupCount {
			group := sorted[index*len(sorted)/groupCount : (index+1)*len(sorted)/groupCount]
			cells = append(cells, formatPercent(computeQuantile(group, 0.5, property.getValue))+": "+formatSlowRate(r.sumSlowRequests(group)))
		}
		r.printRow(strings.Join(cells, " | "))
	}
}

func (r *run) printSlowGenerators() {
	if len(r.Load.Shards) == 0 {
		return
	}
	r.startTable("Generators", "The shards with the highest read p99, and the median one. The send lag is part of every latency.",
		"generator | read p99, ms | send lag p99, ms | garbage collections")
	ranked := selectHighest(r.Load.Shards, len(r.Load.Shards), func(shard report.ShardLoad) float64 { return float64(shard.ReadP99) })
	for index, shard := range ranked {
		if index < listedMachineCount/2 || index == len(ranked)/2 {
			r.printRow(r.describeMachine(r.findGenerator(shard.Index), r.loadSpan), formatMillis(shard.ReadP99), formatMillis(shard.SendLagP99), shard.CollectionCount)
		}
	}
}
