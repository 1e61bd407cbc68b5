package workload

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

// createOperation returns an operation of client 1 that takes the millisecond from startMillis on.
func createOperation(kind history.Kind, value uint64, startMillis int64) history.Operation {
	const millisecond = int64(time.Millisecond)
	return history.Operation{Kind: kind, Client: 1, Bucket: "run-a", Key: "key", Value: value, Start: startMillis * millisecond, End: (startMillis + 1) * millisecond}
}

// mergeSamples checks the samples of two shards, which have performed the given operations.
func mergeSamples(t *testing.T, operations ...[]history.Operation) *report.Summary {
	workload, directory := parseWorkload(t, oneBucketWorkload+`duration = "1s"`), t.TempDir()
	var samplePaths []string
	for index := range operations {
		path := filepath.Join(directory, fmt.Sprint(index))
		writer, err := history.CreateFile(path, history.Header{RunID: "run", ShardIndex: index, ShardCount: 2, Phases: []string{PhasePreload, PhaseRun}})
		require.NoError(t, err)
		writer.Append(&history.History{Operations: operations[index]})
		require.NoError(t, writer.Close())
		r := &run{Options: Options{Shard: Shard{index, 2}, SamplePath: path + ".sample"}, catalog: newCatalog(workload, "run", 2)}
		require.NoError(t, r.writeHistorySample([]string{path}))
		samplePaths = append(samplePaths, r.SamplePath)
	}
	merged, err := MergeFiles(t.Context(), samplePaths, history.Options{}, false)
	require.NoError(t, err)
	return merged
}

func TestSamplesRevealAStaleReadOfAnotherShard(t *testing.T) {
	preload := createOperation(history.KindPut, 1, 10)
	preload.Client = bulkClientID
	writes := []history.Operation{preload, createOperation(history.KindPut, 3, 1000)}
	var reads []history.Operation
	addRead := func(value uint64, startMillis int64) {
		reads = append(reads, createOperation(history.KindGet, value, startMillis))
		reads[len(reads)-1].IsForeign = true
	}
	for index := range int64(50) {
		addRead(1, 100+10*index)
		addRead(3, 2000+10*index)
	}
	merged := mergeSamples(t, writes, reads)
	require.NoError(t, merged.GetError())
	require.EqualValues(t, 5, merged.SampleCheck.Verdicts[history.PromiseConsistency].CheckedCount, "the overwrite, and two reads of each value")

	addRead(1, 1500)
	require.NoError(t, history.Check(&history.History{Operations: reads}, history.Options{}).GetError(), "the reader's own history is consistent")
	require.ErrorContains(t, mergeSamples(t, writes, reads).GetError(), "promise 2 has 1 violations")
	require.ErrorContains(t, mergeSamples(t, writes).GetError(), "got 1 history samples; expected one of each of 2 shards")
}

func TestSampleKeepsAllWritesAndPrefersHotBuckets(t *testing.T) {
	sampler := historySampler{boundingReads: map[observation][2]history.Operation{}}
	for index := range uint64(100) {
		for _, bucketName := range []string{"hot", "cold"} {
			operations := []history.Operation{createOperation(history.KindPut, index+1, 0), createOperation(history.KindGet, index+1, 0)}
			operations[0].Bucket, operations[1].Bucket = bucketName, bucketName
			sampler.addBatch(&history.History{Operations: operations})
		}
	}
	counts := map[string]int{}
	for _, operation := range sampler.selectOperations(40, func(bucketName string) bool { return bucketName == "hot" }) {
		counts[fmt.Sprint(operation.Bucket, " ", operation.Kind == history.KindGet)]++
	}
	require.Equal(t, map[string]int{"hot false": 100, "cold false": 100, "hot true": 30, "cold true": 10}, counts)
}
