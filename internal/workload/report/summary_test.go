package report

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/history"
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
