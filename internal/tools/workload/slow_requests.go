package workload

import (
	"cmp"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// countSlowRequests attributes each sample to the copies that clients preferred for its partition at that time. Either of
// them can delay it: one serves it, and the other confirms it.
func (r *run) countSlowRequests(samples map[*partition][]sample) map[string]report.SlowRequests {
	latencies := map[bool]*report.Latency{false: {}, true: {}} // By sample.isWrite.
	for _, partitionSamples := range samples {
		for index := range partitionSamples {
			latencies[partitionSamples[index].isWrite].Record(partitionSamples[index].getLatency())
		}
	}
	limits := map[bool]time.Duration{}
	for isWrite, latency := range latencies {
		limits[isWrite] = min(latency.GetQuantile(0.99), report.Infinite-1)
	}
	counts := map[string]report.SlowRequests{}
	for target, partitionSamples := range samples {
		versions := r.listLoadConfigs(target)
		if len(versions) == 0 {
			continue
		}
		versionCounts := make([]report.SlowRequests, len(versions))
		for index := range partitionSamples {
			current, version := &partitionSamples[index], len(versions)-1
			for end := r.convertOffset(current.getEnd()); version > 0 && versions[version].seenAt > end; {
				version--
			}
			if versionCounts[version].Count++; current.getLatency() > limits[current.isWrite] {
				versionCounts[version].SlowCount++
			}
		}
		for version, seen := range versions {
			for index := range cmp.Or(seen.SelectCellSources(), seen.GetNewSet()).All() {
				nodeID := string(seen.Sources[index].NodeID)
				counts[nodeID] = counts[nodeID].Add(versionCounts[version])
			}
		}
	}
	return counts
}
