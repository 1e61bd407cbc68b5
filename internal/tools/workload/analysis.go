package workload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// maxPreciseSecondCount seconds of all shards together take 10 MB at full precision.
const maxPreciseSecondCount = 10_000

// analysis sorts the samples of a finished load into the tables of a report.
type analysis struct {
	workload *spec.Workload
	load     *report.Load
	// Of the partition that is being added:
	exposures []exposure
	outages   []interval
	splits    []interval
}

func (r *run) analyzeLoad(load *report.Load) {
	load.Duration, load.Errors = r.workload.Duration.Duration, map[string]int64{}
	load.RateSteps, load.NodeCount = r.workload.RateSteps, len(r.nodes)
	load.MinSuccessRate, load.MaxSendLag = r.workload.MinSuccessRate, r.workload.MaxSendLag.Duration
	load.AllocateSeconds(len(r.catalog.hottest.getRoot().requestCounts))
	for _, group := range r.workload.Clients {
		load.ClientGroups = append(load.ClientGroups, report.ClientGroup{Name: group.Name})
	}
	for cause, failures := range r.recorder.errors {
		load.Errors[cause] = failures.count
		r.logf("Example of a failure: %s", failures.example)
	}
	samples, byteCount := r.recorder.takeSamples(r.catalog.buckets)
	partitions := listPartitions(r.catalog.buckets)
	exposures := make([][]exposure, len(partitions))
	for _, event := range r.events {
		load.Events = append(load.Events, report.Event{Name: event.Name, Detail: event.Detail, Start: math.MaxInt64, NodeIDs: event.listNodes()})
	}
	for index, target := range partitions {
		exposures[index] = r.listExposures(target)
		for _, exposed := range exposures[index] {
			event := &load.Events[exposed.eventIndex]
			event.Start, event.End = min(event.Start, exposed.start), max(event.End, exposed.end)
		}
	}
	for index := range load.Events {
		if event := &load.Events[index]; event.Start > event.End {
			event.Start, event.End = r.events[index].At.Duration, r.events[index].At.Duration
		} else if r.events[index].Action == spec.ActionDrain { // The cluster starts the first move some time after the request.
			event.Start = min(event.Start, r.events[index].At.Duration)
		}
	}
	load.ByteCount, load.SlowRequests = byteCount, r.countSlowRequests(samples)
	for index, target := range partitions {
		current := analysis{workload: r.workload, load: load, exposures: exposures[index], outages: r.findOutages(target, exposures[index])}
		for _, split := range target.Splits {
			current.splits = append(current.splits, r.convertInterval(split.Start, split.End+int64(affectedTail)))
		}
		current.addPartition(target, samples[target])
		delete(samples, target)
	}
	if len(load.Seconds)*r.Shard.Count > maxPreciseSecondCount {
		load.CompactSeconds()
	}
	for index := range load.Shards {
		load.Shards[index].ReadP99, load.Shards[index].SendLagP99 = load.Total.Reads.GetQuantile(0.99), load.SendLag.GetQuantile(0.99)
	}
	load.BehindShardCount = int(convertBool(load.IsGeneratorBehind()))
	if r.Shard.Index == 0 {
		load.Moves, load.Partitions = r.listMoveReports(), r.countPartitions()
	}
}

func (r *run) countPartitions() (counts report.PartitionCounts) {
	for _, current := range r.catalog.buckets {
		partitions := current.listPartitions()
		if counts.BucketCount, counts.EndCount = counts.BucketCount+1, counts.EndCount+len(partitions); len(partitions) > counts.MaxBucketCount {
			counts.MaxBucket, counts.MaxBucketCount = current.shortName, len(partitions)
		}
		for _, counted := range partitions {
			if versions := r.listLoadConfigs(counted); len(versions) == 0 || versions[0].Interval.Start == counted.start {
				counts.StartCount++
			}
		}
	}
	return counts
}

func (a *analysis) addPartition(target *partition, samples []sample) {
	slices.SortFunc(samples, func(x, y sample) int { return cmp.Compare(x.getEnd(), y.getEnd()) })
	operationCounts := make([]int64, len(target.requestCounts))
	var readStalls, writeStalls stallTracker
	var tables []*report.Traffic
	for index := range samples {
		current := &samples[index]
		latency, lag := current.getLatency(), time.Duration(current.lagMicros)*time.Microsecond
		stalls := &readStalls
		if current.isWrite {
			stalls = &writeStalls
		}
		stall := stalls.measureStall(interval{current.intendedAt, current.getEnd()})
		switch current.status {
		case statusSucceeded:
			stalls.recordCompletion(current.getEnd())
			if second := int(current.getEnd() / time.Second); second < len(a.load.CompletionCounts) {
				a.load.CompletionCounts[second]++
			}
		case statusNeverSent:
			lag = report.Infinite
		}
		if !a.workload.IsClosedLoop {
			a.load.SendLag.Record(lag)
		}
		operationCounts[current.intendedAt/time.Second]++
		tables = a.appendTables(tables[:0], interval{current.intendedAt, current.getEnd()}, &a.load.ClientGroups[current.groupIndex].Traffic,
			a.workload.Clients[current.groupIndex].Protocol == spec.ProtocolNative)
		for _, table := range tables {
			if table.LongestStall = max(table.LongestStall, stall); current.isWrite {
				table.Writes.Record(latency)
			} else {
				table.Reads.Record(latency)
			}
		}
	}
	for second, operationCount := range operationCounts {
		if operationCount == 0 && target.requestCounts[second].Load() == 0 {
			continue
		}
		middle := time.Duration(second)*time.Second + time.Second/2
		tables = a.appendTables(tables[:0], interval{middle, middle}, nil, false)
		for _, table := range tables {
			table.RequestCount += int64(target.requestCounts[second].Load())
			table.SampledCount += operationCount
		}
	}
}

// appendTables appends the tables that count a request which was in flight during span. clientGroup may be nil.
func (a *analysis) appendTables(tables []*report.Traffic, span interval, clientGroup *report.Traffic, isNative bool) []*report.Traffic {
	if tables = append(tables, &a.load.Total, &a.load.Seconds[span.start/time.Second]); clientGroup != nil {
		tables = append(tables, clientGroup)
	}
	hasQuorum := !slices.ContainsFunc(a.outages, span.overlaps)
	if hasQuorum {
		tables = append(tables, &a.load.WithQuorum)
	} else {
		tables = append(tables, &a.load.Excused)
	}
	isAffected := slices.ContainsFunc(a.splits, span.overlaps)
	if isAffected {
		tables = append(tables, &a.load.Splitting)
	}
	for _, exposed := range a.exposures {
		if !span.overlaps(interval{exposed.start, exposed.end + affectedTail}) {
			continue
		}
		event := &a.load.Events[exposed.eventIndex]
		if tables, isAffected = append(tables, &event.Affected), true; isNative {
			tables = append(tables, &event.AffectedNative)
		}
		if hasQuorum {
			tables = append(tables, &event.AffectedWithQuorum)
		}
	}
	if isAffected {
		return append(tables, &a.load.AffectedSeconds[span.start/time.Second])
	}
	for index := range a.load.Events {
		if event := &a.load.Events[index]; (interval{event.Start, event.End + affectedTail}).contains(span.start) {
			tables = append(tables, &event.Unaffected)
		}
	}
	return tables
}
