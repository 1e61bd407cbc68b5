package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// A shard cannot check its reads of other shards' keys against their writes, and whole histories are too large to collect.
// So each shard saves a sample: every overwrite and delete of a preloaded key, and some reads. Omitting reads from a
// linearizable history leaves it linearizable, so the shards need not agree on them.
const (
	// sampledReadCount is the number of reads in the samples of all shards together. An operation takes about 20 bytes.
	sampledReadCount = 1_000_000
	// priorityReadShare of them go to the hotBucketCount hottest buckets and to those that events move or split.
	priorityReadShare = 0.75
	hotBucketCount    = 10
	// sampleTimeUnit is 0.07 ms. Operations are widened to its multiples, which compress better.
	sampleTimeUnit = 1 << 16
)

// observation is a value of a key that reads have returned.
type observation struct {
	bucket, key string
	value       uint64
}

// historySampler selects the operations of a sample.
type historySampler struct {
	writes      []history.Operation
	absentReads []history.Operation
	// boundingReads holds the read that ended first and the one that started last. No two puts share a value, so the
	// reads between those two prove nothing more.
	boundingReads map[observation][2]history.Operation
}

func (s *historySampler) addBatch(batch *history.History) {
	for _, operation := range batch.Operations {
		operation.Start &^= sampleTimeUnit - 1
		operation.End = (operation.End + sampleTimeUnit - 1) &^ (sampleTimeUnit - 1)
		switch {
		case strings.HasPrefix(operation.Key, spec.UploadPrefix): // Only this shard uses the key.
		case operation.Client == bulkClientID && operation.Outcome != history.OutcomeUnknown: // The preload is the initial state.
		case operation.Kind != history.KindGet:
			s.writes = append(s.writes, operation)
		case operation.Outcome == history.OutcomeNotFound:
			s.absentReads = append(s.absentReads, operation)
		case !operation.IsCorrupt:
			observed := observation{operation.Bucket, operation.Key, operation.Value}
			reads, isKnown := s.boundingReads[observed]
			if !isKnown || operation.End < reads[0].End {
				reads[0] = operation
			}
			if !isKnown || operation.Start > reads[1].Start {
				reads[1] = operation
			}
			s.boundingReads[observed] = reads
		}
	}
}

// selectOperations returns all writes and up to readCount reads, ordered by key and time.
func (s *historySampler) selectOperations(readCount int, hasPriority func(bucketName string) bool) []history.Operation {
	reads := map[bool][]history.Operation{}
	addReads := func(added ...history.Operation) {
		group := hasPriority(added[0].Bucket)
		reads[group] = append(reads[group], added...)
	}
	for _, read := range s.absentReads {
		addReads(read)
	}
	for _, bounds := range s.boundingReads {
		addReads(slices.Compact(bounds[:])...)
	}
	counts := map[bool]int{true: min(len(reads[true]), max(int(priorityReadShare*float64(readCount)), readCount-len(reads[false])))}
	counts[false] = min(len(reads[false]), readCount-counts[true])
	selected := s.writes
	for group, candidates := range reads {
		rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
		selected = append(selected, candidates[:counts[group]]...)
	}
	slices.SortFunc(selected, func(a, b history.Operation) int {
		return cmp.Or(strings.Compare(a.Bucket, b.Bucket), strings.Compare(a.Key, b.Key), cmp.Compare(a.Start, b.Start))
	})
	return selected
}

// writeHistorySample writes a sample of the history files at paths to Options.SamplePath.
func (r *run) writeHistorySample(paths []string) (err error) {
	sampler := historySampler{boundingReads: map[observation][2]history.Operation{}}
	var header history.Header
	for _, path := range paths {
		if header, err = history.ReadFile(path, sampler.addBatch); err != nil {
			return err
		}
	}
	header.IsSample, header.Phases = true, []string{PhaseRun}
	writer, err := history.CreateFile(r.SamplePath, header)
	if err != nil {
		return err
	}
	hottest := slices.SortedFunc(slices.Values(r.catalog.buckets), func(a, b *bucket) int { return cmp.Compare(b.weight, a.weight) })
	minWeight := hottest[min(hotBucketCount, len(hottest))-1].weight
	selected := sampler.selectOperations(sampledReadCount/r.Shard.Count, func(bucketName string) bool {
		target := r.catalog.byName[bucketName]
		return target.weight >= minWeight || target.isChangePlanned.Load()
	})
	for operations := range slices.Chunk(selected, 16*recordsPerBatch) {
		writer.Append(&history.History{Operations: operations})
	}
	return writer.Close()
}

// checkSamples checks the samples at paths as one history. Each shard must have one, or reads would lack their writes.
func checkSamples(ctx context.Context, paths []string, shardCount int, options history.Options) (*history.Result, error) {
	if len(paths) != shardCount {
		return nil, fmt.Errorf("got %d history samples; expected one of each of %d shards", len(paths), shardCount)
	}
	return checkFiles(ctx, paths, options)
}
