package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

var origin = time.Unix(1_800_000_000, 0)

func addSeconds(seconds int) time.Time { return origin.Add(time.Duration(seconds) * time.Second) }

// createMachine returns a one-core machine whose process used 30% of each of 100 s, and whose host took stealPercent.
func createMachine(name string, shard int, stealPercent int64) *machine {
	created := &machine{Name: name, Shard: shard, CoreCount: 1, Start: origin, Probe: probe{100, 1e6, 1e9},
		Log: logDigest{readyKey: {FirstAt: addSeconds(1)}}}
	for range 100 {
		created.addInterval(counters{elapsedMillis: 1000, processUserTicks: 30, stealTicks: stealPercent, idleTicks: 60 - stealPercent, packetCount: 70})
	}
	return created
}

func TestTablesNameTheLastShardAndTheSlowServer(t *testing.T) {
	directory := t.TempDir()
	load := &report.Load{Duration: 10 * time.Second, SlowRequests: map[string]report.SlowRequests{},
		Events:      []report.Event{{Name: "silence", End: time.Second, NodeIDs: []string{"n3"}}},
		ServerUsage: report.ServerUsage{Counters: map[string]float64{"reelstore_storage_sync_seconds_total": 1, "reelstore_storage_syncs_total": 500}}}
	for range 1000 {
		load.Total.Reads.Record(time.Millisecond)
	}
	summary := &report.Summary{FormatVersion: report.FormatVersion, Load: load, Phases: []report.Phase{{Name: report.PhaseLoad, Start: addSeconds(60), End: addSeconds(70)}}}
	var paths []string
	for index := range 10 {
		server, generator := createMachine(fmt.Sprint("n", index), -1, int64(2*index)), createMachine(fmt.Sprint("generator", index), index, 0)
		for _, written := range []*machine{server, generator} {
			paths = append(paths, filepath.Join(directory, written.Name))
			require.NoError(t, written.writeFile(paths[len(paths)-1]))
		}
		load.SlowRequests[server.Name] = report.SlowRequests{Count: 100, SlowCount: 1}
		summary.Phases = append(summary.Phases, report.Phase{Name: report.PhasePreload, Shard: index, Start: addSeconds(2), End: addSeconds(12 + index), ObjectCount: 10, ByteCount: 2e6})
	}
	load.SlowRequests["n3"] = report.SlowRequests{Count: 100, SlowCount: 11}
	summary.Phases[10].End, summary.Phases[10].ObjectCount = addSeconds(42), 30
	summaryPath := filepath.Join(directory, "summary.json")
	require.NoError(t, summary.WriteFile(summaryPath))

	var output strings.Builder
	require.NoError(t, printTables(&output, summaryPath, paths))
	for _, expected := range []string{
		"| preload | 10 shards | 2.0 | 14.0 | 18.0 | 40.0 | 22.0 | 5.0 | 16.0 | generator9 (speed 1.00, busy 40%, steal 0.0%) with 3.00 times the median's objects",
		"| load | servers | 30% | 0.0% | 0.0% | 10% | 9.0% | 0.0% | 51% | 40% |",
		"counted 7.0 packets per operation",
		"| `storage_sync` | 0.500 | 2.00 | 1.000 |",
		"| n3 (speed 1.00, busy 40%, steal 6.0%, silence) | 55% | 10% | 11% |",
	} {
		require.Contains(t, output.String(), expected)
	}
	require.ErrorContains(t, printTables(&output, summaryPath, []string{summaryPath}), "read machine file")
}

func TestFileOfALongRunIsSmallAndKeepsItsTotals(t *testing.T) {
	sampled, random := &machine{CoreCount: 1, Start: origin, Log: logDigest{}}, rand.New(rand.NewPCG(1, 1))
	const intervalCount = 2 * maxIntervalCount
	for index := range intervalCount {
		rise := counters{elapsedMillis: 1000, packetCount: 4000, networkKilobytes: random.Int64N(50_000)}
		for counter := processUserTicks; counter < packetCount; counter++ {
			rise[counter] = random.Int64N(100)
		}
		sampled.addInterval(rise)
		sampled.Log.addLine(fmt.Sprintf(`{"level":"WARN","msg":"kind %d","error":"%s"}`, index, strings.Repeat(fmt.Sprint(random.Uint64()), 50)))
		sampled.Log.addLine("goroutine 1 [running]:\n")
	}
	path := filepath.Join(t.TempDir(), "machine")
	require.NoError(t, sampled.writeFile(path))
	file, err := os.Stat(path)
	require.NoError(t, err)
	require.Less(t, file.Size(), int64(30_000))
	require.InDelta(t, 4000*intervalCount, sampled.measureActivity(window{origin, addSeconds(intervalCount)}).rises[packetCount], 1)
	require.Equal(t, intervalCount, sampled.Log[unstructuredKey].Count)
}
