package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/app/server"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// run holds the results of all machines.
type run struct {
	*report.Summary
	output              io.Writer
	servers, generators []*machine
	byName              map[string]*machine
	loadSpan            window
}

func printTables(output io.Writer, summaryPath string, machinePaths []string) (err error) {
	r := &run{output: output, byName: map[string]*machine{}}
	if r.Summary, err = report.ReadFile(summaryPath); err != nil {
		return err
	}
	for _, path := range machinePaths {
		read, err := readMachineFile(path)
		if err != nil {
			return err
		} else if r.byName[read.Name] != nil {
			return fmt.Errorf("%s is a second file of machine %s", path, read.Name)
		}
		if r.byName[read.Name] = read; read.Shard < 0 {
			r.servers = append(r.servers, read)
		} else {
			r.generators = append(r.generators, read)
		}
	}
	if len(r.servers) == 0 || len(r.generators) == 0 {
		return fmt.Errorf("got the files of %d servers and %d generators; expected both", len(r.servers), len(r.generators))
	}
	if index := slices.IndexFunc(r.Phases, func(phase report.Phase) bool { return phase.Name == report.PhaseLoad }); index >= 0 && r.Load != nil {
		r.loadSpan = window{r.Phases[index].Start, r.Phases[index].Start.Add(r.Load.Duration)}
	}
	phases := r.listPhases()
	r.printMachines()
	r.printPhases(phases)
	r.printShares(phases)
	if r.Load != nil {
		r.printRequests()
		r.printRequestTimes()
		r.printSlowServers()
		r.printSlowGenerators()
	}
	r.printLogs()
	return nil
}

// startTable prints a heading, an explanation and the header row. columns are separated by " | ".
func (r *run) startTable(heading, explanation, columns string) {
	fmt.Fprintf(r.output, "\n### %s\n\n%s\n\n| %s |\n|%s\n", heading, explanation, columns, strings.Repeat("---|", strings.Count(columns, " | ")+1))
}

func (r *run) printRow(cells ...any) {
	for _, cell := range cells {
		fmt.Fprint(r.output, "| ", cell, " ")
	}
	fmt.Fprintln(r.output, "|")
}

// computeQuantile returns the least value of items that fraction of them do not exceed. items must not be empty.
func computeQuantile[Item any](items []Item, fraction float64, getValue func(Item) float64) float64 {
	return getValue(sortByValue(items, getValue)[max(int(math.Ceil(fraction*float64(len(items))))-1, 0)])
}

func sortByValue[Item any](items []Item, getValue func(Item) float64) []Item {
	type valued struct {
		item  Item
		value float64
	}
	pairs, sorted := make([]valued, len(items)), make([]Item, len(items))
	for index, item := range items {
		pairs[index] = valued{item, getValue(item)}
	}
	slices.SortStableFunc(pairs, func(a, b valued) int { return cmp.Compare(a.value, b.value) })
	for index, pair := range pairs {
		sorted[index] = pair.item
	}
	return sorted
}

// selectHighest returns up to count items, in descending order of their values.
func selectHighest[Item any](items []Item, count int, getValue func(Item) float64) []Item {
	return sortByValue(items, func(item Item) float64 { return -getValue(item) })[:min(count, len(items))]
}

func formatPercent(share float64) string {
	if math.IsNaN(share) || math.IsInf(share, 0) {
		return "-"
	} else if share < 0.095 {
		return fmt.Sprintf("%.1f%%", 100*share)
	}
	return fmt.Sprintf("%.0f%%", 100*share)
}

func formatMillis(latency time.Duration) string {
	if latency == report.Infinite {
		return "infinite"
	}
	return fmt.Sprintf("%.1f", latency.Seconds()*1000)
}

func getSpeed(m *machine) float64 { return m.Probe.SortsPerSecond }

// describeMachine returns what can make a machine slow: its speed against the median server's, its load and steal in span, and its faults.
func (r *run) describeMachine(m *machine, span window) string {
	if m == nil {
		return "a machine without a file"
	}
	measured := m.measureActivity(span)
	text := fmt.Sprintf("%s (speed %.2f, busy %s, steal %s", m.Name, getSpeed(m)/computeQuantile(r.servers, 0.5, getSpeed),
		formatPercent(measured.getBusyShare()), formatPercent(measured.getShare(stealTicks)))
	for _, name := range r.listEventNames(m, span) {
		text += ", " + name
	}
	return text + ")"
}

// listEventNames returns the faults and drains of m that overlap span.
func (r *run) listEventNames(m *machine, span window) (names []string) {
	for index := 0; r.Load != nil && index < len(r.Load.Events); index++ {
		event := &r.Load.Events[index]
		if slices.Contains(event.NodeIDs, m.Name) && r.loadSpan.start.Add(event.Start).Before(span.end) && r.loadSpan.start.Add(event.End).After(span.start) {
			names = append(names, event.Name)
		}
	}
	return names
}

func (r *run) findGenerator(shard int) *machine {
	if index := slices.IndexFunc(r.generators, func(m *machine) bool { return m.Shard == shard }); index >= 0 {
		return r.generators[index]
	}
	return nil
}

func (r *run) printMachines() {
	r.startTable("Machines", "Each figure is the lowest / median / highest machine's. Speeds are probed on one core at the start.",
		"machines | count | cores | sorts/s | encrypted transfer, MB/s | disk writes, MB/s | peak memory of the process, MB")
	r.visitRoles(func(role string, machines []*machine) {
		formatRange := func(getValue func(*machine) float64) string {
			return fmt.Sprintf("%.0f / %.0f / %.0f", computeQuantile(machines, 0, getValue), computeQuantile(machines, 0.5, getValue), computeQuantile(machines, 1, getValue))
		}
		r.printRow(role, len(machines), machines[0].CoreCount, formatRange(getSpeed),
			formatRange(func(m *machine) float64 { return m.Probe.TransferBytesPerSecond / 1e6 }),
			formatRange(func(m *machine) float64 { return m.Probe.DiskBytesPerSecond / 1e6 }),
			formatRange(func(m *machine) float64 { return float64(m.MaxMemoryBytes) / 1e6 }))
	})
	largest := selectHighest(r.servers, 1, func(m *machine) float64 { return float64(m.MaxMemoryBytes) })[0]
	fmt.Fprintf(r.output, "\nThe largest server, %s, peaked at %.0f MB above the default cache size of %.0f MB.\n",
		largest.Name, float64(largest.MaxMemoryBytes-server.DefaultCacheSize)/1e6, server.DefaultCacheSize/1e6)
}

func (r *run) visitRoles(visit func(role string, machines []*machine)) {
	visit("servers", r.servers)
	visit("generators", r.generators)
}

func (r *run) printLogs() {
	lineCounts, machines := map[string]int{}, map[string][]*machine{}
	for _, server := range r.servers {
		for key, entry := range server.Log {
			lineCounts[key], machines[key] = lineCounts[key]+entry.Count, append(machines[key], server)
		}
	}
	r.startTable("Servers' warnings and errors", "The example is the first line on one server.", "message | lines | servers | example")
	for _, key := range slices.Sorted(maps.Keys(lineCounts)) {
		if strings.HasPrefix(key, "WARN") || strings.HasPrefix(key, "ERROR") {
			example := strings.NewReplacer("\n", " ", "|", "\\|").Replace(machines[key][0].Log[key].Example)
			r.printRow(key, lineCounts[key], len(machines[key]), machines[key][0].Name+": `"+example+"`")
		}
	}
}
