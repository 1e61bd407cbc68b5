package report

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/history"
)

func TestFailuresCountAsInfiniteLatency(t *testing.T) {
	var latency Latency
	for millisecond := range 99 {
		latency.Record(time.Duration(millisecond+1) * time.Millisecond)
	}
	latency.Record(Infinite)
	require.InEpsilon(t, 99*time.Millisecond, latency.GetQuantile(0.99), 0.01)
	latency.Record(Infinite)
	require.Equal(t, Infinite, latency.GetQuantile(0.99))
	require.InEpsilon(t, 51*time.Millisecond, latency.GetQuantile(0.5), 0.01)
}

func TestSummariesMergeThroughFiles(t *testing.T) {
	readShard := func(index int, latency time.Duration) *Summary {
		summary := &Summary{FormatVersion: FormatVersion, RunID: "run", ShardCount: 2, LoadShards: []int{index},
			Load: &Load{ExpectsStaleWrites: true}, Check: &history.Result{}}
		summary.Load.Total.Reads.Record(latency)
		path := filepath.Join(t.TempDir(), "summary.json")
		require.NoError(t, summary.WriteFile(path))
		read, err := ReadFile(path)
		require.NoError(t, err)
		return read
	}
	merged := readShard(0, time.Millisecond)
	require.NoError(t, merged.GetError(), "the stale writes may be in another shard")
	require.NoError(t, merged.Merge(readShard(1, time.Second)))
	require.InEpsilon(t, time.Millisecond, merged.Load.Total.Reads.GetQuantile(0.5), 0.01)
	require.InEpsilon(t, time.Second, merged.Load.Total.Reads.GetQuantile(0.99), 0.01)
	require.ErrorContains(t, merged.GetError(), "no stale client's write arrived")
	require.ErrorContains(t, merged.Merge(readShard(1, time.Second)), "given twice")
	require.ErrorContains(t, merged.Merge(&Summary{RunID: "other", ShardCount: 2}), "differs")
}

func TestSuccessRateOfEachEventAndShardIsChecked(t *testing.T) {
	load := &Load{MinSuccessRate: 0.99, Events: []Event{{Name: "pause"}}}
	summary := &Summary{ShardCount: 2, LoadShards: []int{1}, Load: load}
	for range 99 {
		load.WithQuorum.Reads.Record(time.Millisecond)
	}
	load.WithQuorum.Reads.Record(Infinite)
	load.Excused.Writes.Record(Infinite)
	require.NoError(t, summary.GetError())
	load.Events[0].AffectedWithQuorum.Reads.Record(Infinite)
	require.ErrorContains(t, summary.GetError(), `1 of 1 operations affected by event "pause" failed`)
}

func TestSummaryOfAMainJobShardIsSmall(t *testing.T) {
	random, load := rand.New(rand.NewPCG(1, 1)), new(Load)
	load.AllocateSeconds(300)
	for second := range load.Seconds {
		for index := range 265_000 / 300 {
			latency := time.Duration(math.Exp(1.5*random.NormFloat64()) * float64(10*time.Millisecond))
			tables := []*Traffic{&load.Seconds[second], &load.AffectedSeconds[second]}
			if index%7 > 0 {
				tables = tables[:1]
			}
			for _, table := range tables {
				if index%16 == 0 {
					table.Writes.Record(latency)
				} else {
					table.Reads.Record(latency)
				}
			}
		}
	}
	expected := load.Seconds[7].Reads.GetQuantile(0.99)
	load.CompactSeconds()
	path := filepath.Join(t.TempDir(), "summary.json.gz")
	require.NoError(t, (&Summary{FormatVersion: FormatVersion, Load: load}).WriteFile(path))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(150_000), "300 shards should need less than 50 MB")
	read, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, load.ComputeUnaffected(7).GetCount(), read.Load.ComputeUnaffected(7).GetCount())
	require.InEpsilon(t, expected, read.Load.Seconds[7].Reads.GetQuantile(0.99), 0.07)
}
